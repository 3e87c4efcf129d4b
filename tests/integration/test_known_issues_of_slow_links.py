"""Known issues of a saturated link. Each test runs in its own network namespace."""

import ctypes
import os
import subprocess

import pytest
from file_trees import MIB
from harness import manage_cluster
from known_issues import check_outcome, mark_known_issue
from user_host import mount_for_users

pytestmark = [pytest.mark.slow, pytest.mark.skipif(os.geteuid() != 0, reason="only root can limit a link")]

CLONE_NEWNET = 0x40000000


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


@pytest.fixture
def isolated_cluster(tmp_path_factory):
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as original_namespace:
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip("unshare(CLONE_NEWNET) is not permitted")
        try:
            run_shell("ip link set lo up mtu 1500 gso_max_size 1500")
            with manage_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
                yield cluster
        finally:
            assert libc.setns(original_namespace.fileno(), CLONE_NEWNET) == 0


def limit_link(cluster, role, port_field, rate):
    """Limits the packets whose `port_field` ("sport" or "dport") is the port of a node with `role`."""
    nodes = [node for node in cluster.list_nodes().values() if node["role"] == role]
    run_shell("tc qdisc add dev lo root handle 1: htb")
    run_shell(f"tc class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 1514")
    for node in nodes:
        port = node["address"].split(":")[1]
        run_shell(f"tc filter add dev lo parent 1: u32 match ip {port_field} {port} 0xffff flowid 1:1")


@mark_known_issue("progress does not extend the timeout of a metadata call of a command without a key")
def test_command_without_key_waits_for_a_slow_reply(isolated_cluster, tmp_path):
    cluster = isolated_cluster
    cluster.run_local("up", "--storage", 2, "--meta", 1, "--meta-threads", 1, "--shards", 1)
    for index in range(1000):
        (tmp_path / f"{index:0250}").touch()
    tmp_path.chmod(0o755)
    cluster.run("cp", "-r", tmp_path, "ridge:/run")
    with mount_for_users(cluster, 'request_timeout = "3s"\n') as host:
        limit_link(cluster, "meta", "sport", "200kbit")
        assert len(host.run("--config", host.config_path, "ls", "ridge:/run", user=0).stdout.split()) == 1000
        listing = host.run("ls", "ridge:/run", exit_code=None)
        assert listing.returncode == 0 or b"gave no result within 3 s" in listing.stderr
        check_outcome(listing.returncode, 0)


@mark_known_issue("the transfer of a put counts towards the 60 s in which its writer waits for space")
def test_slow_writer_gets_the_space_of_the_trash(isolated_cluster):
    cluster = isolated_cluster
    cluster.run_local("up", "--storage", 1, "--meta", 1, "--shards", 1, "--capacity", "128M")
    cluster.run("policy", "set", "ridge:/", "-N", 1)
    cluster.write_file("/removed", os.urandom(8 * MIB))
    for index in range(128):
        if cluster.run("cp", "-", f"ridge:/{index}", stdin=os.urandom(MIB), exit_code=None).returncode != 0:
            break
    cluster.run("rm", "ridge:/removed")
    assert len(cluster.run_json("trash", "list", "ridge:/")) == 1
    limit_link(cluster, "storage", "dport", "260kbit")  # One attempt takes 67 s.
    upload = cluster.run("cp", "-", "ridge:/new", stdin=os.urandom(2 * MIB), exit_code=None)
    assert upload.returncode == 0 or b"no space" in upload.stderr, upload.stderr
    check_outcome(upload.returncode, 0)
