"""Storage disks that are corrupt, hung, swapped or partly erased."""

import contextlib
import os
import shutil
import signal
import stat
import subprocess
import sys

import pytest
from file_trees import corrupt_stored_bytes, make_bytes, read_files, write_files
from harness import STRACE, make_command, wait_until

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


@contextlib.contextmanager
def restart_with_tracer(cluster, trace_path, *options):
    cluster.run_local("kill", "storage-0")
    command = [*STRACE, "-f", "-qq", "-o", trace_path, *options,
               *make_command("local", "start", cluster.directory, "storage-0")]
    with subprocess.Popen(command, env=cluster.environment) as tracer:
        try:
            yield
        finally:
            tracer.kill()


def list_targets(cluster):
    return cluster.run_json("server", "list", "--targets")


def test_detected_corruption_survives_a_restart(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1)
    contents = make_bytes(8 << 20)
    cluster.write_file("/file", contents)
    # A restart seals the segment. Recovery verifies only the blobs of unsealed segments.
    cluster.run_local("down")
    cluster.run_local("up")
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
            wait_until((cluster.directory / "storage-0/target-0/damaged").exists, "the damage is recorded")
        finally:
            # A retry of the mount's read would detect the corruption again.
            mount_process.kill()
            reader.kill()
            subprocess.run(["fusermount3", "-u", "-z", mount_point], capture_output=True)
            cluster.run_local("kill", "storage-0")
            cluster.run_local("start", "meta-0")
    cluster.run_local("start", "storage-0")
    cluster.run("repair", "wait", "--timeout", "2m", exit_code=3)
    assert cluster.get_layout("/file")["lost"]


def test_deleted_segments_do_not_count_as_copies(start_cluster):
    cluster = start_cluster(storage_count=2)
    contents = make_bytes(100_000)
    cluster.write_file("/file", contents)
    cluster.wait_for_resync()
    segment_paths = list(cluster.directory.glob("storage-0/*/*.segment"))
    assert segment_paths
    for path in segment_paths:
        path.unlink()
    wait_until(lambda: any(cluster.directory.glob("storage-0/*/*.segment")), "the copy is written again")
    cluster.run("repair", "wait", "--timeout", "2m")
    cluster.run_local("kill", "storage-0", "storage-1")
    cluster.run_local("start", "storage-0")
    assert cluster.read_file("/file") == contents


def test_status_names_the_only_disk_of_a_server(start_cluster, tmp_path):
    cluster = start_cluster("--failure-delay", "2s", storage_count=2)
    directory = cluster.directory / "storage-0/target-0"
    directory.rename(tmp_path / "unmounted")
    wait_until(lambda: any(map(cluster.get_status().get, ("down_servers", "failed_servers"))),
               "the status shows the failure")
    assert [disk["directory"] for disk in cluster.get_status()["failed_disks"]] == [str(directory)]
    wait_until(lambda: cluster.get_status()["failed_servers"], "the failure delay has passed")
    cluster.run_local("kill", "meta-0")
    cluster.run_local("start", "meta-0")
    wait_until(lambda: cluster.get_status()["failed_disks"], "the new leader names the disk")
    cluster.run_local("kill", "storage-0")
    wait_until(lambda: not cluster.get_status()["failed_disks"], "a stopped server has no failed disk")


def test_swapped_disks_keep_their_files(start_cluster, tmp_path):
    cluster = start_cluster("--targets", 2, storage_count=1)
    files = write_files(tmp_path / "source", 60)
    cluster.run("cp", "-r", tmp_path / "source", "ridge:/files")
    first, second = (cluster.directory / f"storage-0/target-{index}" for index in range(2))
    superblocks = [(directory / "superblock").read_bytes() for directory in (first, second)]
    first.rename(tmp_path / "disk")
    second.rename(first)
    (tmp_path / "disk").rename(second)
    # A scrub rewrites the superblock.
    cluster.run("scrub", "start")
    wait_until(lambda: cluster.run("scrub", "wait", "--timeout", "1m", exit_code=None).returncode == 0,
               "the scrub ends")
    assert [(directory / "superblock").read_bytes() for directory in (second, first)] == superblocks
    cluster.run_local("kill", "storage-0")
    cluster.run_local("start", "storage-0")
    cluster.run("repair", "wait", "--timeout", "2m")
    cluster.run("cp", "-r", "ridge:/files", tmp_path / "download")
    assert read_files(tmp_path / "download") == files


def test_copy_that_replaces_a_running_target_is_reconciled(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2)
    directory = cluster.directory / "storage-0/target-0"
    files = write_files(tmp_path / "source", 10)
    cluster.run("cp", "-r", tmp_path / "source", "ridge:/before")
    cluster.run("resync", "wait")
    shutil.copytree(directory, tmp_path / "copy")
    cluster.run("cp", "-r", tmp_path / "source", "ridge:/after")
    cluster.run("resync", "wait")
    directory.rename(tmp_path / "original")
    (tmp_path / "copy").rename(directory)
    log_path = cluster.directory / "logs/storage-0.log"
    wait_until(lambda: f"{directory} again" in log_path.read_text(), "the copy is opened")
    cluster.run("repair", "wait", "--timeout", "2m")
    cluster.run_local("wipe", "storage-1")
    cluster.run("cp", "-r", "ridge:/after", tmp_path / "download")
    assert read_files(tmp_path / "download") == files


def test_replaced_segment_takes_no_acknowledged_writes(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2)
    files = write_files(tmp_path / "source", 10)
    cluster.run("cp", "-r", tmp_path / "source", "ridge:/before")
    cluster.run("resync", "wait")
    for path in list((cluster.directory / "storage-0/target-0").glob("*.segment")):
        shutil.copyfile(path, path.with_name("copy")).rename(path)
    cluster.run("cp", "-r", tmp_path / "source", "ridge:/after")
    wait_until(lambda: cluster.run("resync", "wait", exit_code=None).returncode == 0,
               "the files are protected")
    cluster.run_local("wipe", "storage-1")
    cluster.run_local("kill", "storage-0")
    cluster.run_local("start", "storage-0")
    cluster.run("cp", "-r", "ridge:/after", tmp_path / "download")
    assert read_files(tmp_path / "download") == files


def test_server_starts_beside_a_link_to_an_absent_disk(start_cluster, tmp_path):
    cluster = start_cluster("--targets", 2, storage_count=1)
    cluster.run_local("kill", "storage-0")
    directory = cluster.directory / "storage-0/target-1"
    directory.rename(tmp_path / "unmounted")
    directory.symlink_to(tmp_path / "disk")
    start = cluster.spawn("local", "start", cluster.directory, "storage-0")
    log_path = cluster.directory / "logs/storage-0.log"
    wait_until(lambda: "running without the target" in log_path.read_text(), "the disk is absent")
    (tmp_path / "unmounted").rename(tmp_path / "disk")
    wait_until(lambda: f"{directory} again" in log_path.read_text(), "the disk is opened")
    start.wait()


def test_thread_without_a_disk_opens_it_later(start_cluster):
    cluster = start_cluster("--targets", 2, storage_count=1)
    cluster.run_local("kill", "storage-0")
    with open(cluster.directory / "node.toml", "a") as file:
        file.write("\nstorage_thread_count = 2\n")
    path = cluster.directory / "storage-0/target-1/superblock"
    superblock = path.read_bytes()
    path.write_bytes(bytes(len(superblock)))
    cluster.spawn("local", "start", cluster.directory, "storage-0")
    log_path = cluster.directory / "logs/storage-0.log"
    wait_until(lambda: "running without the target" in log_path.read_text(), "the disk is refused")
    path.write_bytes(superblock)
    wait_until(lambda: [row["state"] for row in list_targets(cluster)] == ["up"] * 2, "both targets are up")


def test_refused_attach_leaves_the_disk_detached(start_cluster):
    cluster = start_cluster("--targets", 2, storage_count=1)
    first, second = (cluster.directory / f"storage-0/target-{index}" for index in range(2))
    cluster.run("disk", "detach", "storage-0", second)
    superblock = (second / "superblock").read_bytes()
    (second / "superblock").write_bytes(b"")
    cluster.run("disk", "attach", "storage-0", second, exit_code=1)
    (second / "superblock").write_bytes(superblock)
    # Two checks of the other disk take longer than one retry of the attachment would.
    log_path = cluster.directory / "logs/storage-0.log"
    first.rename(first.with_name("absent"))
    wait_until(lambda: f"closed the target in {first}" in log_path.read_text(), "the other disk is closed")
    first.with_name("absent").rename(first)
    wait_until(lambda: f"opened the target in {first}" in log_path.read_text(), "the other disk is open")
    assert f"opened the target in {second}" not in log_path.read_text()


@requires_tracing
def test_server_starts_and_exits_beside_a_hung_disk(start_cluster, tmp_path):
    cluster = start_cluster("--targets", 2, storage_count=1)
    cluster.write_file("/file", b"contents")
    [hung_directory] = [path for path in cluster.directory.glob("storage-0/target-*")
                        if not any(path.glob("*.segment"))]
    trace_path = tmp_path / "trace"
    with restart_with_tracer(cluster, trace_path, "-P", hung_directory, "-e", "trace=getdents64",
                             "-e", "inject=getdents64:delay_enter=300s"):
        wait_until(lambda: trace_path.exists() and "getdents64" in trace_path.read_text(),
                   "the server lists the directory")
        assert cluster.read_file("/file") == b"contents"
        pid = cluster.list_nodes()["storage-0"]["pid"]
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not os.path.exists(f"/proc/{pid}/exe"), "the server exits")


@requires_tracing
@pytest.mark.parametrize("error_name", ["EDQUOT", "ECANCELED"])
def test_error_that_is_not_from_the_device_does_not_fail_the_disk(start_cluster, tmp_path, error_name):
    cluster = start_cluster(storage_count=1)
    trace_path = tmp_path / "trace"
    with restart_with_tracer(cluster, trace_path, "-e", "trace=io_uring_setup,pwritev2",
                             "-e", "inject=io_uring_setup:error=ENOSYS",
                             "-e", f"inject=pwritev2:error={error_name}:when=1"):
        wait_until(lambda: cluster.run("cp", "-", "ridge:/file", stdin=b"x", exit_code=None).returncode == 0,
                   "the file is written")
        assert error_name in trace_path.read_text()
    assert "takes no writes" not in (cluster.directory / "logs/storage-0.log").read_text()


def test_second_server_is_refused_after_the_lock_file_is_deleted(start_cluster):
    cluster = start_cluster(storage_count=2)
    cluster.run_local("kill", "storage-1")
    running, stopped = (cluster.directory / f"storage-{index}/target-0" for index in range(2))
    (running / "lock").unlink()
    stopped.rename(cluster.directory / "unused")
    stopped.symlink_to(running)
    cluster.run("local", "start", cluster.directory, "storage-1", exit_code=1)
    assert "in use by another process" in (cluster.directory / "logs/storage-1.log").read_text()


def test_segment_that_cannot_be_opened_leaves_the_others_readable(start_cluster):
    cluster = start_cluster(storage_count=1)
    cluster.write_file("/file", b"contents")
    cluster.run_local("kill", "storage-0")
    # Opening a socket fails with ENXIO.
    os.mknod(cluster.directory / "storage-0/target-0/00000009.segment", stat.S_IFSOCK | 0o600)
    cluster.run_local("start", "storage-0")
    assert cluster.read_file("/file") == b"contents"
