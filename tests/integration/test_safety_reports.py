"""Checks what the commands call safe against what can then be read."""

import os
import subprocess
from collections.abc import Callable

from file_trees import MIB, make_bytes
import pytest
from harness import COMMAND_TIMEOUT_S, Cluster, wait_until
from known_issues import check_outcome, mark_known_issue


def test_resync_wait_follows_the_servers_that_are_down(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    contents = make_bytes(MIB)
    cluster.write_file("/file", contents)
    cluster.wait_for_resync()
    servers = cluster.get_layout("/file")["mirrors"][0]["servers"][:3]
    for server, is_protected, is_readable in zip(servers, (True, False, False), (True, True, False)):
        cluster.run_local("kill", server)
        for paths in ([], ["ridge:/"]):
            timeout = "2m" if is_protected else "500ms"
            cluster.run("resync", "wait", "--timeout", timeout, *paths, exit_code=0 if is_protected else 1)
        status = cluster.get_status()
        assert status["unprotected_file_count"] == (not is_protected)
        assert status["unavailable_file_count"] == (not is_readable)
        assert cluster.get_layout("/file")["fault_tolerance"] == is_protected
        assert not is_readable or cluster.read_file("/file") == contents
    waits = [cluster.spawn("resync", "wait", *paths) for paths in ([], ["ridge:/"])]
    cluster.run_local("start", *servers[:2])
    assert [wait.wait(COMMAND_TIMEOUT_S) for wait in waits] == [0, 0]


@pytest.mark.parametrize("operand", ["ridge:/early", "ridge:/early/file"])
def test_resync_wait_notices_the_loss_of_a_file_that_has_passed(
    start_cluster: Callable[..., Cluster], operand: str
) -> None:
    cluster = start_cluster(storage_count=6)
    cluster.run("mkdir", "ridge:/early")
    cluster.write_file("/early/file", b"contents")
    cluster.wait_for_resync()
    servers = [mirror["servers"][0] for mirror in cluster.get_layout("/early/file")["mirrors"]]
    cluster.run("resync", "pause")

    def write_elsewhere() -> bool:
        cluster.write_file("/late", b"contents")
        return cluster.get_layout("/late")["mirrors"][0]["servers"][0] not in servers

    wait_until(write_elsewhere, "the files share no server")
    wait = cluster.spawn("resync", "wait", "-v", operand, "ridge:/late", stdout=subprocess.PIPE)
    assert wait.stdout and b"early" in wait.stdout.readline()
    cluster.run_local("kill", *servers)
    cluster.run("server", "fail", *servers)
    cluster.run("resync", "resume")
    assert wait.wait(COMMAND_TIMEOUT_S) == 3


def test_resync_wait_reports_files_without_redundancy(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=2)
    cluster.run("mirror", "create", "-N", 1, "ridge:/single")
    for name in ("single", "nosync", "mirrored"):
        cluster.write_file(f"/{name}", b"contents")
    cluster.wait_for_resync()
    cluster.run("mirror", "set", "--mirror-id", 2, "--flags", "nosync", "ridge:/nosync")
    results = cluster.run_json("resync", "wait", "ridge:/", exit_code=3)
    paths = {result["path"] for result in results if "redundancy" in result["reason"]}
    assert paths == {"/single", "/nosync"}
    assert cluster.run_json("resync", "wait")[0]["nonredundant_file_count"] == 2
    assert b"2 files have no redundancy" in cluster.run("resync", "wait").stdout


def test_failed_disk_is_named_until_it_is_replaced(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--targets", 2, storage_count=2)
    target = cluster.run_json("server", "list", "--targets", "storage-0")[0]
    cluster.run("server", "fail", "storage-0", "--target", target["target_id"])
    assert [server["health"] for server in cluster.run_json("server", "list")][0] == "failed-disk"
    status = cluster.get_status()
    [disk] = status["failed_disks"]
    assert (disk["server"], disk["directory"]) == ("storage-0", target["directory"])
    assert "1 disks have failed" in status["summary"]

    cluster.run_local("kill", "storage-0")
    os.rename(target["directory"], target["directory"] + "-removed")
    cluster.run_local("start", "storage-0")
    wait_until(lambda: not cluster.get_status()["failed_disks"], "the new disk is up")


@mark_known_issue("a wait with a failed file does not probe the servers", is_deterministic=False)
def test_failed_wait_reports_the_files_of_stopped_servers(start_cluster):
    cluster = start_cluster("--failure-delay", "1h", storage_count=2)
    cluster.run("mkdir", "ridge:/tree")
    for name, mirror_count in (("single", 1), ("mirrored", 2)):
        cluster.run("policy", "set", "ridge:/tree", "-N", mirror_count)
        cluster.write_file(f"/tree/{name}", bytes(70_000))
    cluster.run("resync", "wait", "ridge:/tree/mirrored")
    cluster.run_local("kill", "storage-1")
    result = cluster.run("resync", "wait", "ridge:/tree", "--timeout", "4s", exit_code=None)
    assert result.returncode != 0
    check_outcome(b"mirrored" in result.stdout + result.stderr, True)
