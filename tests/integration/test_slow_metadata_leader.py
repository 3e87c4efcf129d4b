"""A shard whose leader reads its store slowly, while it scans the files of a failed server."""

import contextlib
import os
import shutil
import subprocess

import pytest
from file_trees import write_files
from harness import Cluster, wait_until

pytestmark = [pytest.mark.slow, pytest.mark.skipif(os.geteuid() != 0, reason="tracing a node needs root")]


def find_leader(cluster):
    rows = cluster.run_json("metadata", "replicas", exit_code=None)
    return next((row["node"] for row in rows if row.get("role") == "leader" and row["shard"] == 1), None)


@pytest.fixture
def cluster(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "cluster")) as cluster:
        cluster.run_local("up", "--storage", 3, "--meta", 3, "--meta-threads", 1, "--shards", 1)
        yield cluster
    shutil.rmtree(tmp_path)


def test_leader_with_slow_reads_hands_over(cluster, tmp_path):
    write_files(tmp_path / "source", 15_000, max_size=100)
    cluster.run("cp", "-r", tmp_path / "source", "ridge:/old")
    cluster.wait_for_resync()
    # 80 MB exceed the store's write buffer, so the files are then in tables.
    mount_point = cluster.mount()
    for index in range(1300):
        os.setxattr(mount_point, "user.note", bytes([index % 256]) * 62_000)
    cluster.run("metadata", "wait")
    leader = find_leader(cluster)
    store_directory = cluster.directory / leader / "thread-0/store"
    wait_until(lambda: any(path.stat().st_size > 1 << 20 for path in store_directory.glob("*.sst")),
               "the write buffer is in a table")
    cluster.run("mkdir", "ridge:/releases-the-buffer")
    command = ["strace", "-f", "-qq", "-o", os.devnull, "-p", str(cluster.list_nodes()[leader]["pid"]),
               "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=300000"]
    with subprocess.Popen(command) as tracer:
        try:
            cluster.run_local("kill", "storage-0")
            cluster.run("server", "fail", "storage-0")
            wait_until(lambda: find_leader(cluster) not in (None, leader), "another node leads", 60)
            cluster.write_file("/new", b"new bytes")
        finally:
            tracer.terminate()
