"""The trash of files whose policy names a pool that is drained or failed."""

import time

import pytest
from harness import manage_cluster


@pytest.mark.parametrize("is_removed_first", [False, True])
@pytest.mark.parametrize("action", ["drain", "fail"])
@pytest.mark.parametrize("server_count", [1, 2])
def test_trash_survives_the_evacuation_of_a_pool(tmp_path_factory, server_count, action, is_removed_first):
    with manage_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        cluster.run_local("up", "--pool", "flash:2", "--pool", "disk:3", "--meta", 1, "--meta-threads", 1,
                          "--shards", 2, "--capacity", "256M")
        cluster.run("policy", "set", "ridge:/", "-N", 2, "--pool", "flash,disk")
        cluster.write_file("/file", bytes(1000))
        cluster.wait_for_resync()
        if is_removed_first:
            cluster.run("rm", "ridge:/file")
        cluster.run("server", action, *(f"storage-{index}" for index in range(server_count)))
        cluster.run("repair", "wait")
        if not is_removed_first:
            assert cluster.get_layout("/file")["fault_tolerance"] == 1
            cluster.run("rm", "ridge:/file")
        time.sleep(3)
        assert [row["path"] for row in cluster.run_json("trash", "list")] == ["/file"]
