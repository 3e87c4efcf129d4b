"""Open bugs of the servers and commands. The README lists them under "Known issues"."""

import os
import subprocess
import sys
import time

import pytest
from file_trees import corrupt_stored_bytes, make_bytes
from harness import make_command, wait_until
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
