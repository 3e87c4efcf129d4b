"""Storage disks that return unusual errors or wrong bytes, change their directory, or hang."""

import errno
import itertools
import os
import re
import shutil
import struct
import subprocess

import pytest
from disk_images import move_to_disk_image, requires_loop_devices
from faulty_file import filter_reads, requires_fuse_mount
from file_trees import make_bytes, read_files, write_files
from harness import wait_until
from test_disk_faults import list_targets, requires_tracing, restart_with_tracer

FILE_SIZE = 50_000


def get_directory(cluster, index=0):
    return cluster.directory / f"storage-0/target-{index}"


def read_log(cluster):
    return (cluster.directory / "logs/storage-0.log").read_text()


def count_up_targets(cluster):
    return [row["state"] for row in list_targets(cluster)].count("up")


def wait_for_opening(cluster, directory):
    wait_until(lambda: cluster.run("disk", "attach", "storage-0", directory, exit_code=None).returncode == 0,
               "the target is open")


def restart_server(cluster):
    cluster.run_local("kill", "storage-0")
    cluster.run_local("start", "storage-0")


def list_last_batch(segment_path):
    """Returns the offsets of the records of FILE_SIZE bytes that were synced last."""
    contents = segment_path.read_bytes()
    records = [(match.start(), *struct.unpack_from("<II", contents, match.start() + 24))
               for match in re.finditer(b"RGR1", contents)]
    records = [(offset, batch_offset) for offset, size, batch_offset in records if size == FILE_SIZE]
    return [offset for offset, batch_offset in records if batch_offset == records[-1][1]]


@requires_fuse_mount
def test_unreadable_block_of_the_last_batch_costs_one_file(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1, has_trash=True)
    segment_path = get_directory(cluster) / "00000001.segment"
    (tmp_path / "source").mkdir()
    for index in range(20):
        (tmp_path / f"source/{index}").write_bytes(os.urandom(FILE_SIZE))
    names = []

    def write_shared_batch():
        names.append(f"run-{len(names)}")
        cluster.run("cp", "-r", tmp_path / "source", f"ridge:/{names[-1]}")
        return len(list_last_batch(segment_path)) > 1

    wait_until(write_shared_batch, "the last batch has several records")
    cluster.run_local("kill", "storage-0")
    bad_offset = list_last_batch(segment_path)[0] + FILE_SIZE // 2

    def fail_one_block(offset, contents):
        if offset <= bad_offset < offset + len(contents):
            raise OSError(errno.ENODATA, "medium error")
        return contents

    with filter_reads(segment_path, fail_one_block):
        cluster.run_local("start", "storage-0")
        cluster.run("repair", "wait", "--timeout", "2m", exit_code=3)
        assert len(cluster.run_json("lost", "list", exit_code=None)) == 1
        cluster.run_local("kill", "storage-0")


# The first read of a block is that of the scan, and the second precedes the rewrite of the last batch.
@requires_fuse_mount
@pytest.mark.parametrize("read_index", [0, 1])
def test_one_wrong_read_at_the_start_discards_nothing(start_cluster, read_index):
    cluster = start_cluster(storage_count=1, has_trash=True)
    contents = make_bytes(200_000)
    cluster.write_file("/file", contents)
    cluster.run_local("kill", "storage-0")
    segment_path = get_directory(cluster) / "00000001.segment"
    bad_offset = segment_path.read_bytes().index(contents[8192:8224])
    read_indexes = itertools.count()

    def zero_one_read(offset, stored):
        is_wrong = offset <= bad_offset < offset + len(stored) and next(read_indexes) == read_index
        return bytes(len(stored)) if is_wrong else stored

    with filter_reads(segment_path, zero_one_read):
        cluster.run_local("start", "storage-0")
        cluster.run_local("kill", "storage-0")
    assert next(read_indexes) > read_index
    cluster.run_local("start", "storage-0")
    assert cluster.read_file("/file") == contents


@requires_tracing
def test_disk_whose_reads_fail_with_a_medium_error_is_closed(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1, has_trash=True)
    # The first read of the superblock is that of the opening.
    with restart_with_tracer(cluster, tmp_path / "trace", "-e", "trace=io_uring_setup,preadv2",
                             "-e", "inject=io_uring_setup:error=ENOSYS",
                             "-e", "inject=preadv2:error=ENODATA:when=2+"):
        wait_until(lambda: "closed the target" in read_log(cluster), "the target is closed", timeout_s=60)


@requires_tracing
@pytest.mark.parametrize("error_name", ["EPERM", "ENODATA", "ESTALE", "EINVAL"])
def test_error_of_one_disk_at_the_start_leaves_the_other_running(start_cluster, tmp_path, error_name):
    cluster = start_cluster("--targets", 2, storage_count=1, has_trash=True)
    with restart_with_tracer(cluster, tmp_path / "trace", "-P", get_directory(cluster),
                             "-e", "trace=getdents64", "-e", f"inject=getdents64:error={error_name}"):
        wait_until(lambda: "running without the target" in read_log(cluster), "the disk fails", timeout_s=60)
        wait_until(lambda: count_up_targets(cluster) == 1, "only the other target is up")
        cluster.write_file("/file", b"contents")


@requires_tracing
@pytest.mark.parametrize(
    "injection", ["openat:error=EINTR:when=1", "fdatasync:error=ENOSPC", "fsync:error=ENOSPC"]
)
def test_disk_serves_after_an_error_during_its_recovery(start_cluster, tmp_path, injection):
    cluster = start_cluster(storage_count=1, has_trash=True)
    cluster.write_file("/file", b"contents")
    directory = get_directory(cluster)
    with restart_with_tracer(cluster, tmp_path / "trace", "-P", directory,
                             "-P", directory / "00000001.segment", "-e", f"inject={injection}"):
        wait_until(lambda: (tmp_path / "trace").exists() and "INJECTED" in (tmp_path / "trace").read_text(),
                   "the call has failed")
        assert cluster.read_file("/file") == b"contents"


@requires_loop_devices
def test_immutable_segment_is_served(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1, has_trash=True)
    cluster.write_file("/file", b"contents")
    cluster.run_local("kill", "storage-0")
    with move_to_disk_image(get_directory(cluster), tmp_path / "image", 64 << 20):
        subprocess.run(["chattr", "+i", get_directory(cluster) / "00000001.segment"], check=True)
        cluster.run_local("start", "storage-0")
        assert cluster.read_file("/file") == b"contents"


@requires_tracing
def test_disks_that_are_swapped_during_a_recovery_keep_their_files(start_cluster, tmp_path):
    cluster = start_cluster("--targets", 2, storage_count=1, has_trash=True)
    files = write_files(tmp_path / "source", 60)
    cluster.run("cp", "-r", tmp_path / "source", "ridge:/files")
    first, second = get_directory(cluster, 0), get_directory(cluster, 1)
    trace_path = tmp_path / "trace"
    # The listing continues when the tracer ends.
    with restart_with_tracer(cluster, trace_path, "-P", first, "-e", "trace=getdents64",
                             "-e", "inject=getdents64:delay_enter=300s"):
        wait_until(lambda: trace_path.exists() and "getdents64" in trace_path.read_text(),
                   "the recovery runs")
        wait_until(lambda: count_up_targets(cluster) == 1, "only the other target is up")
        first.rename(tmp_path / "disk")
        second.rename(first)
        (tmp_path / "disk").rename(second)
    wait_until(lambda: f"closed the target in {first}" in read_log(cluster), "the recovery has ended")
    restart_server(cluster)
    cluster.run("cp", "-r", "ridge:/files", tmp_path / "download")
    assert read_files(tmp_path / "download") == files


def test_emptied_disk_that_returns_in_another_directory_is_checked(start_cluster, tmp_path):
    cluster = start_cluster("--targets", 2, storage_count=1, has_trash=True)
    cluster.run_local("kill", "storage-0")
    first, second = get_directory(cluster, 0), get_directory(cluster, 1)
    shutil.rmtree(second)
    second.symlink_to(tmp_path / "slot")
    cluster.spawn("local", "start", cluster.directory, "storage-0")
    wait_until(lambda: "running without the target" in read_log(cluster), "the second disk is absent")
    wait_until(lambda: count_up_targets(cluster) == 1, "only the first target is up")
    cluster.write_file("/file", b"contents")
    first.rename(tmp_path / "unplugged")
    wait_until(lambda: count_up_targets(cluster) == 0, "the first target is down")
    for path in tmp_path.glob("unplugged/*.segment"):
        path.unlink()
    (tmp_path / "unplugged").rename(tmp_path / "slot")
    wait_until(lambda: count_up_targets(cluster) == 1, "the first target has returned")
    cluster.run("repair", "wait", "--timeout", "2m", exit_code=3)


@requires_tracing
@pytest.mark.parametrize("call_name", ["getdents64", "close"])
def test_detach_does_not_wait_for_a_hung_disk(start_cluster, tmp_path, call_name):
    cluster = start_cluster("--targets", 2, storage_count=1, has_trash=True)
    directory = get_directory(cluster)
    trace_path = tmp_path / "trace"
    if call_name == "close":
        # The open lock file gets a name that no check of the directory opens.
        hung_path = directory / "former-lock"
    else:
        hung_path = directory
    with restart_with_tracer(cluster, trace_path, "-P", hung_path, "-e", f"trace={call_name}",
                             "-e", f"inject={call_name}:delay_enter=300s"):
        wait_until(lambda: read_log(cluster).count("serves 2 targets") == 2, "the server has started")
        if call_name == "close":
            wait_for_opening(cluster, directory)
            (directory / "lock").rename(hung_path)
        else:
            wait_until(lambda: call_name in trace_path.read_text(), "the recovery hangs")
        assert cluster.spawn("disk", "detach", "storage-0", directory).wait(timeout=60) == 0
        wait_until(lambda: call_name in trace_path.read_text(), "the call hangs")
        cluster.write_file("/file", b"contents")


@requires_tracing
def test_new_disk_does_not_wait_for_its_hung_predecessor(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1, has_trash=True)
    cluster.run_local("kill", "storage-0")
    directory, old_disk = get_directory(cluster), tmp_path / "old"
    directory.rename(old_disk)
    directory.symlink_to(old_disk)
    trace_path = tmp_path / "trace"
    with restart_with_tracer(cluster, trace_path, "-P", old_disk / "superblock.tmp",
                             "-P", old_disk / "00000001.segment",
                             "-e", "trace=ftruncate", "-e", "inject=ftruncate:delay_enter=300s"):
        wait_for_opening(cluster, directory)
        cluster.run("scrub", "start")
        wait_until(lambda: "ftruncate" in trace_path.read_text(), "the rewrite of the superblock hangs")
        cluster.spawn("cp", __file__, "ridge:/file")
        wait_until(lambda: trace_path.read_text().count("ftruncate(") == 2, "both helper threads hang")
        cluster.run("disk", "detach", "storage-0", directory)
        directory.unlink()
        assert cluster.spawn("disk", "attach", "storage-0", directory).wait(timeout=60) == 0


def test_status_names_a_failed_disk_whose_directory_holds_another(start_cluster, tmp_path):
    cluster = start_cluster("--targets", 2, "--failure-delay", "2s", storage_count=1, has_trash=True)
    first, second = get_directory(cluster, 0), get_directory(cluster, 1)
    [target_id] = [row["target_id"] for row in list_targets(cluster) if row["directory"] == str(first)]
    cluster.run_local("kill", "storage-0")
    shutil.rmtree(first)
    second.rename(first)
    second.symlink_to(tmp_path / "absent")
    cluster.spawn("local", "start", cluster.directory, "storage-0")
    wait_until(lambda: sorted((row["state"], row["directory"]) for row in list_targets(cluster))
               == [("failed", str(first)), ("up", str(first))], "one target is failed")
    [disk] = cluster.get_status()["failed_disks"]
    assert disk["target_id"] == target_id and "now holds another disk" in disk["reason"]


@pytest.mark.slow
@requires_loop_devices
def test_put_reaches_the_healthy_disk_beside_six_hung_ones(start_cluster, tmp_path):
    cluster = start_cluster("--targets", 7, "--capacity", "2G", storage_count=1, has_trash=True)
    cluster.run_local("kill", "storage-0")
    with open(cluster.directory / "node.toml", "a") as file:
        file.write('\nmedia = "disk"\nstorage_thread_count = 1\ndisk_timeout = "15s"\n')
    backplane, source = tmp_path / "backplane", tmp_path / "source"
    backplane.mkdir()
    for index in range(1, 7):
        get_directory(cluster, index).symlink_to(get_directory(cluster, index).rename(backplane / str(index)))
    source.mkdir()
    for index in range(24):
        (source / str(index)).write_bytes(os.urandom(900 << 10))
    with move_to_disk_image(backplane, tmp_path / "image", 2 << 30):
        cluster.run_local("start", "storage-0")
        subprocess.run(["/sbin/fsfreeze", "--freeze", backplane], check=True)
        try:
            writers = [cluster.spawn("cp", "-r", source, f"ridge:/{index}") for index in range(32)]
            cluster.run("scrub", "start")
            wait_until(lambda: count_up_targets(cluster) <= 1, "the hung disks are down")
            for writer in writers:
                writer.kill()
            (tmp_path / "new").write_bytes(os.urandom(4 << 20))
            writer = cluster.spawn("cp", tmp_path / "new", "ridge:/new")
            assert writer.wait(timeout=120) == 0
        finally:
            subprocess.run(["/sbin/fsfreeze", "--unfreeze", backplane], check=True)
