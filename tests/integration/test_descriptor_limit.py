"""The segments of a storage server exhaust neither its descriptors nor its threads."""

import contextlib
import os
import subprocess
from pathlib import Path

from harness import COMMAND_TIMEOUT_S, make_command

DESCRIPTOR_LIMIT = 192


def start_cluster_with_many_segments(start_cluster, tmp_path, contents):
    cluster = start_cluster("--targets", 8, "--capacity", "24M", storage_count=1)
    (tmp_path / "0").write_bytes(contents)
    for index in range(1, 300):
        os.link(tmp_path / "0", tmp_path / str(index))
    cluster.run("cp", "-r", tmp_path, "ridge:/data")
    assert len(list(cluster.directory.glob("storage-0/**/*.segment"))) > DESCRIPTOR_LIMIT
    return cluster


def test_server_keeps_no_thread_for_each_segment(start_cluster, tmp_path):
    cluster = start_cluster_with_many_segments(start_cluster, tmp_path, os.urandom(400_000))
    segment_count = len(list(cluster.directory.glob("storage-0/**/*.segment")))
    pid = cluster.list_nodes()["storage-0"]["pid"]
    user_thread_count = 0
    for path in Path(f"/proc/{pid}/task").iterdir():
        # The kernel's io_uring workers start and end with the load.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            user_thread_count += not (path / "comm").read_text().startswith("iou-")
    assert 0 < user_thread_count < segment_count / 2


def test_scrub_leaves_descriptors_for_connections(start_cluster, tmp_path):
    contents = os.urandom(400_000)
    cluster = start_cluster_with_many_segments(start_cluster, tmp_path, contents)
    cluster.run_local("kill", "storage-0")
    start_command = make_command("local", "start", cluster.directory, "storage-0")
    subprocess.run(
        ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", *start_command], check=True, timeout=COMMAND_TIMEOUT_S
    )
    cluster.run("scrub", "start")
    cluster.run("scrub", "wait", "--timeout", "90s")
    assert cluster.run_json("scrub", "status")[0]["damaged_blob_count"] == 0
    assert cluster.read_file("/data/0") == contents
