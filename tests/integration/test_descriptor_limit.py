"""The open segments of a storage server leave descriptors for its connections."""

import os
import subprocess

from harness import COMMAND_TIMEOUT_S, make_command

DESCRIPTOR_LIMIT = 192


def test_scrub_leaves_descriptors_for_connections(start_cluster, tmp_path):
    cluster = start_cluster("--targets", 8, "--capacity", "24M", storage_count=1)
    contents = os.urandom(400_000)
    (tmp_path / "0").write_bytes(contents)
    for index in range(1, 300):
        os.link(tmp_path / "0", tmp_path / str(index))
    cluster.run("cp", "-r", tmp_path, "ridge:/data")
    assert len(list(cluster.directory.glob("storage-0/**/*.segment"))) > DESCRIPTOR_LIMIT

    cluster.run_local("kill", "storage-0")
    start_command = make_command("local", "start", cluster.directory, "storage-0")
    subprocess.run(
        ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", *start_command], check=True, timeout=COMMAND_TIMEOUT_S
    )
    cluster.run("scrub", "start")
    cluster.run("scrub", "wait", "--timeout", "90s")
    assert cluster.run_json("scrub", "status")[0]["damaged_blob_count"] == 0
    assert cluster.read_file("/data/0") == contents
