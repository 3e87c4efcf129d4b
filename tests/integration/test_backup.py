"""`ridge backup`: metadata backup and restore on real processes."""

import os
import re
from collections.abc import Callable
from pathlib import Path

import pytest
from acl_support import DEFAULT_ACL, set_acl

from harness import Cluster, run_ridge, wait_until
from known_issues import check_outcome, mark_known_issue

META_NAMES = ("meta-0", "meta-1", "meta-2")


def restore_node(cluster: Cluster, name: str, backup_path: Path, exit_code: int = 0) -> bytes:
    """Returns the command's stderr."""
    return run_ridge("backup", "restore", backup_path, "--config", cluster.directory / "node.toml",
                     "--name", name, "--data", cluster.directory / name, exit_code=exit_code).stderr


def test_restore_after_losing_every_metadata_disk(start_cluster: Callable[..., Cluster],
                                                  tmp_path: Path) -> None:
    cluster = start_cluster(storage_count=4, meta_count=3)
    contents = os.urandom(1 << 20)
    cluster.run("mkdir", "-p", "ridge:/run/a")
    cluster.write_file("/run/a/kept", contents)
    cluster.write_file("/run/deleted", b"deleted")
    for name in ("changed", "renamed", "split"):
        cluster.write_file(f"/run/{name}", b"old")
    cluster.wait_for_resync()
    backup_path = tmp_path / "metadata.backup"
    summary = cluster.run_json("backup", "create", backup_path)
    assert summary == cluster.run_json("backup", "verify", backup_path)
    assert backup_path.stat().st_mode & 0o077 == 0

    cluster.run("rm", "ridge:/run/deleted")
    cluster.write_file("/run/created", b"created")
    cluster.run("resync", "pause")  # The old blobs of /run/changed stay, as its last protected contents.
    cluster.write_file("/run/changed", b"new")
    cluster.run("mv", "ridge:/run/renamed", "ridge:/run/a/renamed")
    cluster.run("mirror", "split", "--mirror-id", 2, "-f", "ridge:/run/mirror", "ridge:/run/split")

    def list_changes() -> set[tuple[str, str]]:
        rows = cluster.run_json("backup", "diff", backup_path, "--disks-are-current")
        return {(row["change"], row["path"]) for row in rows}

    expected_changes = {(name, f"/run/{name}") for name in ("changed", "created", "deleted", "renamed")}
    expected_changes.add(("created", "/run/mirror"))
    cluster.run_local("wipe", *META_NAMES)
    cluster.run_local("down")
    for name in META_NAMES:
        restore_node(cluster, name, backup_path)
    cluster.run_local("up")

    cluster.run("repair", "wait", "--timeout", "2m", exit_code=None)
    assert list_changes() == expected_changes
    assert cluster.read_file("/run/changed") == b"old"
    assert cluster.read_file("/run/a/kept") == contents
    cluster.run("stat", "ridge:/run/created", exit_code=3)
    # Its blobs may have outlived the cluster in their grace period.
    lost_paths = [file["path"] for file in cluster.run_json("lost", "list", exit_code=None)]
    assert lost_paths == ["/run/deleted"] or cluster.read_file("/run/deleted") == b"deleted"
    cluster.run("rm", "ridge:/run/deleted")
    cluster.write_file("/run/created", contents)
    cluster.wait_for_resync()
    assert cluster.read_file("/run/created") == contents
    cluster.run("fsck")


def test_unchanged_files_survive_conversion_and_rebalancing(start_cluster: Callable[..., Cluster],
                                                            tmp_path: Path) -> None:
    cluster = start_cluster(storage_count=4)
    source_directory = tmp_path / "source"
    source_directory.mkdir()
    for index in range(30):
        (source_directory / str(index)).write_bytes(os.urandom(9 << 20 if index == 0 else 300_000))
    cluster.run("cp", "-r", source_directory, "ridge:/run")
    cluster.run("mirror", "create", "-N", 1, "ridge:/single")
    cluster.write_file("/single", b"one copy")
    cluster.run("backup", "create", tmp_path / "backup")

    cluster.run("mirror", "convert", "--ec", "2+1", "-r", "ridge:/run")
    cluster.run_local("up", "--storage", 7)
    cluster.run("rebalance")
    wait_until(lambda: cluster.get_status()["pending_deletion_count"] == 0, "the old blobs are deleted")
    [destroyed_server] = cluster.get_layout("/single")["mirrors"][0]["servers"]
    cluster.run_local("wipe", "meta-0", destroyed_server)
    cluster.run_local("down")
    restore_node(cluster, "meta-0", tmp_path / "backup")
    start = cluster.spawn("local", "up", cluster.directory)
    # The backup does not tell which server had a later target, so an empty disk cannot replace that one.
    log_path = cluster.directory / "logs" / "meta-0.log"
    if destroyed_server >= "storage-4":
        wait_until(lambda: re.search(r"continue on unregistered \(target \d+\);", log_path.read_text()),
                   "the restore names the missing target")
        cluster.run("server", "fail", "unregistered", "--config", cluster.directory / "node.toml")
    assert start.wait() == 0

    cluster.run("repair", "wait", "--timeout", "2m", exit_code=3)
    cluster.run("cp", "-r", "ridge:/run", tmp_path / "restored")
    for path in source_directory.iterdir():
        assert (tmp_path / "restored" / path.name).read_bytes() == path.read_bytes()
    diff = cluster.run("backup", "diff", tmp_path / "backup", "--disks-are-current", exit_code=1)
    assert diff.stdout == b"unreadable ridge:/single\n" and b"may continue on" in diff.stderr
    cluster.run("rm", "ridge:/single")
    cluster.run("fsck")


def test_diff_names_a_lost_server_that_may_hold_the_end_of_the_log(start_cluster: Callable[..., Cluster],
                                                                   tmp_path: Path) -> None:
    cluster = start_cluster(storage_count=4)
    cluster.write_file("/deleted", b"")
    cluster.run("backup", "create", tmp_path / "backup")
    other_servers = ("storage-1", "storage-2", "storage-3")
    cluster.run_local("kill", *other_servers)
    cluster.run("rm", "ridge:/deleted")
    cluster.run_local("wipe", "meta-0", "storage-0")
    restore_node(cluster, "meta-0", tmp_path / "backup")
    cluster.run_local("up")
    diff = cluster.run("backup", "diff", tmp_path / "backup", "--disks-are-current", exit_code=1)
    assert b"may continue on storage-0" in diff.stderr


def test_diff_names_the_permissions_that_a_restore_takes_back(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2)
    mount_point = cluster.mount()
    (mount_point / "directory").mkdir(mode=0o755)
    (mount_point / "file").touch(mode=0o644)
    cluster.run("backup", "create", tmp_path / "backup")
    (mount_point / "directory").chmod(0o700)
    (mount_point / "file").chmod(0o600)
    cluster.run("backup", "create", tmp_path / "later-backup")
    cluster.run_local("wipe", "meta-0")
    restore_node(cluster, "meta-0", tmp_path / "backup")
    cluster.run_local("up")
    owner = f"{os.geteuid()}:{os.getegid()}"
    lines = cluster.run("backup", "diff", tmp_path / "backup", "--disks-are-current").stdout.decode()
    assert sorted(lines.splitlines()) == [f"permissions 0600 {owner} ridge:/file",
                                          f"permissions 0700 {owner} ridge:/directory"]
    rows = cluster.run_json("backup", "diff", tmp_path / "backup", tmp_path / "later-backup")
    assert {row["path"]: row["mode"] for row in rows} == {"/file": "0600", "/directory": "0700"}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change owners")
def test_restore_grants_no_access_that_was_revoked_or_added_later(start_cluster, tmp_path):
    # The mode at the backup, the later modes, the later owner and group, and the expected mode.
    cases = {"restricted": (0o644, [0o600], (0, 0), 0o600), "opened": (0o600, [0o644], (0, 0), 0o600),
             "reverted": (0o644, [0o000, 0o644], (0, 0), 0o644), "removed": (0o644, [0o640], (0, 0), 0o640),
             "set-id-cleared": (0o6755, [0o755], (0, 0), 0o755),
             "set-id-added": (0o755, [0o6755], (0, 0), 0o755),
             "new-owner": (0o4750, [0o4750], (7, 0), 0o750), "new-group": (0o664, [], (0, 8), 0o644),
             "denied-group": (0o604, [], (0, 8), 0o600)}
    cluster = start_cluster(storage_count=2)
    root = cluster.mount()
    for name, (mode, *_) in cases.items():
        (root / name).write_bytes(b"old")
        (root / name).chmod(mode)
    (root / "directory").mkdir()
    set_acl(root / "directory", "u::7,u:1001:7,g::5,m::7,o::5")
    cluster.run("backup", "create", tmp_path / "backup")
    for name, (_, later_modes, owners, _) in cases.items():
        os.chown(root / name, *owners)
        for mode in later_modes:
            (root / name).chmod(mode)
    (root / "removed").unlink()
    set_acl(root / "directory", "u::7,u:1002:0,g::5,g:2001:7,m::7,o::5")
    for _ in range(2):
        cluster.run_local("wipe", "meta-0")
        restore_node(cluster, "meta-0", tmp_path / "backup")
        cluster.run_local("up")
        root = cluster.mount()
        for name, (_, _, owners, expected_mode) in cases.items():
            status = (root / name).stat()
            assert (status.st_mode & 0o7777, status.st_uid, status.st_gid) == (expected_mode, *owners), name
        [row] = cluster.run_json("stat", "ridge:/directory")
        assert row["acl"] == "user::rwx,user:1002:---,group::r-x,group:2001:r-x,mask::rwx,other::r-x"
    cluster.run("fsck")


def test_restore_ends_the_drains_and_the_pause_of_the_backup(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=3)
    cluster.run("server", "drain", "storage-0")
    cluster.run("resync", "pause")
    cluster.run("backup", "create", tmp_path / "backup")
    cluster.run("resync", "resume")
    cluster.run("server", "enable", "storage-0")
    cluster.run_local("wipe", "meta-0")
    restore_node(cluster, "meta-0", tmp_path / "backup")
    cluster.run_local("up")
    assert not any(row["draining"] for row in cluster.run_json("server", "list"))
    cluster.write_file("/file", b"new")
    cluster.wait_for_resync()


def test_restore_keeps_acls_and_diff_names_later_ones(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2)
    directory = cluster.mount() / "directory"
    directory.mkdir()
    set_acl(directory, "u::7,u:1001:5,g::0,m::5,o::0", DEFAULT_ACL)
    (directory / "file").touch()
    [expected] = cluster.run_json("stat", "ridge:/directory")
    cluster.run("backup", "create", tmp_path / "backup")
    set_acl(directory / "file", "u::6,u:1002:4,g::0,m::4,o::0")
    cluster.run_local("wipe", "meta-0")
    restore_node(cluster, "meta-0", tmp_path / "backup")
    cluster.run_local("up")
    restored = cluster.run_json("stat", "ridge:/directory", "ridge:/directory/file")
    assert {row["path"]: row["acl"] for row in restored} == {
        "/directory": expected["acl"],
        "/directory/file": "user::rw-,user:1002:---,group::---,mask::r--,other::---"}
    [row] = cluster.run_json("backup", "diff", tmp_path / "backup", "--disks-are-current")
    assert row["acl"] == "user::rw-,user:1002:r--,group::---,mask::r--,other::---"


def test_diff_names_the_files_that_a_restore_takes_back(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(storage_count=2)
    cluster.run("mkdir", "-p", "ridge:/run/a")
    for name in ("unchanged", "changed", "deleted", "renamed"):
        cluster.write_file(f"/run/a/{name}", b"old")
    cluster.run("backup", "create", tmp_path / "older")
    cluster.write_file("/run/a/changed", b"new")
    cluster.write_file("/run/a/created", b"new")
    cluster.run("rm", "ridge:/run/a/deleted")
    cluster.run("mv", "ridge:/run/a/renamed", "ridge:/run/b")
    cluster.wait_for_resync()
    cluster.run("backup", "create", tmp_path / "newer")
    changes = cluster.run_json("backup", "diff", tmp_path / "older", tmp_path / "newer")
    assert sorted((change["change"], change["path"]) for change in changes) == [
        (name, f"/run/a/{name}") for name in ("changed", "created", "deleted", "renamed")
    ]
    cluster.run("backup", "diff", tmp_path / "older", cluster.config_path, exit_code=1)


def test_bad_input_changes_nothing(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(storage_count=1)
    backup_path = tmp_path / "metadata.backup"
    cluster.run("backup", "create", backup_path)
    assert b"already exists" in cluster.run("backup", "create", backup_path, exit_code=1).stderr
    cluster.run_local("down")
    assert b"it contains" in restore_node(cluster, "meta-0", backup_path, exit_code=1)

    cluster.run_local("wipe", "meta-0")
    truncated_path = tmp_path / "truncated.backup"
    truncated_path.write_bytes(backup_path.read_bytes()[:-1])
    assert b"damaged" in restore_node(cluster, "meta-0", truncated_path, exit_code=1)
    assert b"not a RidgeFS backup" in restore_node(cluster, "meta-0", cluster.config_path, exit_code=1)
    assert not list((cluster.directory / "meta-0").iterdir())


def test_backup_does_not_reuse_a_partial_file(shared_cluster: Cluster, tmp_path: Path) -> None:
    other_path = tmp_path / "other"
    other_path.write_bytes(b"other")
    other_path.chmod(0o644)
    (tmp_path / "hard.partial").hardlink_to(other_path)
    (tmp_path / "symbolic.partial").symlink_to(other_path)
    for path in (tmp_path / "hard", tmp_path / "symbolic"):
        shared_cluster.run("backup", "create", path)
        assert path.lstat().st_mode == 0o100600
    assert other_path.read_bytes() == b"other"


@pytest.mark.slow
def test_memory_of_diff_does_not_grow_with_the_store(start_cluster, tmp_path, monkeypatch):
    file_count = 1_000_000
    cluster = start_cluster(storage_count=3)
    temporary_directory = tmp_path / "temporary"
    temporary_directory.mkdir()
    monkeypatch.setenv("TMPDIR", str(temporary_directory))

    def measure_peak_bytes(backup_path):
        cluster.run("backup", "create", backup_path)
        _, wait_status, usage = os.wait4(cluster.spawn("backup", "diff", backup_path).pid, 0)
        assert wait_status == 0
        return usage.ru_maxrss * 1024

    empty_bytes = measure_peak_bytes(tmp_path / "empty")
    assert cluster.spawn("bench", "checkpoint", "--config", cluster.config_path, "--workload", "metadata",
                         "--scale", "0.0001", "--clients", 4, "--preload", file_count,
                         "--keep-files").wait() == 0
    assert measure_peak_bytes(tmp_path / "full") - empty_bytes <= 32 * file_count
    assert list(temporary_directory.iterdir()) == []


@pytest.mark.slow
@mark_known_issue("repair wait does not wait for the permissions of partitions", is_deterministic=False)
def test_fsck_accepts_partitions_immediately_after_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2)
    directories = [cluster.mount() / "large" for _ in range(2)]
    directories[0].mkdir(mode=0o755)
    for index in range(2100):
        os.mkfifo(directories[index % 2] / f"fifo-{index}")
    wait_until(lambda: directories[0].stat().st_nlink == 1, "the directory is partitioned")
    cluster.run("backup", "create", tmp_path / "backup")
    directories[0].chmod(0o700)
    cluster.restore_backup(tmp_path / "backup")
    report = cluster.run("fsck", exit_code=None).stdout
    check_outcome(re.findall(b".*differs from its partition.*", report), [])
