"""Which files of the trash are purged for a write that needs space on one full target."""

import contextlib
import itertools
import os

import pytest
from file_trees import MIB
from harness import wait_until
from test_trash import list_trash


@contextlib.contextmanager
def stop_server(cluster, name):
    cluster.run_local("kill", name)
    wait_until(lambda: cluster.get_status()["down_servers"] == [name], f"{name} is down")
    yield
    cluster.run_local("start", name)
    wait_until(lambda: cluster.get_status()["down_servers"] == [], f"{name} is up")


def write_files(cluster, prefix, file_count, size):
    paths = [f"/{prefix}-{index:02}" for index in range(file_count)]
    for path in paths:
        cluster.write_file(path, os.urandom(size))
    return paths


def fill_cluster(cluster):
    for index in itertools.count():
        result = cluster.run("cp", "-", f"ridge:/filler-{index}", stdin=os.urandom(MIB), exit_code=None)
        if result.returncode != 0:
            assert b"no space" in result.stderr
            return


@pytest.mark.parametrize("full_target_file_count", [0, 8])
def test_writer_purges_only_the_oldest_files_of_its_full_target(start_cluster, full_target_file_count):
    cluster = start_cluster("--capacity", "64M", "--failure-delay", "1h", storage_count=2, has_trash=True)
    cluster.run("resync", "pause")  # It also suspends rebalancing.
    cluster.run("policy", "set", "ridge:/", "-N", 1)
    with stop_server(cluster, "storage-1"):
        other_target_paths = write_files(cluster, "other", 8, MIB // 4)
    with stop_server(cluster, "storage-0"):
        full_target_paths = write_files(cluster, "full", full_target_file_count, MIB)
        fill_cluster(cluster)
    for path in other_target_paths + full_target_paths:
        cluster.run("rm", f"ridge:{path}")

    cluster.run("policy", "set", "ridge:/", "-N", 2, "--sync", "immediate")
    result = cluster.run("cp", "-", "ridge:/new", stdin=os.urandom(MIB), exit_code=None)
    assert (result.returncode == 0) == bool(full_target_paths), result.stderr
    assert sorted(list_trash(cluster))[-len(other_target_paths):] == other_target_paths
    remaining_paths = sorted(set(list_trash(cluster)) - set(other_target_paths))
    if full_target_paths:
        assert 0 < len(remaining_paths) < len(full_target_paths)
        assert remaining_paths == full_target_paths[-len(remaining_paths):]
    cluster.run("fsck")


def test_writer_keeps_the_trash_whose_blobs_a_restore_retains(start_cluster, tmp_path):
    cluster = start_cluster("--capacity", "32M", storage_count=2, has_trash=True)
    cluster.run("policy", "set", "ridge:/", "-N", 2, "--sync", "immediate")
    paths = write_files(cluster, "old", 4, MIB // 4)
    cluster.run("rm", *(f"ridge:{path}" for path in paths))
    cluster.run("backup", "create", tmp_path / "backup")
    cluster.restore_backup(tmp_path / "backup")
    fill_cluster(cluster)
    assert sorted(list_trash(cluster)) == paths
