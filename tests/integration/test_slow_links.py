"""Writers on a saturated link."""

import os

import pytest
from file_trees import MIB
from slow_links import isolated_cluster, limit_link  # noqa: F401

pytestmark = [pytest.mark.slow, pytest.mark.skipif(os.geteuid() != 0, reason="only root can limit a link")]


def test_slow_writer_gets_the_space_of_the_trash(isolated_cluster):  # noqa: F811
    cluster = isolated_cluster
    cluster.run_local("up", "--storage", 1, "--meta", 1, "--shards", 1, "--capacity", "128M")
    cluster.run("policy", "set", "ridge:/", "-N", 1)
    cluster.write_file("/removed", os.urandom(8 * MIB))
    for index in range(128):
        result = cluster.run("cp", "-", f"ridge:/{index}", stdin=os.urandom(MIB), exit_code=None)
        if result.returncode != 0:
            break
    assert b"space" in result.stderr
    cluster.run("rm", "ridge:/removed")
    assert len(cluster.run_json("trash", "list", "ridge:/")) == 1
    limit_link(cluster, "storage", "dport", "260kbit")  # One attempt takes 67 s.
    contents = os.urandom(2 * MIB)
    cluster.run("cp", "-", "ridge:/new", stdin=contents)
    assert cluster.read_file("/new") == contents
    assert cluster.run_json("trash", "list", "ridge:/") == []
