"""A lifecycle rule finds the files of trees that are moved below it while their changes await a visit."""

import os
import time

import pytest
from file_trees import write_files
from harness import manage_cluster
from test_lifecycle import get_rule

TREE_COUNT = 64
FILE_COUNT = 500  # Of each tree.


@pytest.fixture
def cluster(tmp_path):
    with manage_cluster(tmp_path / "cluster") as cluster:
        cluster.run_local("up", "--storage", 4, "--meta", 1, "--meta-threads", 1, "--shards", 1)
        yield cluster


def move_trees(source, destination):
    for index in range(TREE_COUNT):
        os.rename(source / str(index), destination / str(index))
        time.sleep(0.003)


def count_found_files(cluster):
    """Returns the rule's count once it is complete, or has been constant for 10 s."""
    count, change_time = 0, time.monotonic()
    while count < TREE_COUNT * FILE_COUNT and time.monotonic() < change_time + 10:
        time.sleep(0.5)
        if (new_count := get_rule(cluster)["unconverted_file_count"]) != count:
            count, change_time = new_count, time.monotonic()
    return count


@pytest.mark.slow
def test_rule_finds_trees_that_are_moved_after_a_write(cluster, tmp_path):
    mount_point = cluster.mount()
    cluster.run("mkdir", "ridge:/runs", "ridge:/staging")
    # The conversion never becomes due. The short expiry of the other rule makes the visits frequent.
    cluster.run("lifecycle", "set", "ridge:/runs", "--convert-after", "1h", "-N", 3)
    cluster.run("mkdir", "ridge:/other")
    cluster.run("lifecycle", "set", "ridge:/other", "--expire-after", "15s")
    # The logs have consecutive inode ids, so their one visit caches the paths of all trees.
    for index in range(TREE_COUNT):
        (tmp_path / "updates" / str(index)).mkdir(parents=True)
        (tmp_path / "updates" / str(index) / "a-log").write_bytes(b"log")
    cluster.run("cp", "-r", "-T", tmp_path / "updates", "ridge:/staging")
    write_files(tmp_path / "tree", FILE_COUNT - 1, max_size=10)
    for index in range(TREE_COUNT):
        cluster.run("cp", "-r", "-T", tmp_path / "tree", f"ridge:/staging/{index}")
        for file_index in range(0, FILE_COUNT - 1, 50):
            (tmp_path / "updates" / str(index) / f"file-{file_index}").write_bytes(b"new")
    for delay_s in (0.4, 0.45, 0.5, 0.55, 0.6, 0.65, 0.7) * 2:
        time.sleep(1.5)
        move_time = time.monotonic() + delay_s
        cluster.run("cp", "-r", "-T", tmp_path / "updates", "ridge:/staging")
        time.sleep(max(0, move_time - time.monotonic()))
        move_trees(mount_point / "staging", mount_point / "runs")
        assert count_found_files(cluster) == TREE_COUNT * FILE_COUNT
        move_trees(mount_point / "runs", mount_point / "staging")
