"""Clients on a saturated link."""

import os

import pytest
from file_trees import MIB
from slow_links import isolated_cluster, limit_link  # noqa: F401
from user_host import mount_for_users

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


def test_command_without_key_waits_for_a_slow_reply(isolated_cluster, tmp_path):  # noqa: F811
    cluster = isolated_cluster
    cluster.run_local("up", "--storage", 2, "--meta", 1, "--meta-threads", 1, "--shards", 1)
    for index in range(1000):
        (tmp_path / f"{index:0250}").touch()
    tmp_path.chmod(0o755)
    cluster.run("cp", "-r", tmp_path, "ridge:/run")
    with mount_for_users(cluster, 'request_timeout = "3s"\n') as host:
        limit_link(cluster, "meta", "sport", "200kbit")
        assert len(host.run("--config", host.config_path, "ls", "ridge:/run", user=0).stdout.split()) == 1000
        assert len(host.run("ls", "ridge:/run").stdout.split()) == 1000
