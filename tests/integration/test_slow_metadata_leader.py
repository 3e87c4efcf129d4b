"""A shard whose leader reads its store slowly during a scan."""

import contextlib
import os
import shutil
import subprocess
import time
from collections import Counter
from pathlib import Path

import pytest
from file_trees import write_files
from harness import COMMAND_TIMEOUT_S, Cluster, wait_until

pytestmark = [pytest.mark.slow, pytest.mark.skipif(os.geteuid() != 0, reason="tracing a node needs root")]


def find_leader(cluster):
    rows = cluster.run_json("metadata", "replicas", exit_code=None)
    return next((row["node"] for row in rows if row.get("role") == "leader" and row["shard"] == 1), None)


def find_fullest_server(cluster):
    """The failure of a server without blobs would need no scan."""
    [(server, _)] = Counter(name for layout in cluster.run_json("layout", "-r", "ridge:/old")
                            for mirror in layout["mirrors"] for name in mirror["servers"]).most_common(1)
    return server


@pytest.fixture
def cluster(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "cluster")) as cluster:
        cluster.run_local("up", "--storage", 3, "--meta", 3, "--meta-threads", 1, "--shards", 1)
        yield cluster
    shutil.rmtree(tmp_path)


@pytest.fixture
def single_shard_cluster(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "cluster")) as cluster:
        cluster.run_local("up", "--storage", 3, "--meta", 1, "--meta-threads", 1, "--shards", 1)
        yield cluster
    shutil.rmtree(tmp_path)


def flush_metadata_to_tables(cluster):
    """Writes 80 MB, which exceed the store's write buffer, so that earlier records need disk reads."""
    mount_point = cluster.mount()
    for index in range(1300):
        os.setxattr(mount_point, "user.note", bytes([index % 256]) * 62_000)
    store_directory = cluster.directory / "meta-0/thread-0/store"
    wait_until(lambda: any(path.stat().st_size > 16 << 10 for path in store_directory.glob("*.sst")),
               "the write buffer is in a table")
    cluster.run("mkdir", "ridge:/releases-the-buffer")


@contextlib.contextmanager
def delay_metadata_reads(cluster, delay_us):
    pid = cluster.list_nodes()["meta-0"]["pid"]
    command = ["strace", "-f", "-qq", "-o", os.devnull, "-p", str(pid), "-e", "trace=pread64",
               "-e", f"inject=pread64:delay_enter={delay_us}"]
    with subprocess.Popen(command) as tracer:
        try:
            wait_until(lambda: "TracerPid:\t0" not in Path(f"/proc/{pid}/status").read_text(),
                       "strace is attached", 20)
            yield
        finally:
            tracer.terminate()


def test_leader_with_slow_reads_hands_over(cluster, tmp_path):
    write_files(tmp_path / "source", 15_000, max_size=100)
    cluster.run("cp", "-r", tmp_path / "source", "ridge:/old")
    cluster.wait_for_resync()
    server = find_fullest_server(cluster)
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
            cluster.run_local("kill", server)
            cluster.run("server", "fail", server)
            wait_until(lambda: find_leader(cluster) not in (None, leader), "another node leads", 60)
            cluster.write_file("/new", b"new bytes")
        finally:
            tracer.terminate()


def test_fsck_reports_no_violation_after_a_slow_read(single_shard_cluster):
    cluster = single_shard_cluster
    mount_point = cluster.mount()
    for index in range(60):
        with open(mount_point / str(index), "wb") as file:
            for chunk_index in range(100):
                os.pwrite(file.fileno(), b"contents", chunk_index << 23)
    cluster.wait_for_resync()
    flush_metadata_to_tables(cluster)
    cluster.run("find", "ridge:/")
    with delay_metadata_reads(cluster, 200_000):
        checker = cluster.spawn("fsck", stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        # The delays let fsck reach the chunk records, and the new cluster map reach the shard.
        time.sleep(6)
        cluster.run("server", "drain", "storage-0")
        time.sleep(2)
    lines = checker.communicate(timeout=COMMAND_TIMEOUT_S)[0].splitlines()
    assert [line for line in lines if "health flags" in line][:3] == []


def test_only_metadata_node_serves_requests_during_a_slow_scan(single_shard_cluster, tmp_path):
    cluster = single_shard_cluster
    write_files(tmp_path / "source", 15_000, max_size=100)
    (tmp_path / "new").write_bytes(b"contents")
    cluster.run("cp", "-r", tmp_path / "source", "ridge:/old")
    cluster.wait_for_resync()
    server = find_fullest_server(cluster)
    flush_metadata_to_tables(cluster)
    with delay_metadata_reads(cluster, 300_000):
        cluster.run_local("kill", server)
        cluster.run("server", "fail", server)
        for index in range(5):
            time.sleep(2)  # Spreads the writes over the scan.
            # A mount's call fails with EIO after 60 s.
            assert cluster.spawn("cp", tmp_path / "new", f"ridge:/new-{index}").wait(60) == 0


def test_node_survives_a_read_outage_of_its_disk(single_shard_cluster, tmp_path):
    cluster = single_shard_cluster
    cluster.write_file("/saved", b"saved contents")
    write_files(tmp_path / "source", 1000)
    cluster.run("cp", "-r", tmp_path / "source", "ridge:/files")
    flush_metadata_to_tables(cluster)
    pid = cluster.list_nodes()["meta-0"]["pid"]
    disk = cluster.directory / "meta-0"
    paths = [disk, disk / "lock", disk / "node", *disk.rglob("*.sst")]
    command = ["strace", "-f", "-qq", "-o", os.devnull, "-p", str(pid),
               "-e", "inject=pread64,openat:error=EIO", *(f"--trace-path={path}" for path in paths)]
    with subprocess.Popen(command) as tracer:
        try:
            wait_until(lambda: "TracerPid:\t0" not in Path(f"/proc/{pid}/status").read_text(),
                       "strace is attached")
            cluster.spawn("fsck")
            log_path = cluster.directory / "logs/meta-0.log"
            wait_until(lambda: "cannot open the data directory yet" in log_path.read_text(),
                       "the node has restarted")
        finally:
            tracer.terminate()
    assert cluster.read_file("/saved") == b"saved contents"
