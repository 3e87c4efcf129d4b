"""An exclusive lock has one holder, and ends with it."""

import contextlib
import fcntl
import mmap
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import COMMAND_TIMEOUT_S, Cluster, wait_until
from lock_support import LOCK_KINDS, SCRIPT_PREFIX, is_locked, take_lock, try_lock
from mount_support import (KERNEL_VERSION, PYTHON, Directories, open_descriptor, pause_processes,
                           requires_root, run_program, start_python, wait_for_blocked_request)

StartCluster = Callable[..., Cluster]
OPEN_FLAGS = os.O_RDWR | os.O_CREAT
SHARD_TIMEOUT_S = 60

# Arguments: the path and the kind of lock.
LOCK_SCRIPT = SCRIPT_PREFIX + """
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
signal.signal(signal.SIGUSR1, signal.default_int_handler)
print("opened")
input()
try:
    take_lock(descriptor, sys.argv[2])
    print("locked")
except KeyboardInterrupt:
    print("interrupted")
input()
"""
# Arguments: the directory, the kind of lock, and "copy" or "store". The mapping has no descriptor.
COPY_OR_STORE_SCRIPT = SCRIPT_PREFIX + """
import ctypes, mmap
take_lock(os.open(sys.argv[1] + "/lock", os.O_RDWR | os.O_CREAT), sys.argv[2])
descriptor = os.open(sys.argv[1] + "/data", os.O_RDWR)
source = os.open(sys.argv[1] + "/source", os.O_RDONLY)
if sys.argv[3] == "store":
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    address = libc.mmap(None, ctypes.c_size_t(3), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED,
                        descriptor, ctypes.c_long(0))
    assert ctypes.string_at(address, 3) == b"old"
    os.close(descriptor)
print("locked")
input()
if sys.argv[3] == "store":
    ctypes.memmove(address, b"new", 3)
else:
    assert os.copy_file_range(source, descriptor, 3, 0, 0) == 3
print("written")
os._exit(0)
"""


def continue_script(process: subprocess.Popen[str]) -> None:
    print(file=process.stdin, flush=True)


@contextlib.contextmanager
def delay_releases(mount_point: Path, control_directory: Path) -> Iterator[None]:
    """Keeps the mount's RELEASE requests in the kernel's background queue, as a burst of write-back does."""
    run_program("mount", "-t", "fusectl", "none", control_directory)
    try:
        limit_path = control_directory / str(os.minor(mount_point.stat().st_dev)) / "max_background"
        initial_limit = limit_path.read_text()
        limit_path.write_text("0")
        try:
            yield
        finally:
            limit_path.write_text(initial_limit)
            os.listdir(mount_point)  # Its release restarts the queue.
    finally:
        run_program("umount", control_directory)


@requires_root
@pytest.mark.skipif(KERNEL_VERSION < (6, 7), reason="Linux reuses a file's address at once from 6.7 on")
@pytest.mark.parametrize("kind", ["flock", "ofd"])
def test_late_release_keeps_the_lock_of_the_next_open(start_cluster: StartCluster, tmp_path: Path,
                                                      kind: str) -> None:
    cluster = start_cluster(storage_count=1)
    first, second = cluster.mount(), cluster.mount()
    with contextlib.ExitStack() as descriptors:
        locked_names = []
        with delay_releases(first, tmp_path):
            for name in map(str, range(300)):
                if int(name) >= 30 and locked_names:
                    break
                with open_descriptor(first / name, OPEN_FLAGS) as descriptor:
                    take_lock(descriptor, kind)
                # It succeeds only if the kernel has reused the owner id.
                if try_lock(descriptors.enter_context(open_descriptor(first / name, OPEN_FLAGS)), kind):
                    locked_names.append(name)
            with open_descriptor(first / "last", OPEN_FLAGS) as descriptor:
                take_lock(descriptor, kind)
        with open_descriptor(second / "last", OPEN_FLAGS) as descriptor:
            take_lock(descriptor, kind)
        assert locked_names, "the kernel never reused the address of an open file description"
        assert [name for name in locked_names if not is_locked(second / name, kind)] == []
    wait_until(lambda: not any(is_locked(second / name, kind) for name in locked_names), "all are unlocked")


@pytest.mark.parametrize("kind", LOCK_KINDS)
def test_interrupted_lock_request_takes_no_lock(start_cluster: StartCluster, kind: str) -> None:
    cluster = start_cluster(storage_count=1)
    first, second = cluster.mount(), cluster.mount()
    with start_python(LOCK_SCRIPT, first / "file", kind) as process:
        assert process.stdout.readline() == "opened\n"
        cluster.run_local("pause", "meta-0")
        continue_script(process)
        wait_for_blocked_request(process)
        time.sleep(0.2)  # The mount sends the request to the paused node.
        process.send_signal(signal.SIGUSR1)
        assert process.stdout.readline() == "interrupted\n"
        cluster.run_local("resume", "meta-0")
        (first / "file").chmod(0o600)  # The shard runs it after the lock request.
        wait_until(lambda: not is_locked(second / "file", kind), "the file is unlocked", timeout_s=30)


def test_killed_lock_request_takes_no_lock(start_cluster: StartCluster) -> None:
    cluster = start_cluster(storage_count=1)
    first, second = cluster.mount(), cluster.mount()
    with open_descriptor(first / "file", OPEN_FLAGS) as descriptor:
        source = SCRIPT_PREFIX + f"print('started'); input(); try_lock({descriptor}, 'flock')"
        with subprocess.Popen([PYTHON, "-u", "-c", source], pass_fds=[descriptor], text=True,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            assert process.stdout.readline() == "started\n"
            with pause_processes(cluster.list_nodes()["meta-0"]["pid"]):
                continue_script(process)
                wait_for_blocked_request(process)
                time.sleep(0.2)  # The mount sends the request to the paused node.
                process.kill()
                assert process.wait(COMMAND_TIMEOUT_S) == -signal.SIGKILL
        (first / "file").chmod(0o600)  # The shard runs it after the lock request.
        wait_until(lambda: not is_locked(second / "file", "flock"), "the file is unlocked", timeout_s=30)


# Arguments: the paths of the lock file and of the data file.
WRITER_SCRIPT = SCRIPT_PREFIX + """
descriptors = {path: os.open(path, os.O_RDWR | os.O_CREAT) for path in dict.fromkeys(sys.argv[1:])}
take_lock(descriptors[sys.argv[1]], "posix")
print("locked")
input()
os.pwrite(descriptors[sys.argv[2]], b"dead", 0)
print("written")
input()
"""


def test_killed_write_has_no_later_effect(start_cluster: StartCluster) -> None:
    cluster = start_cluster(storage_count=1)
    directory = cluster.mount("--write-buffer", "1M")
    cluster.write_file("/record", b"live")
    with (start_python(WRITER_SCRIPT, directory / "record", directory / "record") as writer,
          open_descriptor(directory / "large", OPEN_FLAGS) as large_descriptor):
        assert writer.stdout.readline() == "locked\n"
        with pause_processes(cluster.list_nodes()["storage-0"]["pid"]):
            os.write(large_descriptor, bytes(600_000))
            os.write(large_descriptor, bytes(600_000))
            continue_script(writer)
            wait_for_blocked_request(writer)
            time.sleep(0.2)  # The kernel would drop a request that the mount has not read.
            writer.kill()
            writer.wait(COMMAND_TIMEOUT_S)
    with open_descriptor(directory / "record", os.O_RDWR) as descriptor:
        os.fsync(descriptor)
    assert cluster.read_file("/record") == b"live"


def test_exit_saves_a_data_file_before_it_releases_the_lock_file(start_cluster: StartCluster) -> None:
    cluster = start_cluster(storage_count=1)
    first, second = cluster.mount(), cluster.mount()
    with start_python(WRITER_SCRIPT, first / "lock", first / "data") as writer:
        assert writer.stdout.readline() == "locked\n"
        with pause_processes(cluster.list_nodes()["storage-0"]["pid"]):
            continue_script(writer)
            assert writer.stdout.readline() == "written\n"
            writer.kill()
            time.sleep(1)
            assert is_locked(second / "lock", "posix")
        with open_descriptor(second / "lock", OPEN_FLAGS) as descriptor:
            take_lock(descriptor, "posix")
            assert (second / "data").read_bytes() == b"dead"


@pytest.mark.parametrize(("kind", "method"), [("posix", "copy"), ("posix", "store"), ("flock", "store")])
def test_exit_saves_copies_and_stores_before_it_unlocks(start_cluster: StartCluster, kind: str,
                                                        method: str) -> None:
    cluster = start_cluster(storage_count=1)
    first, second = cluster.mount(), cluster.mount()
    (first / "data").write_bytes(b"old")
    with (open_descriptor(first / "source", OPEN_FLAGS) as source,
          start_python(COPY_OR_STORE_SCRIPT, first, kind, method) as writer):
        assert writer.stdout.readline() == "locked\n"
        with pause_processes(cluster.list_nodes()["storage-0"]["pid"]):
            os.write(source, b"new")  # The copy reads it from the write buffer.
            continue_script(writer)
            assert writer.stdout.readline() == "written\n"
            time.sleep(1)
            assert is_locked(second / "lock", kind)
        with open_descriptor(second / "lock", OPEN_FLAGS) as descriptor:
            take_lock(descriptor, kind)
            assert (second / "data").read_bytes() == b"new"


@pytest.mark.slow
def test_lock_ends_with_a_process_that_exits_during_an_outage(start_cluster: StartCluster) -> None:
    cluster = start_cluster(storage_count=1)
    first, second = cluster.mount(), cluster.mount()
    with contextlib.ExitStack() as stack:
        owners = [stack.enter_context(start_python(LOCK_SCRIPT, first / kind, kind)) for kind in LOCK_KINDS]
        for owner in owners:
            continue_script(owner)
            assert [owner.stdout.readline() for _ in range(2)] == ["opened\n", "locked\n"]
        cluster.run_local("kill", "meta-0")
        for owner in owners:
            owner.kill()
        time.sleep(SHARD_TIMEOUT_S + 5)
        cluster.run_local("start", "meta-0")
    wait_until(lambda: not any(is_locked(second / kind, kind) for kind in LOCK_KINDS), "all are unlocked",
               timeout_s=45)


@pytest.mark.parametrize("kind", LOCK_KINDS)
def test_lock_is_free_on_another_mount_when_close_returns(directories: Directories, kind: str) -> None:
    for _ in range(100):
        with open_descriptor(directories[1] / "file", OPEN_FLAGS) as second:
            with open_descriptor(directories[0] / "file", OPEN_FLAGS) as first:
                take_lock(first, kind)
            assert try_lock(second, kind)


def rename_repeatedly(path: Path) -> None:
    for _ in range(30):
        path.touch()
        path.rename(path.with_suffix(".final"))


def test_parallel_renames_keep_the_flock_of_a_directory(start_cluster: StartCluster) -> None:
    directory = start_cluster(storage_count=1).mount("-o", "parallel_renames") / "project/run"
    directory.mkdir(parents=True)
    with ThreadPoolExecutor(4) as pool:
        renames = [pool.submit(rename_repeatedly, directory / str(index)) for index in range(4)]
        while not all(rename.done() for rename in renames):
            with open_descriptor(directory, os.O_RDONLY) as first:
                take_lock(first, "flock")
                with open_descriptor(directory, os.O_RDONLY) as second:
                    assert not try_lock(second, "flock")
        assert [rename.exception() for rename in renames] == [None] * 4


@pytest.mark.parametrize("kind", LOCK_KINDS)
def test_close_of_a_lock_file_saves_the_writes_to_another_file(directories: Directories, kind: str) -> None:
    with (open_descriptor(directories[0] / "data", os.O_WRONLY | os.O_CREAT) as writer,
          open_descriptor(directories[1] / "lock", os.O_WRONLY | os.O_CREAT) as successor):
        with open_descriptor(directories[0] / "lock", os.O_WRONLY) as holder:
            take_lock(holder, kind)
            os.write(writer, b"new")
        take_lock(successor, kind)
        assert (directories[1] / "data").read_bytes() == b"new"


@pytest.mark.parametrize("operation", [fcntl.LOCK_UN, fcntl.LOCK_SH], ids=["unlock", "downgrade"])
def test_unlock_saves_mapped_stores(directories: Directories, operation: int) -> None:
    (directories[0] / "data").write_bytes(b"old")
    with (open_descriptor(directories[0] / "data", os.O_RDWR) as descriptor,
          mmap.mmap(descriptor, 3) as mapping):
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        mapping[:] = b"new"
        fcntl.lockf(descriptor, operation)
        assert (directories[1] / "data").read_bytes() == b"new"


@pytest.mark.parametrize("set_lock", [fcntl.flock, fcntl.lockf])
def test_unlock_saves_the_writes_to_another_file(directories: Directories, set_lock) -> None:
    with (open_descriptor(directories[0] / "data", os.O_WRONLY | os.O_CREAT) as writer,
          open_descriptor(directories[0] / "lock", os.O_RDWR | os.O_CREAT) as holder):
        set_lock(holder, fcntl.LOCK_SH)
        os.write(writer, b"new")
        set_lock(holder, fcntl.LOCK_UN)
        assert (directories[1] / "data").read_bytes() == b"new"


@pytest.mark.parametrize("set_lock", [fcntl.flock, fcntl.lockf])
@pytest.mark.parametrize(("method", "operation"), [
    ("copy", fcntl.LOCK_UN), ("copy", fcntl.LOCK_SH), ("write", fcntl.LOCK_SH)])
def test_end_of_an_exclusive_lock_saves_another_file(directories, set_lock, method, operation):
    contents = b"n" * mmap.PAGESIZE  # The kernel sends a copy of a partial page as a write.
    (directories[0] / "source").write_bytes(contents)
    with (open_descriptor(directories[0] / "source", os.O_RDONLY) as source,
          open_descriptor(directories[0] / "data", os.O_WRONLY | os.O_CREAT) as writer,
          open_descriptor(directories[0] / "lock", os.O_RDWR | os.O_CREAT) as holder):
        set_lock(holder, fcntl.LOCK_EX)
        if method == "copy":
            os.copy_file_range(source, writer, len(contents))
        else:
            os.write(writer, contents)
        set_lock(holder, operation)
        assert (directories[1] / "data").read_bytes() == contents


@pytest.mark.parametrize("kind", ["flock", "posix"])
def test_unlock_saves_a_write_through_a_shared_description(directories, kind):
    source = SCRIPT_PREFIX + """
import fcntl
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
take_lock(descriptor, sys.argv[2])
print(os.pwrite(int(sys.argv[3]), b"new", 0))
input()
(fcntl.flock if sys.argv[2] == "flock" else fcntl.lockf)(descriptor, fcntl.LOCK_UN)
print(open(sys.argv[4]).read(3))
"""
    with (open_descriptor(directories[0] / "data", OPEN_FLAGS) as writer,
          subprocess.Popen([PYTHON, "-u", "-c", source, directories[0] / "lock", kind, str(writer),
                            directories[1] / "data"], pass_fds=[writer], text=True,
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder):
        assert holder.stdout.readline() == "3\n"
        os.pwrite(writer, b"x", 3)
        assert holder.communicate("\n")[0] == "new\n"


# On one CPU, each child gets the address of the previous child's descriptor table as its lock owner id.
REPLACEMENT_SCRIPT = SCRIPT_PREFIX + """
os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
print("opened")
input()
if os.fork() == 0:
    take_lock(descriptor, "posix")
    os.write(descriptor, b"dead")
    os.kill(os.getpid(), signal.SIGKILL)
os.wait()
if os.fork() == 0:
    print("forked")
    take_lock(descriptor, "posix")
    os.fsync(descriptor)
    os.fchmod(descriptor, 0o600)  # The shard runs it after the unlock that waited for the same save.
    print("locked")
    input()
else:
    os.wait()
"""


def test_killed_holder_does_not_unlock_its_replacement(start_cluster):
    cluster = start_cluster(storage_count=1)
    first, second = cluster.mount(), cluster.mount()
    for name in map(str, range(3)):
        with start_python(REPLACEMENT_SCRIPT, first / name) as process:
            assert process.stdout.readline() == "opened\n"
            with pause_processes(cluster.list_nodes()["storage-0"]["pid"]):
                continue_script(process)
                assert process.stdout.readline() == "forked\n"
                time.sleep(0.3)  # The mount receives the lock request.
            assert process.stdout.readline() == "locked\n"
            assert is_locked(second / name, "posix")
            process.communicate("\n")


@pytest.mark.parametrize("kind", LOCK_KINDS)
def test_close_saves_the_writes_of_the_holders_child(directories, kind):
    source = "import sys; file = open(sys.argv[1], 'wb', 0); print(file.write(b'new')); input()"
    with contextlib.ExitStack() as stack:
        holder = stack.enter_context(open(directories[0] / "lock", "w"))
        take_lock(holder.fileno(), kind)
        assert stack.enter_context(start_python(source, directories[0] / "data")).stdout.readline() == "3\n"
        holder.close()
        take_lock(stack.enter_context(open_descriptor(directories[1] / "lock", os.O_RDWR)), kind)
        assert (directories[1] / "data").read_bytes() == b"new"


@pytest.mark.parametrize("kind", ["flock", "posix"])
def test_killed_close_saves_before_it_unlocks(start_cluster, kind):
    cluster = start_cluster(storage_count=1)
    first, second = cluster.mount(), cluster.mount()
    source = WRITER_SCRIPT.replace("posix", kind) + "os.close(descriptors[sys.argv[1]])"
    with start_python(source, first / "lock", first / "data") as writer:
        assert writer.stdout.readline() == "locked\n"
        with pause_processes(cluster.list_nodes()["storage-0"]["pid"]):
            continue_script(writer)
            assert writer.stdout.readline() == "written\n"
            continue_script(writer)
            wait_for_blocked_request(writer)
            time.sleep(0.2)  # The mount starts the save.
            writer.kill()
            writer.wait(COMMAND_TIMEOUT_S)
            assert is_locked(second / "lock", kind)
        with open_descriptor(second / "lock", OPEN_FLAGS) as descriptor:
            take_lock(descriptor, kind)
            assert (second / "data").read_bytes() == b"dead"
