"""Quotas of users and groups, and the limit on stored bytes."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_quotas import MIB, is_within_quota


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(storage_count=4)
    cluster.run("policy", "set", "ridge:/", "-N", 2)
    return cluster


@pytest.mark.parametrize(("option", "list_option", "field", "owner_id"),
                         [("--user", "--owners", "uid", os.geteuid()),
                          ("--group", "--groups", "gid", os.getegid())])
def test_concurrent_writers_fill_an_owners_quota_exactly(cluster, option, list_option, field, owner_id):
    mounts = [cluster.mount(), cluster.mount()]
    for index in range(8):
        (mounts[0] / str(index)).mkdir()
    cluster.run("quota", "set", option, owner_id, "--bytes", "2M")
    paths = [mounts[index % 2] / str(index % 8) / f"file-{index}" for index in range(48)]
    with ThreadPoolExecutor(16) as pool:
        assert sum(pool.map(lambda path: is_within_quota(path.write_bytes, b"x" * 65536), paths)) == 32
    refusal = cluster.run("cp", "-", "ridge:/copy", stdin=b"x", exit_code=3)
    assert f"quota exceeded: {field} {owner_id} may hold".encode() in refusal.stderr

    [report] = cluster.run_json("quota", "get", option, owner_id)
    [report] = cluster.run_json("quota", "set", option, owner_id, "--files", report["file_count"])
    assert report["used_bytes"] == report["limit_bytes"] == report["stored_bytes"] // 2 == 2 * MIB
    cluster.run_local("down")
    cluster.run_local("up")
    assert cluster.run_json("quota", "list", list_option) == [report]
    for create in (os.mkdir, os.mkfifo, os.mknod):
        assert not is_within_quota(create, mounts[1] / "new")
    os.link(paths[0], mounts[0] / "link")
    cluster.run("quota", "remove", option, owner_id)
    (mounts[0] / "new").write_bytes(b"x")
    cluster.run("fsck")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_chown_and_split_count_for_the_files_owners(cluster):
    path = cluster.mount() / "file"
    path.write_bytes(b"x" * 1000)
    cluster.run("quota", "set", "--user", 1001, "--bytes", 999)
    cluster.run("quota", "set", "--group", 1002, "--bytes", 1500)
    assert not is_within_quota(os.chown, path, 1001, -1)
    os.chown(path, 1003, 1002)
    assert not is_within_quota(os.truncate, path, 1501)
    cluster.wait_for_resync()
    assert b"gid 1002" in cluster.run("mirror", "split", "--mirror-id", 2, "ridge:/file", exit_code=3).stderr
    os.chown(path, 1004, 1002)


def test_stored_bytes_bound_mirrors_and_parity(cluster):
    mount_point = cluster.mount()
    (mount_point / "tree").mkdir()
    cluster.run("quota", "set", "ridge:/tree", "--bytes", "4M", "--stored-bytes", "2560K")
    space = os.statvfs(mount_point / "tree")
    assert space.f_bavail * space.f_frsize == 1280 * 1024
    for name in ("tree/file", "outside"):
        cluster.write_file(f"/{name}", b"x" * MIB)
    for options in (["-N", 1], ["--total", 3], ["--mirror-id", 1, "--ec", "1+1"], ["--dry-run"]):
        refusal = cluster.run("mirror", "extend", *options, "ridge:/tree/file", exit_code=3)
        assert b"bytes with mirrors and parity" in refusal.stdout + refusal.stderr
    assert not is_within_quota(os.rename, mount_point / "outside", mount_point / "tree" / "moved")
    cluster.run("mirror", "extend", "--mirror-id", 1, "--ec", "2+1", "ridge:/tree/file")
    assert not is_within_quota(os.truncate, mount_point / "tree" / "file", MIB + 1)
    cluster.wait_for_resync()
    cluster.run("mirror", "delete", "--mirror-id", 2, "ridge:/tree/file")
    assert cluster.run_json("quota", "get", "ridge:/tree")[0]["stored_bytes"] == 1536 * 1024
    cluster.run("fsck")


def test_user_key_reads_only_its_own_quotas(cluster, tmp_path):
    key_path = tmp_path / "user.toml"
    cluster.run("key", "create", "--config", cluster.directory / "node.toml", "--role", "user", "--uid", 1001,
                "--gid", 100, key_path)
    for arguments, exit_code in ((["get", "--user", 1001], 0), (["get", "--group", 100], 0),
                                 (["get", "--user", 100], 1), (["get", "--group", 1001], 1),
                                 (["remove", "--user", 1001], 1), (["get", "--user", "no such user"], 2),
                                 (["get", "--user", 1001, "ridge:/"], 2),
                                 (["get", "--user", 1, "--group", 1], 2)):
        cluster.run("--config", key_path, "quota", *arguments, exit_code=exit_code)


def test_split_needs_stored_bytes_only_in_another_tree(cluster):
    for path in ("ridge:/tree", "ridge:/other"):
        cluster.run("mkdir", path)
    cluster.write_file("/tree/file", b"x" * 1000)
    cluster.wait_for_resync()
    cluster.run("quota", "set", "ridge:/tree", "--stored-bytes", 2000)
    cluster.run("quota", "set", "ridge:/other", "--stored-bytes", 999)
    cluster.run("quota", "set", "--user", os.geteuid(), "--stored-bytes", 2000)
    split = ("mirror", "split", "--mirror-id", 2, "ridge:/tree/file", "-f")
    assert b"quota exceeded" in cluster.run(*split, "ridge:/other/copy", exit_code=3).stderr
    cluster.run(*split, "ridge:/tree/copy")
    assert cluster.run_json("quota", "get", "ridge:/tree")[0]["stored_bytes"] == 2000


def test_nosync_mirror_counts_after_its_file_shrinks(cluster):
    def get_stored_bytes():
        return cluster.run_json("quota", "get", "--user", os.geteuid())[0]["stored_bytes"]

    cluster.run("quota", "set", "--user", os.geteuid(), "--stored-bytes", 2500)
    cluster.write_file("/file", b"x" * 1000)
    cluster.wait_for_resync()
    cluster.run("mirror", "set", "--mirror-id", 2, "--flags", "nosync", "ridge:/file")
    cluster.write_file("/file", b"x")
    assert get_stored_bytes() == 1001
    assert b"quota exceeded" in cluster.run("cp", "-", "ridge:/second", stdin=b"x" * 1000, exit_code=3).stderr
    cluster.run("fsck")
    cluster.run("mirror", "set", "--mirror-id", 2, "--flags", "^nosync", "ridge:/file")
    assert get_stored_bytes() == 2
