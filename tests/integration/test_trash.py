"""The trash, on real processes."""

import itertools
import os
import shutil
from pathlib import Path

import pytest
from acl_support import create_archive_tree, describe_archive_tree
from file_trees import MIB
from harness import wait_until
from test_backup import restore_node
from test_security import create_user, make_public_directory


def list_trash(cluster, *arguments):
    return [row["path"] for row in cluster.run_json("trash", "list", *arguments)]


def get_stored_bytes(cluster):
    return cluster.run_json("df")[0]["stored_bytes"]


def remove_tree(cluster, directory, files):
    cluster.run("mkdir", "-p", f"ridge:{directory}")
    for name, contents in files.items():
        cluster.run("mkdir", "-p", f"ridge:{os.path.dirname(f'{directory}/{name}')}")
        cluster.write_file(f"{directory}/{name}", contents)
    cluster.run("rm", "-r", f"ridge:{directory}")


def read_tree(root: Path):
    return {str(path.relative_to(root)): path.read_bytes() for path in root.rglob("*") if path.is_file()}


def describe_tree(root: Path):
    """Leaves out the modification times of directories, which a restore changes."""
    return {name: row[:3] + row[4:] if row[0].startswith("d") else row
            for name, row in describe_archive_tree(root).items()}


@pytest.mark.skipif(os.geteuid() != 0, reason="the tree has several owners")
@pytest.mark.parametrize("uses_job", [False, True])
def test_tree_returns_with_all_attributes(shared_cluster, shared_mounts, store_directory, uses_job):
    root = shared_mounts[1] / store_directory[1:] / "tree"
    create_archive_tree(root)
    expected = describe_tree(root)
    if uses_job:
        shared_cluster.run("rm", "-r", root)
    else:
        shutil.rmtree(root)
    assert not root.exists()
    rows = shared_cluster.run_json("trash", "list", root)
    assert {os.path.relpath(row["path"], f"{store_directory}/tree") for row in rows} == set(expected)
    assert {row["deleted_by"] for row in rows} == {0}
    assert shared_cluster.run_json("du", root.parent)[0]["file_count"] == 0
    shared_cluster.run("fsck")

    shared_cluster.run("trash", "restore", root / "project/notes")
    assert os.listdir(root) == ["project"]
    shared_cluster.run("trash", "restore", root)
    for mount in shared_mounts:
        assert describe_tree(mount / store_directory[1:] / "tree") == expected
    assert list_trash(shared_cluster, root) == []


def test_restore_takes_the_newest_entry_and_replaces_no_name(shared_cluster, shared_mounts, store_directory):
    path = shared_mounts[0] / store_directory[1:] / "file"
    for contents in (b"1", b"22", b"333"):
        path.with_name("new").write_bytes(contents)
        path.with_name("new").rename(path)
    assert [row["size"] for row in shared_cluster.run_json("trash", "list", path)] == [2, 1]
    [result] = shared_cluster.run_json("trash", "restore", path, exit_code=3)
    assert result["result"] == "refused"
    path.rename(path.with_name("kept"))
    assert b"--since" in shared_cluster.run("trash", "restore", path, "--since", "1ms", exit_code=3).stderr
    shared_cluster.run("trash", "restore", path, "--since", "1h")
    assert path.read_bytes() == b"22"
    shared_cluster.run("trash", "purge", path.parent)
    assert list_trash(shared_cluster, path.parent) == []


@pytest.mark.parametrize("prefix", ["", "a/b/"])
@pytest.mark.parametrize("restores_directory", [False, True])
def test_restore_selects_the_newest_version(
    shared_cluster, shared_mounts, store_directory, prefix, restores_directory
):
    run = f"{store_directory}/run"
    remove_tree(shared_cluster, run, {f"{prefix}{name}": b"old" for name in ("data", "log", "only-old")})
    remove_tree(shared_cluster, run, {f"{prefix}data": b"new"})
    shared_cluster.run("trash", "restore", f"ridge:{run}/{prefix}log")
    shared_cluster.run("trash", "restore", f"ridge:{run}" + ("" if restores_directory else f"/{prefix}data"))
    assert read_tree(shared_mounts[0] / run[1:]) == {f"{prefix}data": b"new", f"{prefix}log": b"old"}


def test_restore_compares_the_aliases_of_a_directory(shared_cluster, store_directory):
    run = f"{store_directory}/run"
    for version in ("first", "second", "third"):
        remove_tree(shared_cluster, run, {"sub/data": version.encode(), version: b""})
    for version in ("second", "third", "first"):
        shared_cluster.run("trash", "restore", f"ridge:{run}/{version}")
    shared_cluster.run("trash", "restore", f"ridge:{run}/sub/data")
    assert shared_cluster.read_file(f"{run}/sub/data") == b"third"


@pytest.mark.parametrize("is_partly_restored", [False, True])
def test_each_restore_takes_one_version_of_a_directory(
    shared_cluster, shared_mounts, store_directory, is_partly_restored
):
    run = f"{store_directory}/run"
    older, newer = {"sub/older": b"1"}, {"sub/newer": b"2", "log": b"3"}
    for files in (older, newer):
        remove_tree(shared_cluster, run, files)
    if is_partly_restored:
        shared_cluster.run("trash", "restore", f"ridge:{run}/log")
    for expected in (newer, newer | older):
        shared_cluster.run("trash", "restore", f"ridge:{run}")
        assert read_tree(shared_mounts[0] / run[1:]) == expected
    assert list_trash(shared_cluster, f"ridge:{run}") == []


@pytest.mark.parametrize("retention", ["1s", 0])
def test_entry_keeps_the_retention_of_its_removal(start_cluster, retention):
    cluster = start_cluster(storage_count=2, has_trash=True)
    cluster.run("mkdir", "-p", "ridge:/run/a/b", "ridge:/run/empty")
    for path in ("/run/a/b/data", "/marker"):
        cluster.write_file(path, b"data")
    cluster.run("rm", "ridge:/run/a/b/data")
    cluster.run("policy", "set", "ridge:/", "--trash", retention)
    cluster.run("rm", "-r", "ridge:/run")
    cluster.run("policy", "set", "ridge:/", "--trash", "4s")
    cluster.run("rm", "ridge:/marker")
    wait_until(lambda: "/marker" not in list_trash(cluster), "the later entry has expired")
    assert list_trash(cluster) == ["/run/a/b/data"]
    cluster.run("fsck")
    cluster.run("trash", "restore", "ridge:/run")
    assert cluster.read_file("/run/a/b/data") == b"data"
    cluster.run("stat", "ridge:/run/empty", exit_code=3)


def test_drain_keeps_the_limit_of_the_trash(start_cluster):
    cluster = start_cluster("--capacity", "64M", storage_count=3, has_trash=True)
    cluster.run("server", "drain", "storage-2")
    # Two mirrors need more than a tenth of two servers, and less than a tenth of three.
    contents = os.urandom(8 * MIB)
    cluster.write_file("/file", contents)
    cluster.run("rm", "ridge:/file")
    wait_until(lambda: cluster.run_json("df")[0]["logical_bytes"] == 0, "the file is closed")
    cluster.run("trash", "restore", "ridge:/file")
    assert cluster.read_file("/file") == contents


def test_dry_run_predicts_the_result_of_a_restore(shared_cluster, store_directory):
    cluster, directory = shared_cluster, f"{store_directory}/run"
    remove_tree(cluster, directory, {"data": b"old"})
    entries = list_trash(cluster, f"ridge:{directory}")
    command = ("trash", "restore", "--dry-run", f"ridge:{directory}")
    cluster.run(*command)
    cluster.run("mkdir", f"ridge:{directory}")
    cluster.run(*command)
    cluster.write_file(f"{directory}/data", b"new")
    assert b"exists" in cluster.run(*command, exit_code=3).stderr
    assert list_trash(cluster, f"ridge:{directory}") == entries
    cluster.run("trash", "restore", f"ridge:{directory}", exit_code=3)


def test_large_directory_returns_whole(shared_cluster, shared_mounts, store_directory):
    root = shared_mounts[0] / store_directory[1:] / "large"
    root.mkdir()
    names = {str(index) for index in range(1200)}
    for name in names:
        os.mknod(root / name)
    shared_cluster.run("rm", "-r", root)
    assert len(list_trash(shared_cluster, root)) == len(names) + 1
    shared_cluster.run("trash", "restore", root)
    assert set(os.listdir(root)) == names


def test_restore_merges_sources_of_several_pages(shared_cluster, shared_mounts, store_directory):
    root = shared_mounts[0] / store_directory[1:] / "large"
    remove_tree(shared_cluster, f"{store_directory}/large", {"0": b"old", "log": b"log", "sub/data": b"data"})
    shared_cluster.run("trash", "restore", root / "log")
    (root / "sub").mkdir()
    names = [str(index) for index in range(2500)]
    for name in names:
        os.mknod(root / name)
        (root / name).unlink()
    shared_cluster.run("trash", "restore", root)
    assert read_tree(root) == dict.fromkeys(names, b"") | {"log": b"log", "sub/data": b"data"}


def test_users_see_only_their_own_entries(shared_cluster, store_directory):
    make_public_directory(shared_cluster, f"{store_directory}/public")
    path = f"ridge:{store_directory}/public/private"
    owner, other = create_user(shared_cluster, 1001), create_user(shared_cluster, 1002)
    previous_umask = os.umask(0o077)
    try:
        owner.run("mkdir", path)
    finally:
        os.umask(previous_umask)
    owner.run("cp", "-", f"{path}/secret", stdin=b"secret")
    owner.run("rm", "-r", path)
    assert [row["deleted_by"] for row in owner.run_json("trash", "list", path)] == [1001, 1001]
    assert list_trash(other, f"ridge:{store_directory}") == list_trash(other, f"{path}/secret") == []
    for action in ("restore", "purge"):
        other.run("trash", action, path, exit_code=3)
    other.run("policy", "set", f"ridge:{store_directory}/public", "--trash", 0, exit_code=3)

    owner.run("mkdir", path)
    assert b"gives other users access" in owner.run("trash", "restore", path, exit_code=3).stderr
    owner.run("mv", path, f"{path}-new")
    owner.run("trash", "restore", path)
    assert owner.run("cat", f"{path}/secret").stdout == b"secret"
    other.run("cat", f"{path}/secret", exit_code=3)


def test_trash_uses_no_quota_and_a_restore_checks_it(shared_cluster, store_directory):
    shared_cluster.run("quota", "set", f"ridge:{store_directory}", "--bytes", 1000)
    for name in ("first", "second"):
        shared_cluster.write_file(f"{store_directory}/{name}", bytes(1000))
        shared_cluster.run("rm", f"ridge:{store_directory}/{name}")
    shared_cluster.run("trash", "restore", f"ridge:{store_directory}/first")
    result = shared_cluster.run("trash", "restore", f"ridge:{store_directory}/second", exit_code=3)
    assert b"quota exceeded" in result.stderr
    assert list_trash(shared_cluster, f"ridge:{store_directory}") == [f"{store_directory}/second"]
    shared_cluster.run("quota", "remove", f"ridge:{store_directory}")


def test_retention_covers_subdirectories_and_expires(start_cluster):
    cluster = start_cluster(storage_count=2, has_trash=True)
    assert cluster.run_json("policy", "get", "ridge:/")[0]["trash_s"] == 24 * 3600
    for name, retention in (("off", 0), ("short", "1s")):
        cluster.run("mkdir", "-p", f"ridge:/{name}/old")
        cluster.run("policy", "set", f"ridge:/{name}", "--trash", retention)
        cluster.write_file(f"/{name}/old/file", os.urandom(MIB))
        cluster.run("rm", "-r", f"ridge:/{name}/old")
    assert b"--trash 1s" in cluster.run("audit").stdout
    assert list_trash(cluster, "ridge:/off") == []
    wait_until(lambda: list_trash(cluster) == [] and get_stored_bytes(cluster) < MIB, "the trash has expired")
    result = cluster.run("policy", "set", "ridge:/", "--trash", "9999d", exit_code=3)
    assert b"is not from 0 to" in result.stderr
    cluster.run("fsck")


def test_oldest_files_are_purged_for_the_limit_and_for_writers(start_cluster):
    cluster = start_cluster("--capacity", "64M", storage_count=2, has_trash=True)
    paths = [f"/{index}/file" for index in range(9)]
    for path in paths:
        cluster.run("mkdir", f"ridge:{os.path.dirname(path)}")
        cluster.write_file(path, os.urandom(MIB))
        cluster.run("rm", f"ridge:{path}")
    # A tenth of the pool holds six files with two mirrors.
    wait_until(lambda: sorted(list_trash(cluster)) == paths[3:], "the oldest files are purged")
    for index in itertools.count():
        result = cluster.run("cp", "-", f"ridge:/{index}.new", stdin=os.urandom(MIB), exit_code=None)
        if result.returncode != 0:
            break
    assert b"no space" in result.stderr
    assert list_trash(cluster) == []
    cluster.run("fsck")


def test_trash_is_repaired_and_survives_a_failover(start_cluster):
    cluster = start_cluster(storage_count=4, meta_count=3, has_trash=True)
    contents = os.urandom(9 * MIB)
    cluster.run("resync", "pause")
    cluster.write_file("/file", contents)
    cluster.run("rm", "ridge:/file")
    cluster.run("resync", "resume")
    wait_until(lambda: cluster.run_json("df")[0]["logical_bytes"] == 0, "the file is closed")
    cluster.wait_for_resync()
    for name in ("storage-0", "storage-1"):
        cluster.run_local("kill", name)
        cluster.run("server", "fail", name)
        cluster.run("repair", "wait", "--timeout", "2m")
    for name in ("meta-0", "meta-1"):
        cluster.run_local("kill", name)
        assert list_trash(cluster) == ["/file"]
        cluster.run_local("start", name)
    cluster.run("fsck")
    cluster.run("trash", "restore", "ridge:/file")
    assert cluster.get_layout("/file")["fault_tolerance"] == 1
    assert cluster.read_file("/file") == contents


def test_backup_has_the_trash(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2, has_trash=True)
    for name in ("before", "after", "undone"):
        cluster.write_file(f"/{name}", name.encode())
    cluster.run("rm", "ridge:/before")
    cluster.run("backup", "create", tmp_path / "backup")
    cluster.run("rm", "ridge:/after", "ridge:/undone")
    cluster.run("trash", "restore", "ridge:/undone")
    cluster.run("backup", "create", tmp_path / "later-backup")
    cluster.run_local("wipe", "meta-0")
    restore_node(cluster, "meta-0", tmp_path / "backup")
    cluster.run_local("up")
    for argument in ("--disks-are-current", tmp_path / "later-backup"):
        rows = cluster.run_json("backup", "diff", tmp_path / "backup", argument)
        assert [(row["change"], row["path"]) for row in rows] == [("deleted", "/after")]
    cluster.run("trash", "restore", "ridge:/before")
    for name in ("before", "after", "undone"):
        assert cluster.read_file(f"/{name}") == name.encode()
    cluster.run("fsck")


def test_backup_diff_names_a_new_file_that_left_the_trash(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2, has_trash=True)
    cluster.run("backup", "create", tmp_path / "backup")
    for name in ("removed", "restored"):
        cluster.write_file(f"/{name}", name.encode())
        cluster.run("rm", f"ridge:/{name}")
    cluster.run("trash", "restore", "ridge:/restored")
    cluster.run_local("wipe", "meta-0")
    restore_node(cluster, "meta-0", tmp_path / "backup")
    cluster.run_local("up")
    rows = cluster.run_json("backup", "diff", tmp_path / "backup", "--disks-are-current")
    assert [(row["change"], row["path"]) for row in rows] == [("created", "/restored")]


@pytest.mark.parametrize("suffix", ["/", "/."])
def test_final_slash_follows_a_link(shared_cluster, shared_mounts, store_directory, suffix):
    root = shared_mounts[0] / store_directory[1:]
    (root / "run").mkdir()
    (root / "latest").symlink_to("run")
    (root / "run/result").write_bytes(b"result")
    (root / "run/result").unlink()
    assert list_trash(shared_cluster, root / "latest") == []
    for path in (f"{root}/latest{suffix}", f"ridge:{store_directory}/latest{suffix}"):
        assert [os.path.basename(entry) for entry in list_trash(shared_cluster, path)] == ["result"]
    shared_cluster.run("trash", "restore", f"ridge:{store_directory}/latest{suffix}")
    assert (root / "run/result").read_bytes() == b"result"


def test_trash_keeps_all_names_of_a_file(shared_cluster, shared_mounts, store_directory):
    root = shared_mounts[0] / store_directory[1:]
    (root / "file").touch()
    for _ in range(1001):
        os.link(root / "file", root / "link")
        (root / "link").unlink()
    assert len(list_trash(shared_cluster, root / "link")) == 1001
