"""Calls whose effect depends on the kernel's cached size of a file."""

import contextlib
import ctypes
import errno
import fcntl
import itertools
import mmap
import os
import random
import re
import signal
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import COMMAND_TIMEOUT_S, STRACE, make_command, wait_until
from kernel_reads import (IOCB_CMD_PWRITE, get_address, is_io_uring_available, read_with_sendfile,
                          run_io_uring_request, run_libaio_request)
from mount_support import (KERNEL_VERSION, expect_error, is_mounted, mount_in_foreground, open_descriptor,
                           requires_root, run_program, start_python, wait_for_blocked_request)
from test_mount_kernel_copies import get_kernel_size

IORING_OP_WRITE = 23
IORING_OP_FTRUNCATE = 55
MS_REMOUNT = 32
RWF_NOAPPEND = 0x20


def write_with_pwritev2(descriptor, data, offset, flags=0):
    return os.pwritev(descriptor, [data], offset, flags)


def write_with_libaio(descriptor, data, offset, flags=0):
    return run_libaio_request(IOCB_CMD_PWRITE, descriptor, bytearray(data), offset, flags)


def write_with_io_uring(descriptor, data, offset, flags=0):
    if not is_io_uring_available():
        pytest.skip("the kernel refuses io_uring")
    buffer = bytearray(data)
    return run_io_uring_request(struct.pack("=B3xiQQII32x", IORING_OP_WRITE, descriptor, offset,
                                            get_address(buffer), len(buffer), flags))


def wait_until_private_mount_is_closed(process):
    wait_until(lambda: not any(path.is_dir() for path in Path(f"/proc/{process.pid}/fd").iterdir()),
               "the mount has closed its private mount")


@contextlib.contextmanager
def detach_mount(process, mount_point):
    """Yields a path of the mount's root."""
    with open_descriptor(mount_point, os.O_RDONLY) as root:
        run_program("fusermount3", "-uz", mount_point)
        wait_until_private_mount_is_closed(process)
        yield Path(f"/proc/self/fd/{root}")


def get_tracer_pids(pid):
    """Of all threads. An untraced thread gives 0."""
    tracer_pids = set()
    for path in Path(f"/proc/{pid}/task").glob("*/status"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            tracer_pids.add(int(re.search(r"TracerPid:\s+(\d+)", path.read_text())[1]))
    return tracer_pids


def mount_without_system_call(cluster, mount_point, name):
    """A user's mount lacks fsopen, and also open_tree if it may not create a user namespace."""
    command = [*STRACE, "-D", "-f", "-qq", "-o", os.devnull, "-e", f"inject={name}:error=EPERM",
               *make_command("mount", "--foreground", mount_point)]
    process = subprocess.Popen(command, env=cluster.environment)
    wait_until(lambda: is_mounted(mount_point) or process.poll() is not None, "it is mounted")
    assert process.poll() is None
    return process


@contextlib.contextmanager
def open_on_each_mount(directories, flags):
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(open_descriptor(directory / "file", flags | os.O_CREAT))
               for directory in directories]


@pytest.mark.parametrize("write_data", [write_with_pwritev2, write_with_libaio, write_with_io_uring])
def test_rwf_append_follows_saved_appends(directories, write_data):
    with open_on_each_mount(directories, os.O_WRONLY | os.O_SYNC) as writers:
        for writer, record in list(zip(writers, (b"aaaa", b"bbbb"))) * 3:
            write_data(writer, record, 0, os.RWF_APPEND)
    assert (directories[0] / "file").read_bytes() == b"aaaabbbb" * 3


@pytest.mark.parametrize("write_data", [
    write_with_pwritev2, write_with_libaio,
    pytest.param(write_with_io_uring, marks=pytest.mark.skipif(
        KERNEL_VERSION < (6, 10), reason="other processes can read a submission queue from Linux 6.10 on"))])
def test_unsaved_rwf_appends_of_two_mounts_both_land(directories, write_data):
    with open_on_each_mount(directories, os.O_WRONLY) as writers:
        for writer, record in list(zip(writers, (b"a", b"b"))) * 5:
            write_data(writer, record, 0, os.RWF_APPEND)
    assert bytes(sorted((directories[0] / "file").read_bytes())) == b"aaaaabbbbb"


@pytest.mark.parametrize("write_data", [write_with_pwritev2, write_with_libaio, write_with_io_uring])
@pytest.mark.parametrize("open_flags, flags", [(os.O_APPEND, 0), (0, os.RWF_APPEND)], ids=["open", "call"])
def test_append_of_several_requests_keeps_its_order(directories, write_data, open_flags, flags):
    expected = random.randbytes(12 << 20)

    def check_appends(name):
        with open_descriptor(directories[0] / name, os.O_WRONLY | os.O_CREAT | open_flags) as writer:
            for _ in range(2):
                assert write_data(writer, expected, 0, flags) == len(expected)
        return (directories[1] / name).read_bytes() == expected * 2

    with ThreadPoolExecutor(2) as pool:
        assert list(pool.map(check_appends, ["first", "second"])) == [True, True]


@pytest.mark.parametrize("write_data", [write_with_pwritev2, write_with_libaio])
def test_large_rwf_append_follows_an_unsaved_append(directories, write_data):
    record = random.randbytes((3 << 20) + 100)
    with open_on_each_mount(directories, os.O_WRONLY) as writers:
        write_data(writers[1], b"short", 0, os.RWF_APPEND)
        write_data(writers[0], record, 0, os.RWF_APPEND)
        for writer in reversed(writers):
            os.fsync(writer)
    assert (directories[0] / "file").stat().st_size == len(record) + len(b"short")


@pytest.mark.parametrize("log_name", ["file", "other"])
def test_asynchronous_write_does_not_take_the_flags_of_the_next_call(directories, log_name):
    (directories[0] / "file").write_bytes(b"....")
    with (open_descriptor(directories[0] / "file", os.O_WRONLY) as writer,
          open_descriptor(directories[0] / log_name, os.O_WRONLY | os.O_CREAT) as log):
        for _ in range(200):
            run_libaio_request(IOCB_CMD_PWRITE, writer, bytearray(b"head"), 0,
                               after_submission=lambda: write_with_pwritev2(log, b"tail", 0, os.RWF_APPEND))
    assert (directories[1] / "file").read_bytes() == b"head" + b"tail" * (200 if log_name == "file" else 0)


@pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="RWF_NOAPPEND needs Linux 6.9")
def test_rwf_noappend_writes_at_its_offset(directories):
    (directories[0] / "file").write_bytes(b"abc")
    with open_descriptor(directories[0] / "file", os.O_WRONLY | os.O_APPEND) as writer:
        write_with_pwritev2(writer, b"X", 1, RWF_NOAPPEND)
    assert (directories[1] / "file").read_bytes() == b"aXc"


@pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="RWF_NOAPPEND needs Linux 6.9")
@pytest.mark.parametrize("write_data", [write_with_libaio, write_with_io_uring])
def test_asynchronous_rwf_noappend_writes_at_its_offset(directories, write_data):
    with open_descriptor(directories[0] / "file", os.O_WRONLY | os.O_CREAT | os.O_APPEND) as writer:
        os.write(writer, b"--")
        for record_count in range(1, 11):
            write_data(writer, b"record", 0)
            write_data(writer, b"%02d" % record_count, 0, RWF_NOAPPEND)
    assert (directories[1] / "file").read_bytes() == b"10" + b"record" * 10


@pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="RWF_NOAPPEND needs Linux 6.9")
@pytest.mark.parametrize("extend_file", [
    pytest.param(lambda _, other_path: other_path.write_bytes(b"old"), id="other_mount"),
    pytest.param(lambda descriptor, _: os.ftruncate(descriptor, 3), id="ftruncate"),
    pytest.param(lambda descriptor, _: os.posix_fallocate(descriptor, 0, 3), id="fallocate"),
])
def test_asynchronous_rwf_noappend_overwrites_at_an_earlier_size(directories, extend_file):
    with open_descriptor(directories[0] / "file", os.O_WRONLY | os.O_CREAT | os.O_APPEND) as writer:
        extend_file(writer, directories[1] / "file")
        write_with_libaio(writer, b"new", 0, RWF_NOAPPEND)
    assert (directories[1] / "file").read_bytes() == b"new"


@pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="RWF_NOAPPEND needs Linux 6.9")
@pytest.mark.parametrize("write_data", [write_with_pwritev2, write_with_libaio])
def test_asynchronous_rwf_noappend_overwrites_after_a_failed_write(shared_cluster, directories, write_data):
    shared_cluster.run("quota", "set", f"ridge:/{directories[0].name}", "--bytes", "64K")
    (directories[0] / "file").write_bytes(b"old")
    with open_descriptor(directories[0] / "file", os.O_RDONLY):
        with expect_error(errno.EDQUOT), open(directories[0] / "file", "ab") as writer:
            write_data(writer.fileno(), bytes(500_000), 0, os.RWF_DSYNC)
        with open(directories[0] / "file", "ab") as writer:
            write_with_libaio(writer.fileno(), b"new", 0, RWF_NOAPPEND)
            write_with_libaio(writer.fileno(), b" record", 0)
    assert (directories[1] / "file").read_bytes() == b"new record"


@requires_root
@pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="RWF_NOAPPEND needs Linux 6.9")
def test_asynchronous_rwf_noappend_overwrites_on_a_detached_mount(shared_cluster, directories, mount_point):
    with (detach_mount(mount_in_foreground(shared_cluster, mount_point), mount_point) as root,
          open(root / directories[0].name / "file", "ab") as writer):
        (directories[0] / "file").write_bytes(b"old")
        write_with_libaio(writer.fileno(), b"new", 0, RWF_NOAPPEND)
    assert (directories[0] / "file").read_bytes() == b"new"


def test_asynchronous_overwrite_is_not_taken_for_an_append_of_the_same_bytes(directories):
    (directories[0] / "file").write_bytes(b"....")
    with open_descriptor(directories[0] / "file", os.O_WRONLY) as writer:
        for _ in range(20):
            run_libaio_request(IOCB_CMD_PWRITE, writer, bytearray(b"same"), 0,
                               after_submission=lambda: os.pwritev(writer, [b"same"], 0, os.RWF_APPEND))
    assert (directories[1] / "file").read_bytes() == b"same" * 21


@requires_root
@pytest.mark.parametrize("write_data", [write_with_libaio, write_with_io_uring])
@pytest.mark.parametrize("old_size", [4096, 16384])
def test_failed_asynchronous_write_keeps_saved_bytes(shared_cluster, directories, mount_point, write_data,
                                                     old_size):
    """While strace runs, it blocks the threads that send notifications, so the kernel keeps `old_size`."""
    path, expected = f"/{directories[0].name}/file", b"saved" * 2000
    shared_cluster.run("quota", "set", f"ridge:/{directories[0].name}", "--bytes", "64K")
    process = mount_without_system_call(shared_cluster, mount_point, "open_tree")
    with open(f"{mount_point}{path}.log", "ab") as log:
        log.write(b"x")
    writer = os.open(f"{mount_point}{path}", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    run_program("fusermount3", "-uz", mount_point)
    # Until now, the delay would also have blocked the threads that read the paths and the writes of callers.
    [first_tracer_pid] = get_tracer_pids(process.pid)
    os.kill(first_tracer_pid, signal.SIGKILL)
    wait_until(lambda: get_tracer_pids(process.pid) == {0}, "the first strace has detached")
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(process.pid),
                               "-e", "inject=close_range:delay_enter=600s:when=2"])
    wait_until(lambda: get_tracer_pids(process.pid) == {tracer.pid}, "the second strace has attached")
    with ThreadPoolExecutor(1) as pool:
        try:
            os.pwritev(writer, [b"x" * old_size], 0, os.RWF_DSYNC)
            save = pool.submit(shared_cluster.write_file, path, expected)
            wait_until(lambda: (directories[0] / "file").read_bytes() == expected, "the save is committed")
            assert get_kernel_size(writer) == old_size
            with expect_error(errno.EDQUOT):
                write_data(writer, bytes(500_000), old_size, os.RWF_DSYNC)
            assert shared_cluster.read_file(path) == expected
        finally:
            tracer.kill()
            tracer.wait()
            with contextlib.suppress(OSError):
                os.close(writer)
    save.result()


@requires_root
def test_file_opened_on_a_detached_mount_gets_the_saved_size(shared_cluster, directories, mount_point):
    with (detach_mount(mount_in_foreground(shared_cluster, mount_point), mount_point) as root,
          open_descriptor(root / directories[0].name / "file", os.O_RDONLY | os.O_CREAT) as reader):
        with open_descriptor(directories[0] / "file", os.O_WRONLY | os.O_SYNC) as writer:
            for count in range(1, 4):
                os.write(writer, b"saved")
                assert get_kernel_size(reader) == 5 * count
                assert read_with_sendfile(reader) == b"saved" * count


@requires_root
def test_file_opened_on_a_detached_mount_follows_a_truncation(shared_cluster, directories, mount_point):
    (directories[0] / "file").write_bytes(b"saved")
    process = mount_in_foreground(shared_cluster, mount_point)
    with detach_mount(process, mount_point) as root:
        for size in (4, 2, 0):
            wait_until_private_mount_is_closed(process)
            with open_descriptor(root / directories[0].name / "file", os.O_RDONLY) as reader:
                os.truncate(directories[0] / "file", size)
                assert get_kernel_size(reader) == size
                assert read_with_sendfile(reader) == b"saved"[:size]
    assert process.wait(COMMAND_TIMEOUT_S) == 0


@requires_root
@pytest.mark.parametrize("denied_call", ["fsopen", "open_tree"])
def test_detached_mount_of_a_user_refuses_opens(shared_cluster, directories, mount_point, denied_call, capfd):
    (directories[0] / "file").write_bytes(b"saved")
    process = mount_without_system_call(shared_cluster, mount_point, denied_call)
    with detach_mount(process, mount_point) as root:
        for name, flags in (("file", os.O_RDONLY), ("file", os.O_WRONLY | os.O_TRUNC), ("new", os.O_CREAT)):
            with expect_error(errno.EACCES):
                os.open(root / directories[0].name / name, flags)
    assert os.listdir(directories[0]) == ["file"] and (directories[0] / "file").read_bytes() == b"saved"
    assert f"the mount was detached from {mount_point}" in capfd.readouterr().err


@requires_root
def test_open_file_of_an_unreachable_mount_gets_no_padded_page(shared_cluster, directories, mount_point):
    mount_without_system_call(shared_cluster, mount_point, "open_tree")
    path = directories[0] / "file"
    path.write_bytes(b"old")
    with open_descriptor(mount_point / directories[0].name / "file", os.O_RDONLY) as reader:
        run_program("fusermount3", "-uz", mount_point)
        with open_descriptor(path, os.O_WRONLY | os.O_SYNC) as writer:
            os.write(writer, b"saved")
        assert get_kernel_size(reader) == 5
        os.truncate(path, 4)
        with mmap.mmap(reader, 4, mmap.MAP_PRIVATE) as mapping, expect_error(errno.EFAULT):
            with open_descriptor(directories[0] / "copy", os.O_WRONLY | os.O_CREAT) as output:
                os.write(output, mapping)
        assert os.pread(reader, 10, 0) == b"save"


STAT_LOOP = """
import os, sys
os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
descriptor = os.open(sys.argv[1], os.O_WRONLY)
print()
while sys.argv[2] == "spin":
    pass
os.nice(10)
while True:
    os.fstat(descriptor)
"""


@pytest.mark.slow
def test_seek_to_the_end_under_a_lock_finds_the_saved_size(directories):
    with open_on_each_mount(directories, os.O_WRONLY) as writers, contextlib.ExitStack() as stack:
        for mode in ["stat"] * 16 + ["spin"] * 2:
            stack.enter_context(start_python(STAT_LOOP, directories[0] / "file", mode)).stdout.readline()
        for size, writer in enumerate(writers * 1000):
            fcntl.flock(writer, fcntl.LOCK_EX)
            assert os.lseek(writer, 0, os.SEEK_END) == size
            os.write(writer, b"x")
            fcntl.flock(writer, fcntl.LOCK_UN)


@requires_root
def test_rwf_append_after_a_truncation_during_a_refresh(shared_cluster, directories, mount_point):
    """strace delays the lseek with which the mount reads the kernel's size after the extension."""
    command = [*STRACE, "-D", "-f", "-qq", "-o", os.devnull, "-e", "inject=lseek:delay_exit=2s",
               *make_command("mount", mount_point)]
    subprocess.run(command, env=shared_cluster.environment, check=True, timeout=COMMAND_TIMEOUT_S)
    with (open_descriptor(directories[0] / "file", os.O_WRONLY | os.O_CREAT | os.O_SYNC) as writer,
          open_descriptor(mount_point / directories[0].name / "file", os.O_WRONLY) as appender):
        os.ftruncate(writer, 100)
        os.ftruncate(writer, 1)
        time.sleep(2)
        write_with_io_uring(appender, b" record", 0, os.RWF_APPEND)
        os.write(writer, b"saved")
    assert (directories[0] / "file").read_bytes() == b"saved record"


def test_appends_beside_a_truncating_open_overwrite_nothing(directories):
    def append_records(path, name, is_stopped):
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as writer:
            for index in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count()):
                os.write(writer, b"%s %d\n" % (name, index))

    def poll_size(path, is_stopped):
        while not is_stopped.is_set():
            path.stat()

    names = [b"a", b"bb", b"ccc"]
    for round_index in range(30):
        path, is_stopped = directories[0] / str(round_index), threading.Event()
        path.touch()
        with ThreadPoolExecutor(4) as pool, contextlib.ExitStack() as stack:
            stack.callback(is_stopped.set)
            tasks = [pool.submit(append_records, path, name, is_stopped) for name in names]
            tasks.append(pool.submit(poll_size, path, is_stopped))
            time.sleep(0.03)
            path.write_bytes(b"")
            time.sleep(0.02)
        for task in tasks:
            task.result()
        records = (directories[1] / path.name).read_bytes().splitlines()
        assert all(re.fullmatch(rb"(a|bb|ccc) \d+", record) for record in records)
        for name in names:
            indexes = [int(record.split()[1]) for record in records if record.startswith(name)]
            assert all(second == first + 1 for first, second in itertools.pairwise(indexes))


def test_change_of_times_does_not_lower_the_kernel_size(directories):
    """The spinning process delays the thread that applies the reply to futimens."""
    source = STAT_LOOP.partition("while")[0] + """
os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
for line in sys.stdin:
    os.utime(descriptor, (0, int(line)))
    print()
"""
    with (open_on_each_mount(directories, os.O_RDWR) as (reader, writer),
          start_python(source, directories[0] / "file") as process,
          start_python(STAT_LOOP, directories[0] / "file", "spin") as spinner):
        process.stdout.readline()
        spinner.stdout.readline()
        for size in range(1, 21):
            print(size, file=process.stdin, flush=True)
            wait_until(lambda: os.fstat(writer).st_mtime == size, "the time is set", interval_s=0)
            os.ftruncate(writer, size)
            process.stdout.readline()
            assert get_kernel_size(reader) == size


def test_write_only_descriptor_has_the_saved_size(directories):
    with open_on_each_mount(directories, os.O_WRONLY | os.O_SYNC) as writers:
        os.write(writers[1], b"saved")
        assert get_kernel_size(writers[0]) == 5


def test_kernel_size_includes_concurrent_appends(directories):
    with (open_on_each_mount(directories, os.O_RDWR | os.O_APPEND | os.O_SYNC) as writers,
          ThreadPoolExecutor(2) as pool):
        for round_count in range(1, 100):
            list(pool.map(os.write, writers, (b"a", b"b")))
            for writer in writers:
                os.lseek(writer, 0, os.SEEK_SET)
            assert list(map(get_kernel_size, writers)) == [2 * round_count] * 2


@pytest.mark.parametrize("writer_index", [0, 1], ids=["same_mount", "other_mount"])
def test_kernel_has_the_size_that_fstat_returned(directories, writer_index):
    source = ("import os, sys\nfile = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_SYNC)\n"
              "for _ in range(300): os.write(file, bytes(4096))")
    with (open_descriptor(directories[0] / "file", os.O_RDONLY | os.O_CREAT) as reader,
          open_descriptor(os.devnull, os.O_WRONLY) as output,
          start_python(source, directories[writer_index] / "file") as writer):
        while writer.poll() is None:
            size = os.fstat(reader).st_size
            assert get_kernel_size(reader) >= size
            assert size == 0 or os.sendfile(output, reader, size - 1, 1) == 1
        assert writer.returncode == 0


def test_stat_during_local_saves_follows_a_truncation(directories):
    source = ("import os, sys\nfile = os.open(sys.argv[1], os.O_WRONLY | os.O_SYNC)\nprint()\n"
              "while True: os.pwrite(file, b'x', 0)")
    with (open_on_each_mount(directories, os.O_WRONLY) as (observer, truncator),
          start_python(source, directories[0] / "file") as writer):
        writer.stdout.readline()
        for size in [100_000, 100] * 50:
            os.ftruncate(truncator, size)
            assert os.fstat(observer).st_size == size


@pytest.mark.parametrize(("are_files_new", "should_evict_names"), [
    (False, False), (True, False), pytest.param(True, True, marks=requires_root)])
def test_size_is_refreshed_while_the_root_directory_is_locked(start_cluster, are_files_new,
                                                              should_evict_names):
    cluster = start_cluster(storage_count=2)
    check_refresh_with_locked_root(cluster, cluster.mount(), are_files_new, should_evict_names)


def mount_without_private_mount(cluster, mount_point):
    command = [*STRACE, "-D", "-f", "-qq", "-o", os.devnull, "-e", "inject=open_tree:error=EPERM",
               *make_command("mount", mount_point)]
    subprocess.run(command, env=cluster.environment, check=True, timeout=COMMAND_TIMEOUT_S)


def evict_names(mount_point):
    """A remount frees unused names, as memory pressure does."""
    assert ctypes.CDLL(None).mount(None, bytes(mount_point), None, MS_REMOUNT, None) == 0


@requires_root
def test_size_is_refreshed_without_a_private_mount(start_cluster, mount_point):
    cluster = start_cluster(storage_count=2)
    mount_without_private_mount(cluster, mount_point)
    check_refresh_with_locked_root(cluster, mount_point, are_files_new=True, should_evict_names=True)


@pytest.mark.slow
@requires_root
def test_calls_return_after_an_eviction_under_the_root_lock(start_cluster, mount_point):
    cluster = start_cluster(storage_count=2)
    mount_without_private_mount(cluster, mount_point)
    with lock_root_directory(cluster, mount_point, are_files_new=True) as (reader, writer):
        evict_names(mount_point)
        os.ftruncate(writer, 10)
        assert get_kernel_size(reader) == 10
        if KERNEL_VERSION >= (6, 9) and is_io_uring_available():
            # Only the kernel's size distinguishes this call from the rollback of a failed write.
            with expect_error(errno.EIO):
                run_io_uring_request(struct.pack("=B3xiQ48x", IORING_OP_FTRUNCATE, reader, 5))
            assert os.fstat(writer).st_size == 10


def check_refresh_with_locked_root(cluster, mount_point, are_files_new, should_evict_names):
    with lock_root_directory(cluster, mount_point, are_files_new, should_evict_names) as (reader, writer):
        os.ftruncate(writer, 10)
        assert get_kernel_size(reader) == 10
        assert read_with_sendfile(reader) == bytes(10)


@contextlib.contextmanager
def lock_root_directory(cluster, mount_point, are_files_new, should_evict_names=False):
    """Yields the descriptors of one file on that mount and on another."""
    mounts = mount_point, cluster.mount()
    write_source = ("import os, sys; file = os.open(sys.argv[1], os.O_WRONLY | os.O_SYNC | os.O_CREAT)\n"
                    "print(); os.write(file, b'x')")
    rename_source = "import os, sys; os.rename(sys.argv[1], sys.argv[1] + '.old')"
    slow_path = mounts[0] / "slow"
    if not are_files_new:
        slow_path.touch()
        (mounts[0] / "file").touch()
    with contextlib.ExitStack() as stack:
        reader, writer = (os.open(mount / "file", os.O_RDWR | os.O_CREAT) for mount in mounts)
        stack.callback(os.close, reader)
        stack.callback(os.close, writer)
        os.close(os.dup(reader))  # It waits for the background work of the open.
        cluster.run_local("pause", "storage-0", "storage-1")
        try:
            slow_writer = stack.enter_context(start_python(write_source, slow_path))
            slow_writer.stdout.readline()
            if not are_files_new:  # The stat would cache the hidden directory.
                wait_until(lambda: slow_path.stat().st_size == 1, "the write is buffered")
            wait_for_blocked_request(slow_writer)
            if should_evict_names:
                evict_names(mount_point)
            renamer = stack.enter_context(start_python(rename_source, slow_path))
            channel_path = Path(f"/proc/{renamer.pid}/wchan")
            wait_until(lambda: re.search("lock_two|rename|rwsem", channel_path.read_text()),
                       "the rename waits for the file's lock")
            yield reader, writer
        finally:
            cluster.run_local("resume", "storage-0", "storage-1")
