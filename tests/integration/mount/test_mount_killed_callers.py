"""A process is killed while the mount's handler of its call waits for the cluster."""

import contextlib
import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import COMMAND_TIMEOUT_S, wait_until
from kernel_reads import RING_SIZE, is_io_uring_available
from known_issues import check_outcome, mark_known_issue
from lock_support import SCRIPT_PREFIX, take_lock
from mount_support import (FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, allocate_range, mount_in_foreground,
                           open_descriptor, pause_processes, requires_root, start_python,
                           wait_for_blocked_request)

PAGE_SIZE = mmap.PAGESIZE
IORING_OP_WRITE = 23
# Arguments: the path, the statements before the stall, and those during it.
CALLER_SCRIPT = SCRIPT_PREFIX + """
import ctypes, mmap, struct
descriptor = os.open(sys.argv[1], os.O_RDWR)
exec(sys.argv[2])
print("ready")
input()
print("calling")
exec(sys.argv[3])
"""
MAP = "mapping = mmap.mmap(descriptor, 0)"


def pause_nodes(cluster, role):
    return pause_processes(*(node["pid"] for node in cluster.list_nodes().values() if node["role"] == role))


@contextlib.contextmanager
def kill_during_call(cluster, role, path, first_source, call_source):
    """The nodes with `role` stay paused until the block ends."""
    with start_python(CALLER_SCRIPT, path, first_source, call_source) as caller:
        assert caller.stdout.readline() == "ready\n"
        with pause_nodes(cluster, role):
            print(file=caller.stdin, flush=True)
            assert caller.stdout.readline() == "calling\n"
            time.sleep(0.5)  # The kernel would drop a request that the mount has not read.
            assert caller.poll() is None
            caller.kill()
            caller.wait(COMMAND_TIMEOUT_S)
            yield


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(storage_count=1, has_trash=True)
    cluster.write_file("/file", b"x" * 2 * PAGE_SIZE)
    return cluster


@pytest.mark.parametrize("role, first_source, call_source", [
    pytest.param("storage", MAP, "mapping[0]", id="page-fault"),
    pytest.param("meta", MAP, "mapping[0]", id="page-fault-without-metadata"),
    pytest.param("meta", "os.fchown(descriptor, 1, 1); os.fchmod(descriptor, 0o4755); os.setuid(1)",
                 f"os.pwrite(descriptor, b'y', {2 * PAGE_SIZE})", id="set-id-write", marks=requires_root),
    pytest.param("meta", "", "os.posix_fallocate(descriptor, 0, 100_000)", id="fallocate")])
def test_mount_survives_the_release_of_the_file(cluster, mount_point, role, first_source, call_source):
    mount_process = mount_in_foreground(cluster, mount_point, "-o", "noleases")
    with kill_during_call(cluster, role, mount_point / "file", first_source, call_source):
        time.sleep(3.5 if role == "meta" else 0.5)  # The content lease expires, and the release arrives.
    (mount_point / "other").write_bytes(b"other")
    assert (mount_point / "file").read_bytes().startswith(b"x" * 2 * PAGE_SIZE)
    time.sleep(0.5)  # The abandoned handler gets its reply.
    assert mount_process.poll() is None


def test_killed_page_fault_does_not_undo_a_later_store(cluster):
    path, other_path = cluster.mount() / "file", cluster.mount() / "file"
    with (open_descriptor(path, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping,
          open_descriptor(other_path, os.O_RDWR) as other_descriptor):
        with kill_during_call(cluster, "storage", path, MAP, "mapping[0]"):
            # A hole needs no storage server.
            allocate_range(other_descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 2 * PAGE_SIZE)
            assert mapping[0] == 0
        time.sleep(0.5)  # The earlier bytes would arrive.
        mapping[0] = ord("x")
        mapping.flush()
    assert cluster.read_file("/file")[:2] == b"x\0"


def test_killed_truncation_leaves_no_old_pages(cluster):
    path = cluster.mount() / "file"
    with open_descriptor(path, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        with kill_during_call(cluster, "meta", path, f"{MAP}; mapping[:]", "os.ftruncate(descriptor, 0)"):
            pass
        os.ftruncate(descriptor, 2 * PAGE_SIZE)
        assert mapping[:] == os.pread(descriptor, 2 * PAGE_SIZE, 0)


def test_truncation_with_a_dirty_page_follows_a_killed_truncation(cluster):
    path = cluster.mount() / "file"
    source = f"mapping[0] = 0; os.ftruncate(descriptor, {PAGE_SIZE + 7}); mapping.flush(0, {PAGE_SIZE})"
    with start_python(CALLER_SCRIPT, path, f"{MAP}; mapping[:]", source) as truncator:
        assert truncator.stdout.readline() == "ready\n"
        # This drops the pages beyond this size, and the store needs the first one.
        with kill_during_call(cluster, "meta", path, "", f"os.ftruncate(descriptor, {PAGE_SIZE + 1000})"):
            print(file=truncator.stdin, flush=True)
            assert truncator.stdout.readline() == "calling\n"
            wait_for_blocked_request(truncator)
        assert truncator.wait(COMMAND_TIMEOUT_S) == 0
    assert cluster.read_file("/file")[:2] == b"\0x"
    assert path.stat().st_size == PAGE_SIZE + 7


def test_extending_fallocate_follows_a_killed_change(cluster):
    path = cluster.mount() / "file"
    source = f"os.posix_fallocate(descriptor, 0, {3 * PAGE_SIZE})"
    with start_python(CALLER_SCRIPT, path, "", source) as allocator:
        assert allocator.stdout.readline() == "ready\n"
        with kill_during_call(cluster, "meta", path, "", "os.ftruncate(descriptor, 1000)"):
            print(file=allocator.stdin, flush=True)
            assert allocator.stdout.readline() == "calling\n"
            wait_for_blocked_request(allocator)
        assert allocator.wait(COMMAND_TIMEOUT_S) == 0
    assert path.stat().st_size == 3 * PAGE_SIZE


STORE = f"mapping[{PAGE_SIZE}:{PAGE_SIZE + 20}] = b'y' * 20"
STORED_CONTENTS = b"x" * PAGE_SIZE + b"y" * 20 + b"x" * (PAGE_SIZE - 20)


def check_truncation(contents, size):
    """The killed truncation to `size` must have had its whole effect, or none."""
    assert contents in (b"z" + STORED_CONTENTS[1:], b"z" + STORED_CONTENTS[1:size])


@pytest.mark.parametrize("size", [0, PAGE_SIZE + 7])
def test_killed_truncation_removes_earlier_stores(cluster, size):
    path = cluster.mount() / "file"
    with open_descriptor(path, os.O_RDWR) as descriptor:
        # The exit writes the page back before the commit.
        with kill_during_call(cluster, "meta", path, f"{MAP}; mapping[:]",
                              f"{STORE}; os.ftruncate(descriptor, {size})"):
            pass
        os.pwrite(descriptor, b"z", 0)  # It waits for the truncation.
        os.fsync(descriptor)
    check_truncation(cluster.read_file("/file"), size)


def test_killed_truncation_removes_stores_of_another_process(cluster):
    """The caller closes no file, so only the mount starts the write-back."""
    path, size = cluster.mount() / "file", PAGE_SIZE + 7
    source = f"os.truncate(sys.argv[1], {size})"
    with (open_descriptor(path, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping,
          start_python(CALLER_SCRIPT, path, "os.close(descriptor)", source) as caller):
        assert caller.stdout.readline() == "ready\n"
        assert mapping[PAGE_SIZE] == ord("x")
        with pause_nodes(cluster, "storage"):
            os.pwrite(descriptor, b"z", 0)  # The truncation waits for its save.
            mapping[PAGE_SIZE:PAGE_SIZE + 20] = b"y" * 20
            print(file=caller.stdin, flush=True)
            assert caller.stdout.readline() == "calling\n"
            time.sleep(0.5)  # The kernel would drop a request that the mount has not read.
            caller.kill()
            caller.wait(COMMAND_TIMEOUT_S)
        os.pwrite(descriptor, b"z", 0)  # It waits for the truncation.
        os.fsync(descriptor)
    check_truncation(cluster.read_file("/file"), size)


@pytest.mark.parametrize("kill_time, dirty_offset", [
    ("before-store", None), ("during-msync", PAGE_SIZE), ("never", None), ("never", 1),
    pytest.param("never", PAGE_SIZE, marks=mark_known_issue(
        "a dirty page stops the drop of the later pages of a running truncation", is_deterministic=False))])
def test_store_follows_a_truncation_and_another_clients_extension(cluster, mount_point, kill_time,
                                                                  dirty_offset):
    """A paused reader delays the end of the truncation's handler, but not its commit."""
    cluster.write_file("/file", b"x" * 3 * PAGE_SIZE)
    first_source = f"input(); {MAP}; mapping[:]"
    if dirty_offset is not None:
        first_source += f"; mapping[{dirty_offset}] = 0"
    store_source = f"mapping[{2 * PAGE_SIZE}] = ord('y'); mapping.flush()"
    reader_process = mount_in_foreground(cluster, mount_point)
    path = cluster.mount() / "file"
    other_path, observer_path = (cluster.mount("-o", "noleases") / "file" for _ in range(2))
    source = "os.truncate(sys.argv[1], 1)"
    with (start_python(CALLER_SCRIPT, path, first_source, store_source) as mapper,
          open_descriptor(other_path, os.O_RDWR) as other_descriptor,
          open_descriptor(mount_point / "file", os.O_RDONLY) as reader_descriptor,
          start_python(CALLER_SCRIPT, path, "os.close(descriptor)", source) as caller,
          ThreadPoolExecutor(1) as executor):
        assert caller.stdout.readline() == "ready\n"
        print(file=mapper.stdin, flush=True)  # The caller's close would write a dirty page back.
        assert mapper.stdout.readline() == "ready\n"
        assert os.pread(reader_descriptor, 1, 0) == b"x"
        with pause_processes(reader_process.pid):
            print(file=caller.stdin, flush=True)
            wait_until(lambda: observer_path.stat().st_size == 1, "the truncation is committed")
            if kill_time == "before-store":
                caller.kill()
                caller.wait(COMMAND_TIMEOUT_S)
            extension = executor.submit(os.ftruncate, other_descriptor, 3 * PAGE_SIZE)
            wait_until(lambda: observer_path.stat().st_size == 3 * PAGE_SIZE, "the extension is committed")
            print(file=mapper.stdin, flush=True)
            assert mapper.stdout.readline() == "calling\n"
            if kill_time == "during-msync":
                time.sleep(0.2)  # The kernel holds the write-back until the truncation's reply.
                caller.kill()
            exit_code = mapper.wait(COMMAND_TIMEOUT_S)
        extension.result()
    # The store gets SIGBUS if the kernel has the truncated size.
    assert exit_code in (0, -signal.SIGBUS)
    if exit_code == 0:
        check_outcome(cluster.read_file("/file"),
                      b"x".ljust(2 * PAGE_SIZE, b"\0") + b"y".ljust(PAGE_SIZE, b"\0"))


@pytest.mark.parametrize("is_killed", [True, False])
def test_extension_after_a_truncation_has_no_earlier_stores(cluster, mount_point, is_killed):
    """A paused reader delays the end of the truncation's handler."""
    reader_process = mount_in_foreground(cluster, mount_point)
    path, other_path = cluster.mount() / "file", cluster.mount("-o", "noleases") / "file"
    with (open_descriptor(path, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping,
          open_descriptor(mount_point / "file", os.O_RDONLY) as reader_descriptor,
          start_python(CALLER_SCRIPT, path, "os.close(descriptor)", "os.truncate(sys.argv[1], 1)") as caller):
        assert caller.stdout.readline() == "ready\n"
        assert os.pread(reader_descriptor, 1, 0) == b"x"
        mapping[PAGE_SIZE] = ord("y")
        with pause_processes(reader_process.pid):
            print(file=caller.stdin, flush=True)
            wait_until(lambda: other_path.stat().st_size == 1, "the truncation is committed")
            if is_killed:
                caller.kill()
                caller.wait(COMMAND_TIMEOUT_S)
                os.fsync(descriptor)
            os.truncate(other_path, 2 * PAGE_SIZE)
        caller.wait(COMMAND_TIMEOUT_S)
        os.fsync(descriptor)
        assert cluster.read_file("/file") == b"x".ljust(2 * PAGE_SIZE, b"\0")
        assert mapping[:] == b"x".ljust(2 * PAGE_SIZE, b"\0")


@mark_known_issue("a page read gives a truncation's reply the extended size", is_deterministic=False)
def test_page_read_beside_a_truncation_restores_no_earlier_store(cluster, mount_point):
    """A paused reader delays the end of the truncation's handler until another client extends the file."""
    old_size = 1 << 20
    reader_process = mount_in_foreground(cluster, mount_point)
    path = cluster.mount() / "file"
    other_path, observer_path = (cluster.mount("-o", "noleases") / "file" for _ in range(2))
    os.truncate(path, old_size)
    read_source = "mapping[-1]; input()"
    with (start_python(CALLER_SCRIPT, path, f"{MAP}; mapping[{PAGE_SIZE}] = ord('y')", read_source) as mapper,
          start_python(CALLER_SCRIPT, path, "", "os.ftruncate(descriptor, 1); print(); input()") as caller,
          open_descriptor(other_path, os.O_RDWR) as other_descriptor,
          open_descriptor(mount_point / "file", os.O_RDONLY) as reader_descriptor):
        assert caller.stdout.readline() == mapper.stdout.readline() == "ready\n"
        assert os.pread(reader_descriptor, 1, 0) == b"x"
        with pause_processes(reader_process.pid), ThreadPoolExecutor(1) as executor:
            print(file=caller.stdin, flush=True)
            wait_until(lambda: observer_path.stat().st_size == 1, "the truncation is committed")
            extension = executor.submit(os.ftruncate, other_descriptor, old_size)
            wait_until(lambda: observer_path.stat().st_size == old_size, "the extension is committed")
            print(file=mapper.stdin, flush=True)
            assert [caller.stdout.readline() for _ in range(2)] == ["calling\n", "\n"]
        extension.result()
    check_outcome(cluster.read_file("/file")[PAGE_SIZE], 0)


MAX_SEEKING_THREAD_COUNT = 8  # Of the 16 refresh threads.
STAT_SCRIPT = f"""
import os, sys, threading
for _ in range({MAX_SEEKING_THREAD_COUNT}):
    threading.Thread(target=os.stat, args=(sys.argv[1],)).start()
print("calling")
"""


def count_blocked_threads(pid):
    count = 0
    for path in Path(f"/proc/{pid}/task").glob("*/wchan"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            count += path.read_text().startswith(("rwsem_", "fuse_file_llseek"))
    return count


def test_killed_stat_callers_beside_a_truncation_leave_refresh_threads(cluster, mount_point):
    mount_process = mount_in_foreground(cluster, mount_point)
    path = mount_point / "file"
    source = "os.pwrite(descriptor, b'y', 0); os.ftruncate(descriptor, 100)"
    with start_python(CALLER_SCRIPT, path, "", source) as truncator:
        assert truncator.stdout.readline() == "ready\n"
        with pause_nodes(cluster, "storage"):
            print(file=truncator.stdin, flush=True)
            assert truncator.stdout.readline() == "calling\n"
            wait_for_blocked_request(truncator)
            time.sleep(0.5)  # That may have been the write.
            for _ in range(3):
                with start_python(STAT_SCRIPT, path) as caller:
                    assert caller.stdout.readline() == "calling\n"
                    time.sleep(0.5)  # The refreshes reach the inode's lock.
            thread_count = count_blocked_threads(mount_process.pid)
        assert thread_count <= MAX_SEEKING_THREAD_COUNT
        assert truncator.wait(COMMAND_TIMEOUT_S) == 0
    assert path.stat().st_size == 100


USER_ID = 2001
# With a cap of one byte per second, the next write waits for over two hours.
EXCEED_CAP = f"os.setuid({USER_ID}); os.pwrite(descriptor, b'x' * {2 * PAGE_SIZE}, 0)"
WRITE_AND_CLOSE = """
import threading, time
threading.Thread(target=os.pwrite, args=(descriptor, b"y", 0)).start()
time.sleep(0.5)
os.close(other_descriptor)
print("closed")
"""


@requires_root
def test_capped_write_does_not_delay_the_unlock_of_another_user(cluster):
    cluster.run("limit", "set", "--user", USER_ID, "--bandwidth", 1)
    cluster.write_file("/lock", b"")
    root = cluster.mount()
    source = f"other_descriptor = os.open({str(root / 'lock')!r}, os.O_RDONLY); {EXCEED_CAP}"
    with start_python(CALLER_SCRIPT, root / "file", source, WRITE_AND_CLOSE) as writer:
        print(file=writer.stdin, flush=True)
        assert [writer.stdout.readline() for _ in range(3)] == ["ready\n", "calling\n", "closed\n"]
        with start_python(CALLER_SCRIPT, root / "lock", "take_lock(descriptor, 'posix')",
                          "os.close(descriptor)") as holder:
            holder.communicate("\n", COMMAND_TIMEOUT_S)
            assert holder.returncode == 0


WRITE_COUNT = 64
# The mount runs these writes one at a time, and saves each.
SUBMIT_WRITES = f"""
liburing = ctypes.CDLL("liburing.so.2")
liburing.io_uring_get_sqe.restype = ctypes.c_void_p
block, ring = ctypes.create_string_buffer(b"dead"), ctypes.create_string_buffer({RING_SIZE})
assert liburing.io_uring_queue_init({WRITE_COUNT}, ring, 0) == 0
for _ in range({WRITE_COUNT}):
    request = struct.pack("=B3xiQQI36x", {IORING_OP_WRITE}, output, 0, ctypes.addressof(block), 4)
    ctypes.memmove(liburing.io_uring_get_sqe(ring), request, len(request))
assert liburing.io_uring_submit(ring) == {WRITE_COUNT}
input()
"""


@pytest.mark.skipif(not is_io_uring_available(), reason="io_uring is disabled")
@pytest.mark.parametrize("kind, is_capped", [("flock", False), ("posix", False),
                                             pytest.param("flock", True, marks=requires_root)])
def test_asynchronous_writes_of_a_killed_holder_precede_its_unlock(cluster, kind, is_capped):
    if is_capped:
        cluster.run("limit", "set", "--user", USER_ID, "--bandwidth", 1)
    first, second = cluster.mount(), cluster.mount()
    source = f"take_lock(descriptor, '{kind}'); output = os.open(sys.argv[1], os.O_WRONLY | os.O_DSYNC)"
    if is_capped:
        source += f"; {EXCEED_CAP}"
    with open_descriptor(second / "file", os.O_RDWR) as descriptor:
        with kill_during_call(cluster, "storage", first / "file", source, SUBMIT_WRITES):
            pass
        take_lock(descriptor, kind)
        os.pwrite(descriptor, b"next", 0)
        os.fsync(descriptor)
        (first / "file").chmod(0o600)
        time.sleep(1)  # A late write would be saved.
        assert os.pread(descriptor, 4, 0) == b"next"
