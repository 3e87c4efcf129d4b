"""A cluster in its own network namespace, whose links a test can limit."""

import ctypes
import subprocess

import pytest
from harness import manage_cluster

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
