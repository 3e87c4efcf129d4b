"""Opens the data directories that each release wrote with write-archive."""

import contextlib
import json
import os
import random
import re
import shutil
import socket
import stat
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import Cluster, parse_json_lines, run_ridge, wait_until
from known_issues import check_outcome, mark_known_issue
from stored_files import describe_tree
from test_lifecycle import list_pools

HOST_PATTERN = re.compile(r"127(?:\.\d+){3}")


@contextlib.contextmanager
def lock_host(host: str) -> Iterator[None]:
    """Excludes other test processes from the loopback address `host`."""
    with socket.socket(socket.AF_UNIX) as lock_socket:
        def try_bind() -> bool:
            with contextlib.suppress(OSError):
                lock_socket.bind(f"\0ridgefs-archive-{host}")
            return bool(lock_socket.getsockname())

        wait_until(try_bind, f"no other test uses {host}")
        yield


@contextlib.contextmanager
def extract_cluster(archive_name: str, directory: Path, member: str = ".") -> Iterator[Cluster]:
    directory.mkdir()
    archive = Path(__file__).with_name(f"{archive_name}.tar.xz")
    subprocess.run(["tar", "--extract", "--no-same-owner", "--file", archive, "-C", directory,
                    "--strip-components=1", member], check=True)
    # Concurrent runs need different loopback addresses, but several metadata nodes cannot all change theirs.
    host = "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))
    if (directory / "meta-1/node").exists():
        host = HOST_PATTERN.findall((directory / "node.toml").read_text())[0]
    for path in directory.glob("*.toml"):
        path.write_text(HOST_PATTERN.sub(host, path.read_text()))
    with lock_host(host), contextlib.closing(Cluster(directory)) as opened_cluster:
        yield opened_cluster
    shutil.rmtree(directory)


@pytest.fixture(params=["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"])
def cluster(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Cluster]:
    with extract_cluster(request.param, tmp_path / "cluster") as opened_cluster:
        opened_cluster.run_local("up")
        opened_cluster.run("repair", "wait", "--timeout", "2m")
        yield opened_cluster


def test_files_and_layouts_are_unchanged_and_resync(cluster: Cluster) -> None:
    manifest = json.loads((cluster.directory / "manifest.json").read_text())
    mount_point = cluster.mount("--cache", 0)
    assert describe_tree(mount_point) == manifest
    sizes = {status.st_ino: status.st_size * stat.S_ISREG(status.st_mode)
             for status in map(Path.lstat, mount_point.rglob("*"))}
    [usage] = cluster.run_json("quota", "set", "ridge:/")
    assert (usage["used_bytes"], usage["file_count"]) == (sum(sizes.values()), len(sizes))
    layouts = parse_json_lines((cluster.directory / "layouts.json").read_bytes())
    states = {mirror["state"] for layout in layouts for mirror in layout["mirrors"]}
    # Older programs refuse a directory by these fields (docs/formats/root.md and segments.md).
    assert (cluster.directory / "meta-0/node").read_bytes()[24] > 1
    superblocks = list(cluster.directory.glob("storage-*/**/superblock"))
    assert len(superblocks) == len(cluster.run_json("server", "list"))
    assert all(int.from_bytes(path.read_bytes()[12:16], "big") > 1 for path in superblocks)
    assert states == {"in-sync", "stale", "no-sync"}
    for layout in layouts:
        actual_mirrors = cluster.get_layout(layout["path"])["mirrors"]
        for expected, actual in zip(layout["mirrors"], actual_mirrors, strict=True):
            assert expected.items() <= actual.items()
    for name, size in (("frozen", 5000), ("overwritten", 150000)):
        contents = cluster.run("mirror", "read", "--mirror-id", 2, "--allow-stale", f"ridge:/mirrored/{name}")
        assert contents.stdout == (f"{name}\n".encode() * size)[:size]
    assert "mirror set" in [record["action"] for record in cluster.run_json("audit")]
    cluster.run("backup", "verify", cluster.directory / "backup")

    cluster.run("resync", "resume")
    cluster.wait_for_resync()
    cluster.run("mirror", "verify", "-r", "ridge:/")
    cluster.run("fsck")
    cluster.run("mirror", "set", "--mirror-id", 2, "--flags", "^nosync", "ridge:/mirrored/frozen")
    cluster.wait_for_resync()
    for server in sorted(server["name"] for server in cluster.run_json("server", "list")):
        cluster.run_local("kill", server)
        assert describe_tree(mount_point) == manifest
        cluster.run_local("start", server)


@pytest.mark.parametrize("cluster", ["0.3.0", "0.4.0", "0.5.0", "0.6.0"], indirect=True)
def test_quota_is_unchanged(cluster: Cluster) -> None:
    [quota] = cluster.run_json("quota", "list")
    assert quota["file_count"] == 50


@pytest.mark.parametrize("cluster", ["0.5.0", "0.6.0"], indirect=True)
def test_owner_quota_limit_and_trash_are_unchanged(cluster: Cluster) -> None:
    [quota] = cluster.run_json("quota", "get", "--user", 1001)
    assert (quota["file_count"], quota["file_limit"]) == (1, 10)
    [quota] = cluster.run_json("quota", "get", "--group", 2000)
    assert (quota["file_count"], quota["file_limit"], quota["stored_limit_bytes"]) == (1, 20, 10 << 20)
    limits = cluster.run_json("limit", "list")
    assert {(limit["user_id"], limit["job_id"]) for limit in limits} == {(1002, None), (None, "77")}
    for path in ("/removed", "/aliased/trashed"):
        cluster.run("trash", "restore", f"ridge:{path}")
    assert cluster.read_file("/removed/file") == cluster.read_file("/aliased/trashed") == b"trashed\n" * 375


@pytest.mark.parametrize("cluster", ["0.5.0", "0.6.0"], indirect=True)
def test_pools_rules_maintenance_and_keys_are_unchanged(cluster: Cluster) -> None:
    assert [row["name"] for row in cluster.run_json("maintenance", "list")] == ["storage-6"]
    fields = ("convert_after_s", "pool", "expire_after_s", "converted_file_count", "unconverted_file_count")
    rules = {rule["path"]: tuple(rule[name] for name in fields)
             for rule in cluster.run_json("lifecycle", "list")}
    assert rules == {"/converted": (1, "disk", None, 1, 0),
                     "/expiring": (300 * 86400, None, 3650 * 86400, 0, 1)}
    run_ridge("stat", "ridge:/", config_path=cluster.directory / "user.toml")
    result = run_ridge("stat", "ridge:/", config_path=cluster.directory / "revoked.toml", exit_code=1)
    assert b"revoked" in result.stderr
    assert (1001, "/parity/small") in [(row["uid"], row["path"]) for row in cluster.run_json("audit")]

    cluster.run("resync", "resume")
    for path, expected_pools in (("/pooled/new", ["flash", "disk"]), ("/converted/new", ["disk", "disk"])):
        cluster.write_file(path, b"new")
        wait_until(lambda: list_pools(cluster, path) == expected_pools, f"{path} is in {expected_pools}")


@pytest.mark.parametrize("cluster", ["0.3.0-incomplete-mirror"], indirect=True)
def test_incomplete_mirror_is_repaired(cluster: Cluster) -> None:
    for mirror_id in (1, 2):
        contents = cluster.run("mirror", "read", "--mirror-id", mirror_id, "ridge:/log").stdout
        assert (contents.count(b"b"), contents.count(b"a")) == (100, 1_000_000)
    cluster.run("mirror", "verify", "ridge:/log")
    cluster.run("fsck")


def test_incomplete_mirror_is_not_read_after_the_loss_of_the_other(tmp_path: Path) -> None:
    with extract_cluster("0.3.0-incomplete-mirror", tmp_path / "cluster") as cluster:
        [layout] = parse_json_lines((cluster.directory / "layouts.json").read_bytes())
        complete_servers, incomplete_servers = (set(mirror["servers"]) for mirror in layout["mirrors"])
        cluster.run_local("wipe", *(complete_servers - incomplete_servers))
        cluster.run_local("up")
        cluster.run("repair", "wait", "--timeout", "2m", exit_code=3)
        assert "/log" in [file["path"] for file in cluster.run_json("lost", "list", exit_code=None)]
        assert cluster.run("cat", "ridge:/log", exit_code=None).returncode != 0
        assert b"mirror 2 lacks bytes [100, 1000000)" in cluster.run("fsck", exit_code=1).stdout


@pytest.mark.parametrize("cluster", ["0.5.0-ended-conversion"], indirect=True)
def test_mirrors_on_one_host_are_separated(cluster: Cluster) -> None:
    old_layouts = parse_json_lines((cluster.directory / "layouts.json").read_bytes())
    assert 0 in {layout["fault_tolerance"] for layout in old_layouts}
    cluster.run("upgrade", "finalize")
    cluster.wait_for_resync()
    assert {layout["fault_tolerance"] for layout in cluster.run_json("layout", "-r", "ridge:/")} == {1}
    cluster.run("fsck")


@pytest.mark.parametrize("cluster", ["0.5.0-ended-conversion"], indirect=True)
def test_replacement_of_an_ended_conversion_counts_as_a_mirror(cluster: Cluster) -> None:
    cluster.run("mirror", "convert", "--pool", "disk", "ridge:/1")
    assert list_pools(cluster, "/1") == ["disk", "disk"]
    assert cluster.read_file("/1") == b"x" * 100_000


@pytest.mark.parametrize("cluster", ["0.5.0-ended-conversion"], indirect=True)
def test_quotas_count_open_unlinked_files_only_after_the_finalization(cluster: Cluster) -> None:
    """Clients of format version 5 report closes late, so each rewrite would wait for the charge to end."""
    cluster.run("mkdir", "ridge:/limited")
    cluster.run("quota", "set", "ridge:/limited", "--bytes", "1M")
    path = cluster.mount() / "limited/file"

    def measure_unlinked_file() -> int:
        with open(path, "wb", buffering=0) as file:
            file.write(b"x" * 1000)
            os.fsync(file.fileno())
            path.unlink()
            with open(f"/proc/self/fd/{file.fileno()}", "rb"):
                return cluster.run_json("quota", "get", "ridge:/limited")[0]["used_bytes"]

    assert measure_unlinked_file() == 0
    cluster.run("upgrade", "finalize")
    wait_until(lambda: measure_unlinked_file() >= 1000, "the shard counts an open unlinked file")


@mark_known_issue("the first open after the finalization charges an unlinked file", is_deterministic=False)
@pytest.mark.parametrize("cluster", ["0.5.0-ended-conversion"], indirect=True)
def test_file_unlinked_before_the_finalization_opens_at_a_full_quota(cluster: Cluster) -> None:
    cluster.run("mkdir", "ridge:/limited")
    cluster.run("quota", "set", "ridge:/limited", "--bytes", "100M")
    for name in ("file", "other"):
        cluster.write_file(f"/limited/{name}", b"x" * (1 << 20))
    path = cluster.mount() / "limited/file"
    errors = set()
    with open(path, "rb") as file:
        path.unlink()
        cluster.run("quota", "set", "ridge:/limited", "--bytes", "1M")
        cluster.run("upgrade", "finalize")
        for _ in range(20):  # The shard learns the new format version with a delay.
            time.sleep(0.1)
            try:
                open(f"/proc/self/fd/{file.fileno()}", "rb").close()
            except OSError as error:
                errors.add(error.strerror)
                break
    check_outcome(errors, set())


def test_retained_snapshot_is_restored(cluster: Cluster) -> None:
    server = cluster.get_layout("/parity/overwritten")["mirrors"][0]["servers"][0]
    cluster.run_local("kill", server)
    cluster.run("server", "fail", server)
    cluster.run("repair", "wait", "--timeout", "2m", exit_code=3)
    cluster.run("lost", "restore", "ridge:/parity/overwritten")
    assert cluster.read_file("/parity/overwritten") == b"overwritten\n" * 12500


@pytest.mark.parametrize("has_later_backup", [True, False])
def test_backup_is_restored_after_resync(
    request: pytest.FixtureRequest, cluster: Cluster, has_later_backup: bool
) -> None:
    cluster.run("resync", "resume")
    cluster.wait_for_resync()
    # The grace period of deletions (4 s) exceeds the idle time after which a shard seals its log (0.5 s).
    wait_until(lambda: cluster.get_status()["pending_deletion_count"] == 0, "the old blobs are deleted")
    if has_later_backup:
        # A backup returns once the change log is sealed, so the diff must be complete.
        cluster.run("backup", "create", cluster.directory / "later-backup")
    cluster.run_local("wipe", "meta-0")
    run_ridge("backup", "restore", cluster.directory / "backup", "--config", cluster.directory / "node.toml",
              "--name", "meta-0", "--data", cluster.directory / "meta-0")
    cluster.run_local("up")
    cluster.run("repair", "wait", "--timeout", "2m")
    assert describe_tree(cluster.mount()) == json.loads((cluster.directory / "manifest.json").read_text())
    result = cluster.run("backup", "diff", cluster.directory / "backup", "--disks-are-current")
    is_root_logged = request.node.callspec.params["cluster"] in ("0.5.0", "0.6.0")
    assert result.stdout == (b"" if is_root_logged else b"permissions ridge:/\n")
    cluster.run("fsck")


@pytest.mark.parametrize("cluster", ["0.4.0-permissions"], indirect=True)
def test_diff_names_each_inode_whose_permissions_may_have_changed(cluster: Cluster) -> None:
    changes: dict[str, list[str]] = {}
    for row in cluster.run_json("backup", "diff", cluster.directory / "backup"):
        changes.setdefault(row["path"], []).append(row["change"])
    assert changes == {"/": ["permissions"], "/plain": ["permissions"],
                       "/renamed": ["renamed", "permissions"], "/directory": ["renamed", "permissions"],
                       "/written": ["changed", "permissions"]}


def test_target_whose_version_cannot_be_raised_serves_reads(tmp_path: Path) -> None:
    with extract_cluster("0.3.0", tmp_path / "cluster") as cluster:
        for path in list(cluster.directory.glob("storage-*/**/superblock")):
            path.with_suffix(".tmp").mkdir()
        cluster.run_local("up")
        assert describe_tree(cluster.mount()) == json.loads((cluster.directory / "manifest.json").read_text())


@pytest.mark.parametrize("cluster", ["0.3.0-overflowed-quota"], indirect=True)
def test_overflowed_usage_is_recomputed(cluster: Cluster) -> None:
    [usage] = cluster.run_json("quota", "set", "ridge:/sparse")
    assert usage["file_count"] == 16
    assert usage["used_bytes"] == 2**64 - 1
    cluster.run("fsck")
    cluster.run("rm", "-r", "ridge:/sparse")
    assert all(row["used_bytes"] < 2**40 for row in cluster.run_json("quota", "list", "--owners"))


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a tmpfs needs root")
def test_node_of_0_4_0_starts_on_a_full_disk(tmp_path: Path) -> None:
    with extract_cluster("0.4.0", tmp_path / "cluster") as old_cluster:
        disk_directory = old_cluster.directory / "meta-0"
        shutil.copytree(disk_directory, tmp_path / "copy")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", disk_directory], check=True)
        try:
            shutil.copytree(tmp_path / "copy", disk_directory, dirs_exist_ok=True)
            # The archive omits the reserves.
            for thread_directory in disk_directory.glob("thread-*"):
                (thread_directory / "start-reserve").write_bytes(bytes(8 << 20))
            subprocess.run(["cp", "--sparse=never", "/dev/zero", disk_directory / "filler"],
                           capture_output=True)
            old_cluster.run_local("up")
            assert old_cluster.run("ls", "ridge:/").stdout
        finally:
            subprocess.run(["umount", "--lazy", disk_directory], check=True)
