"""Open bugs of the servers and commands. The README lists them under "Known issues"."""

import contextlib
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest
from file_trees import corrupt_stored_bytes, make_bytes, write_files
from harness import COMMAND_TIMEOUT_S, Cluster, make_command, wait_until
from known_issues import check_outcome, mark_known_issue

CHUNK_SIZE = 8 << 20
# Argument: the file. The first read fetches the layout, so the second needs no metadata node.
READER_SCRIPT = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY | os.O_DIRECT)
os.pread(descriptor, 4096, 0)
print("ready")
input()
os.pread(descriptor, 4096, 6 << 20)
"""

requires_tracing = pytest.mark.skipif(os.geteuid() != 0, reason="tracing a node needs root")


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


@mark_known_issue("a restarted server forgets corruption that no shard has recorded", is_deterministic=False)
def test_detected_corruption_survives_a_restart(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1)
    contents = make_bytes(CHUNK_SIZE)
    cluster.write_file("/file", contents)
    # A restart seals the segment. Recovery verifies only the blobs of unsealed segments.
    cluster.run_local("down")
    cluster.run_local("up")
    log_path = cluster.directory / "logs/storage-0.log"
    mount_point = tmp_path / "mount"
    mount_point.mkdir()
    mount_process = cluster.spawn("mount", "--foreground", mount_point)
    wait_until(mount_point.is_mount, "it is mounted")
    with subprocess.Popen([sys.executable, "-u", "-c", READER_SCRIPT, mount_point / "file"], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        try:
            assert reader.stdout.readline() == "ready\n"
            assert corrupt_stored_bytes(cluster.directory / "storage-0", contents[6 << 20:][:32]) == 1
            cluster.run_local("kill", "meta-0")
            print(file=reader.stdin, flush=True)
            wait_until(lambda: "checksum" in log_path.read_text(), "the server detects the corruption", 20)
        finally:
            # A retry of the mount's read would detect the corruption again.
            mount_process.kill()
            reader.kill()
            subprocess.run(["fusermount3", "-u", "-z", mount_point], capture_output=True)
            cluster.run_local("kill", "storage-0")
            cluster.run_local("start", "meta-0")
    cluster.run_local("start", "storage-0")
    deadline = time.monotonic() + 10
    while not cluster.get_layout("/file")["lost"] and time.monotonic() < deadline:
        time.sleep(0.5)
    # The wait for the reconciliation excludes a file that is lost only because the server was down.
    cluster.run("repair", "wait", "--timeout", "5s", exit_code=None)
    check_outcome(cluster.get_layout("/file")["lost"], True)


@mark_known_issue("fsck reports false violations if the cluster map changes during a slow read",
                  is_deterministic=False)
@pytest.mark.slow
@requires_tracing
def test_fsck_reports_no_violation_after_a_slow_read(single_shard_cluster):
    cluster = single_shard_cluster
    mount_point = cluster.mount()
    for index in range(60):
        with open(mount_point / str(index), "wb") as file:
            for chunk_index in range(100):
                os.pwrite(file.fileno(), b"contents", chunk_index * CHUNK_SIZE)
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
    check_outcome([line for line in lines if "health flags" in line][:3], [])


@mark_known_issue("a scan on a slow disk starves the requests of the only metadata node",
                  is_deterministic=False)
@pytest.mark.slow
@requires_tracing
def test_only_metadata_node_serves_requests_during_a_slow_scan(single_shard_cluster, tmp_path):
    cluster = single_shard_cluster
    write_files(tmp_path / "source", 15_000, max_size=100)
    (tmp_path / "new").write_bytes(b"contents")
    cluster.run("cp", "-r", tmp_path / "source", "ridge:/old")
    cluster.wait_for_resync()
    flush_metadata_to_tables(cluster)
    with delay_metadata_reads(cluster, 300_000):
        cluster.run_local("kill", "storage-0")
        cluster.run("server", "fail", "storage-0")
        writer = cluster.spawn("cp", tmp_path / "new", "ridge:/new")
        # A mount's call fails with EIO after 60 s.
        with contextlib.suppress(subprocess.TimeoutExpired):
            writer.wait(60)
        exit_code = writer.poll()
    check_outcome(exit_code, 0)


@mark_known_issue("a server lists a target's directory on its event loop", is_deterministic=False)
@requires_tracing
def test_server_starts_beside_a_hung_disk(start_cluster, tmp_path):
    cluster = start_cluster("--targets", 2, storage_count=1)
    cluster.write_file("/file", b"contents")
    [hung_directory] = [path for path in cluster.directory.glob("storage-0/target-*")
                        if not any(path.glob("*.segment"))]
    cluster.run_local("kill", "storage-0")
    trace_path = tmp_path / "trace"
    command = ["strace", "-f", "-qq", "-o", trace_path, "-P", hung_directory, "-e", "trace=getdents64",
               "-e", "inject=getdents64:delay_enter=300s",
               *make_command("local", "start", cluster.directory, "storage-0")]
    with subprocess.Popen(command, env=cluster.environment) as tracer:
        try:
            wait_until(lambda: trace_path.exists() and "getdents64" in trace_path.read_text(),
                       "the server lists the directory", 30)
            result = cluster.run("cat", "ridge:/file", exit_code=None)
        finally:
            tracer.kill()
    assert cluster.read_file("/file") == b"contents"
    check_outcome((result.stdout, result.stderr), (b"contents", b""))


@mark_known_issue("the blobs of deleted segment files count as good", is_deterministic=False)
def test_deleted_segments_do_not_count_as_copies(start_cluster):
    cluster = start_cluster(storage_count=2)
    cluster.write_file("/file", make_bytes(100_000))
    cluster.wait_for_resync()
    segment_paths = list(cluster.directory.glob("storage-0/*/*.segment"))
    assert segment_paths
    for path in segment_paths:
        path.unlink()
    time.sleep(10)  # Two probes of the disk.
    check_outcome(cluster.get_layout("/file")["fault_tolerance"], 0)


@mark_known_issue("the status does not name the only disk of a running server")
def test_status_names_the_only_disk_of_a_server(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2)
    (cluster.directory / "storage-0/target-0").rename(tmp_path / "unmounted")
    wait_until(lambda: any(map(cluster.get_status().get, ("failed_disks", "down_servers"))),
               "the status shows the failure")
    check_outcome(len(cluster.get_status()["failed_disks"]), 1)
