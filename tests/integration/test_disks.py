"""Faults and replacement of single disks, and the retirement of a server."""

import os
import resource
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import COMMAND_TIMEOUT_S, IS_SANITIZED, Cluster, JsonObject, wait_until

CONTENTS = os.urandom(300_000)


def get_target(cluster: Cluster, name: str) -> JsonObject:
    return cluster.run_json("server", "list", "--targets", name)[-1]


def list_open_paths(pid: int) -> list[str]:
    return [os.path.realpath(link) for link in Path(f"/proc/{pid}/fd").iterdir()]


def test_replace_disk_and_retire_server(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=3)
    for index in range(6):
        cluster.write_file(f"/{index}", CONTENTS)
    cluster.wait_for_resync()
    pid = cluster.list_nodes()["storage-0"]["pid"]
    directory = get_target(cluster, "storage-0")["directory"]
    cluster.run("disk", "detach", "storage-0", directory)
    wait_until(lambda: not any(path.startswith(directory) for path in list_open_paths(pid)),
               "the files are closed")
    shutil.rmtree(directory)
    cluster.run("disk", "attach", "storage-0", directory + "/")
    assert get_target(cluster, "storage-0")["state"] == "up"
    assert cluster.list_nodes()["storage-0"]["pid"] == pid

    cluster.run("server", "drain", "storage-1")
    cluster.run("repair", "wait", "--timeout", "2m")
    cluster.run_local("kill", "storage-1")
    cluster.run("repair", "wait", "--timeout", "2m")
    cluster.run("server", "remove", "storage-1", "--timeout", "2m")
    status = cluster.get_status()
    assert (status["server_count"], status["down_servers"], status["failed_servers"]) == (2, [], [])
    assert [server["name"] for server in cluster.run_json("server", "list")] == ["storage-0", "storage-2"]

    # Two mirrors need both remaining servers.
    cluster.run("server", "remove", "storage-2", "--timeout", "2m", exit_code=3)
    cluster.run_local("kill", "storage-2")
    for index in range(6):
        assert cluster.read_file(f"/{index}") == CONTENTS


@pytest.mark.skipif(IS_SANITIZED, reason="UBSan's check of virtual calls needs free descriptors")
def test_target_takes_writes_after_a_lack_of_descriptors(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=1)
    pid = cluster.list_nodes()["storage-0"]["pid"]
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    # The connection and the segment file take two descriptors, and the sync of the directory finds none.
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (len(list_open_paths(pid)) + 2, limits[1]))
    writer = cluster.spawn("cp", "-", "ridge:/first", stdin=subprocess.PIPE)
    writer.stdin.write(b"first")
    writer.stdin.close()
    wait_until(lambda: any(path.endswith(".segment") for path in list_open_paths(pid)),
               "a segment is created")
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    assert get_target(cluster, "storage-0")["write_failure"] is None
    assert writer.wait(COMMAND_TIMEOUT_S) == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="mount needs root")
def test_read_only_disk_serves_reads_and_is_reported(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=1)
    cluster.write_file("/file", CONTENTS)
    directory = get_target(cluster, "storage-0")["directory"]
    cluster.run_local("kill", "storage-0")
    if subprocess.run(["mount", "--bind", "-o", "ro", directory, directory]).returncode != 0:
        pytest.skip("this process may not mount")
    try:
        cluster.run_local("start", "storage-0")
        assert cluster.read_file("/file") == CONTENTS
        assert "Read-only file system" in cluster.get_status()["failed_disks"][0]["reason"]
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
    cluster.write_file("/new", CONTENTS)
    assert cluster.get_status()["failed_disks"] == []


def test_drained_disk_is_reported_until_it_is_removed(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--targets", 2, storage_count=2)
    target = cluster.run_json("server", "list", "--targets", "storage-0")[0]
    cluster.run("server", "drain", "storage-0", "--target", target["target_id"])
    assert cluster.get_status()["failed_disks"] == []
    cluster.run("disk", "detach", "storage-0", target["directory"])
    assert [disk["target_id"] for disk in cluster.get_status()["failed_disks"]] == [target["target_id"]]
    cluster.run("server", "remove", "storage-0", "--target", target["target_id"])
    assert cluster.get_status()["failed_disks"] == []
