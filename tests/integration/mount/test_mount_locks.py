"""flock and fcntl locks between two mounts."""

import contextlib
import errno
import fcntl
import os
import resource
import signal
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import COMMAND_TIMEOUT_S
from known_issues import check_outcome, mark_known_issue
from lock_support import LOCK_KINDS, SCRIPT_PREFIX, is_locked, try_lock
from mount_support import (Directories, expect_error, kill_mount, mount_in_foreground, open_descriptor,
                           pause_processes, start_python, wait_for_blocked_request)

FLOCK_FORMAT = "hhqqi4x"
OPEN_FLAGS = os.O_RDWR | os.O_CREAT

# Arguments: the path and the name of a function of the module fcntl.
LOCK_SCRIPT = """
import fcntl, signal, sys
def raise_timeout(*_): raise TimeoutError
signal.signal(signal.SIGALRM, raise_timeout)
file = open(sys.argv[1], "r+")
try:
    signal.setitimer(signal.ITIMER_REAL, float(sys.argv[3]))
    print("started")
    getattr(fcntl, sys.argv[2])(file, fcntl.LOCK_EX)
    print("locked")
except TimeoutError:
    print("interrupted")
sys.stdin.read()
"""


def test_flock_conflicts_until_the_last_close(directories: Directories) -> None:
    with open_descriptor(directories[1] / "file", OPEN_FLAGS) as second:
        with open_descriptor(directories[0] / "file", OPEN_FLAGS) as first:
            fcntl.flock(first, fcntl.LOCK_SH)
            fcntl.flock(second, fcntl.LOCK_SH | fcntl.LOCK_NB)
            fcntl.flock(second, fcntl.LOCK_UN)
            os.close(os.dup(first))
            with expect_error(errno.EAGAIN):
                fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.flock(second, fcntl.LOCK_EX)


def test_flock_is_free_on_the_same_mount_right_after_a_close(directories: Directories) -> None:
    for _ in range(100):
        with open_descriptor(directories[0] / "file", OPEN_FLAGS) as descriptor:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            assert os.write(descriptor, b"x") == 1


def test_byte_range_locks_conflict_only_where_they_overlap(directories: Directories) -> None:
    with (open_descriptor(directories[0] / "file", OPEN_FLAGS) as first,
          open_descriptor(directories[1] / "file", OPEN_FLAGS) as second):
        fcntl.lockf(first, fcntl.LOCK_EX, 10, 100)
        fcntl.lockf(second, fcntl.LOCK_EX | fcntl.LOCK_NB, 0, 110)
        with expect_error(errno.EAGAIN):
            fcntl.lockf(second, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 109)
        query = struct.pack(FLOCK_FORMAT, fcntl.F_RDLCK, os.SEEK_SET, 0, 0, 0)
        conflict = struct.unpack(FLOCK_FORMAT, fcntl.fcntl(second, fcntl.F_GETLK, query))
        assert conflict == (fcntl.F_WRLCK, os.SEEK_SET, 100, 10, os.getpid())
        # Closing any descriptor of the file releases the process's locks, and saves its writes first.
        os.pwrite(first, b"x", 109)
        os.close(os.open(directories[0] / "file", os.O_RDONLY))
        fcntl.lockf(second, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 109)
        assert os.pread(second, 1, 109) == b"x"


def test_open_file_description_lock_ends_with_its_descriptor(directories: Directories) -> None:
    lock = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
    with open_descriptor(directories[0] / "file", OPEN_FLAGS) as second:
        with open_descriptor(directories[0] / "file", OPEN_FLAGS) as first:
            fcntl.fcntl(first, fcntl.F_OFD_SETLK, lock)
            with expect_error(errno.EAGAIN):
                fcntl.fcntl(second, fcntl.F_OFD_SETLK, lock)
        fcntl.fcntl(second, fcntl.F_OFD_SETLK, lock)


@pytest.mark.parametrize("function_name", ["flock", "lockf"])
def test_lock_protects_a_counter_without_fsync(directories: Directories, function_name: str) -> None:
    set_lock = getattr(fcntl, function_name)

    def increment_repeatedly(directory: Path) -> None:
        with open_descriptor(directory / "counter", OPEN_FLAGS) as descriptor:
            for _ in range(50):
                set_lock(descriptor, fcntl.LOCK_EX)
                os.pwrite(descriptor, b"%d" % (int(os.pread(descriptor, 10, 0) or 0) + 1), 0)
                set_lock(descriptor, fcntl.LOCK_UN)

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(increment_repeatedly, directories))
    assert (directories[0] / "counter").read_text() == "100"


@pytest.mark.parametrize("function_name", ["flock", "lockf"])
def test_lock_wait_ends_by_a_signal_or_the_death_of_the_owner(directories: Directories,
                                                              function_name: str) -> None:
    (directories[0] / "file").touch()
    with start_python(LOCK_SCRIPT, directories[0] / "file", function_name, 0) as owner:
        assert [owner.stdout.readline() for _ in range(2)] == ["started\n", "locked\n"]
        with start_python(LOCK_SCRIPT, directories[1] / "file", function_name, 0.5) as interrupted:
            assert "interrupted\n" in iter(interrupted.stdout.readline, "")
        with start_python(LOCK_SCRIPT, directories[1] / "file", function_name, 0) as waiter:
            assert waiter.stdout.readline() == "started\n"
            owner.kill()
            assert owner.wait(COMMAND_TIMEOUT_S) == -signal.SIGKILL
            assert waiter.stdout.readline() == "locked\n"


QUEUED_LOCK_SCRIPT = SCRIPT_PREFIX + """
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_APPEND)
print("started")
take_lock(descriptor, sys.argv[2])
os.write(descriptor, sys.argv[3].encode())
"""


@pytest.mark.parametrize("kind", LOCK_KINDS)
def test_waiters_get_a_lock_in_arrival_order(directories: Directories, kind: str) -> None:
    with contextlib.ExitStack() as stack:
        waiters = []
        with open_descriptor(directories[0] / "file", OPEN_FLAGS) as holder:
            assert try_lock(holder, kind)
            for index in range(8):
                path = directories[index % 2] / "file"
                waiters.append(stack.enter_context(start_python(QUEUED_LOCK_SCRIPT, path, kind, index)))
                assert waiters[-1].stdout.readline() == "started\n"
                wait_for_blocked_request(waiters[-1])
                # Each refusal is a round trip to the shard, and a waiter needs two to join the queue.
                with open_descriptor(directories[1] / "file", OPEN_FLAGS) as descriptor:
                    assert not any(try_lock(descriptor, kind) for _ in range(5))
            killed_waiter = waiters.pop(2)
            killed_waiter.kill()
            killed_waiter.wait(COMMAND_TIMEOUT_S)
        assert [waiter.wait(COMMAND_TIMEOUT_S) for waiter in waiters] == [0] * 7
    assert (directories[0] / "file").read_text() == "0134567"


SHARED_LOCK_SCRIPT = """
import fcntl, sys
file = open(sys.argv[1], "w+")
fcntl.flock(file, fcntl.LOCK_SH)
fcntl.lockf(file, fcntl.LOCK_SH)
print("locked")
sys.stdin.read()
"""
LOCK_QUERY_SCRIPT = SCRIPT_PREFIX + f"""
import fcntl, struct
signal.signal(signal.SIGINT, lambda *_: os._exit(3))
descriptor = os.open(sys.argv[1], os.O_RDWR)
print("started")
if sys.argv[2] == "F_GETLK":
    fcntl.fcntl(descriptor, fcntl.F_GETLK, struct.pack({FLOCK_FORMAT!r}, fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0))
else:
    try_lock(descriptor, "posix")
"""


# LMDB skips its recovery if its request for an exclusive lock fails.
@pytest.mark.slow
def test_shared_lock_of_a_killed_mount_refuses_no_request(start_cluster, mount_point):
    cluster = start_cluster(storage_count=1)
    mount_process = mount_in_foreground(cluster, mount_point)
    path = cluster.mount() / "file"
    with start_python(SHARED_LOCK_SCRIPT, mount_point / "file") as holder:
        assert holder.stdout.readline() == "locked\n"
        assert all(is_locked(path, kind) for kind in LOCK_KINDS)
        kill_mount(mount_process)
    for command in ("F_GETLK", "F_SETLK"):
        with start_python(LOCK_QUERY_SCRIPT, path, command) as caller:
            assert caller.stdout.readline() == "started\n"
            wait_for_blocked_request(caller)
            caller.send_signal(signal.SIGINT)
            assert caller.wait(COMMAND_TIMEOUT_S) == 3
    with ThreadPoolExecutor() as pool:
        assert list(pool.map(is_locked, [path, path], ["flock", "posix"])) == [False, False]


def test_file_is_not_empty_after_a_write_under_an_exclusive_flock(directories):
    with open_descriptor(directories[0] / "file", OPEN_FLAGS) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, b"header")
        assert (directories[1] / "file").stat().st_size == 6


def test_refused_flock_does_not_succeed_after_a_resize(directories):
    source = SCRIPT_PREFIX + ("input(); file = open(sys.argv[1]); print('started');"
                              "print(try_lock(file, 'flock'))")
    with (open_descriptor(directories[0] / "file", OPEN_FLAGS) as holder,
          open_descriptor(directories[1] / "file", OPEN_FLAGS) as writer):
        for size in range(1, 6):
            with start_python(source, directories[1] / "file") as caller:
                fcntl.flock(holder, fcntl.LOCK_EX)
                print(file=caller.stdin, flush=True)
                assert caller.stdout.readline() == "started\n"
                wait_channel = Path(f"/proc/{caller.pid}/wchan")
                while caller.poll() is None:
                    if wait_channel.read_text().startswith(("request_wait", "fuse_")):
                        break
                # The caller's mount sends this request after the lock request.
                os.ftruncate(writer, size)
                fcntl.flock(holder, fcntl.LOCK_UN)
                assert caller.stdout.read() == "False\n"


def test_refused_flock_keeps_the_lock_of_another_thread(directories):
    with (open_descriptor(directories[0] / "file", OPEN_FLAGS) as holder,
          open_descriptor(directories[1] / "file", OPEN_FLAGS) as shared, ThreadPoolExecutor(1) as pool):
        for _ in range(5):
            fcntl.flock(holder, fcntl.LOCK_EX)
            attempt = pool.submit(try_lock, shared, "flock")
            time.sleep(0.02)  # The mount repeats a refused request after 50 ms.
            fcntl.flock(holder, fcntl.LOCK_UN)
            fcntl.flock(shared, fcntl.LOCK_EX)
            os.write(shared, b"x")
            attempt.result()
            assert not try_lock(holder, "flock")
            fcntl.flock(shared, fcntl.LOCK_UN)


def test_refused_flock_does_not_refuse_another_request(start_cluster, mount_point):
    cluster = start_cluster(storage_count=1)
    mount_process = mount_in_foreground(cluster, mount_point)
    with open_descriptor(cluster.mount() / "file", OPEN_FLAGS) as holder, ThreadPoolExecutor(1) as pool:
        meta_pid = cluster.list_nodes()["meta-0"]["pid"]
        for size in range(1, 4):
            with open_descriptor(mount_point / "file", OPEN_FLAGS) as caller:
                fcntl.flock(holder, fcntl.LOCK_EX)
                attempt = pool.submit(try_lock, caller, "flock")
                time.sleep(0.02)  # The mount repeats a refused request after 50 ms.
                os.ftruncate(holder, size)
                fcntl.flock(holder, fcntl.LOCK_UN)
                # The shard executes the repeated request while the mount of `caller` is paused.
                with contextlib.ExitStack() as mount_pause:
                    with pause_processes(meta_pid):
                        time.sleep(0.1)
                        mount_pause.enter_context(pause_processes(mount_process.pid))
                    is_refused = not try_lock(holder, "flock")
                fcntl.flock(holder, fcntl.LOCK_UN)
                # Only a successful `attempt` can justify the refusal.
                assert attempt.result() or not is_refused


@mark_known_issue("HDF5 uses the size from before its flock")
def test_size_from_before_a_flock_is_current(directories):
    with (open_descriptor(directories[0] / "file", OPEN_FLAGS) as holder,
          open_descriptor(directories[1] / "file", OPEN_FLAGS) as caller):
        size = os.fstat(caller).st_size
        fcntl.flock(holder, fcntl.LOCK_EX)
        os.write(holder, b"header")
        fcntl.flock(holder, fcntl.LOCK_UN)
        check_outcome(try_lock(caller, "flock") and os.fstat(caller).st_size != size, False)


@pytest.mark.slow
def test_file_takes_thousands_of_shared_locks(directories: Directories) -> None:
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with open_descriptor(directories[1] / "file", OPEN_FLAGS) as writer:
        with contextlib.ExitStack() as stack:
            for _ in range(4097):
                fcntl.flock(stack.enter_context(open(directories[0] / "file", "rb")), fcntl.LOCK_SH)
            with expect_error(errno.EWOULDBLOCK):
                fcntl.flock(writer, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.flock(writer, fcntl.LOCK_EX)
