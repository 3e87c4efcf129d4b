"""Each way of giving up a lock saves first, and no client sees the lock afterwards."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import COMMAND_TIMEOUT_S
from lock_support import LOCK_KINDS, SCRIPT_PREFIX, take_lock, try_lock
from mount_support import (check_libc_result, expect_error, is_stopped, mount_in_foreground, open_descriptor,
                           pause_processes, start_python)

OPEN_FLAGS = os.O_RDWR | os.O_CREAT


@contextlib.contextmanager
def pause_storage_briefly(cluster, duration_s):
    with contextlib.ExitStack() as pause:
        pause.enter_context(pause_processes(cluster.list_nodes()["storage-0"]["pid"]))
        timer = threading.Timer(duration_s, pause.close)
        timer.start()
        try:
            yield
        finally:
            timer.join()


def test_refused_flock_upgrade_saves_first(directories):
    with (open_descriptor(directories[0] / "lock", OPEN_FLAGS) as first,
          open_descriptor(directories[1] / "lock", OPEN_FLAGS) as second,
          open_descriptor(directories[0] / "log", OPEN_FLAGS | os.O_APPEND) as log):
        for descriptor in (first, second):
            fcntl.flock(descriptor, fcntl.LOCK_SH)
        os.write(log, b"record")
        assert not try_lock(first, "flock")
        assert try_lock(second, "flock")
        assert (directories[1] / "log").read_bytes() == b"record"


def test_downgrade_takes_effect_although_its_save_fails(start_cluster):
    cluster = start_cluster(storage_count=1, has_trash=True)
    cluster.write_file("/file", b"saved")
    first, second = cluster.mount(), cluster.mount()
    holder = os.open(first / "file", os.O_RDWR)
    cluster.run("quota", "set", "ridge:/", "--bytes", "100K")
    with open_descriptor(second / "file", os.O_RDONLY) as reader:
        fcntl.flock(holder, fcntl.LOCK_EX)
        os.write(holder, bytes(200_000))
        with expect_error(errno.EDQUOT):
            fcntl.flock(holder, fcntl.LOCK_SH)
        fcntl.flock(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
    with expect_error(errno.EDQUOT):
        os.close(holder)


def test_lock_test_does_not_report_the_lock_of_a_closed_file(directories):
    request = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
    for directory in directories:
        with open_descriptor(directory / "file", OPEN_FLAGS) as tester:
            for _ in range(100):
                with open_descriptor(directories[0] / "file", os.O_RDWR) as holder:
                    take_lock(holder, "ofd")
                reply = fcntl.fcntl(tester, fcntl.F_OFD_GETLK, request)
                assert struct.unpack_from("h", reply) == (fcntl.F_UNLCK,)


def test_flock_ends_with_its_close_beside_a_slow_save(start_cluster):
    cluster = start_cluster(storage_count=1, has_trash=True)
    cluster.write_file("/data", bytes(mmap.PAGESIZE))
    first, second = cluster.mount(), cluster.mount()
    with (open_descriptor(first / "data", os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping,
          open_descriptor(second / "lock", OPEN_FLAGS) as contender):
        holder = os.open(first / "lock", os.O_RDONLY)
        take_lock(holder, "flock")
        assert mapping[0] == 0
        with pause_storage_briefly(cluster, duration_s=4):
            mapping[0] = 1
            os.close(holder)
            assert try_lock(contender, "flock")


@pytest.mark.parametrize("change", [
    "write", "write of another thread", "store",
    "write of another thread, without pages"])
def test_flock_that_a_mapping_holds_guards_changes_after_its_close(start_cluster, change):
    cluster = start_cluster(storage_count=1, has_trash=True)
    for name in ("/lock", "/data"):
        cluster.write_file(name, b"old")
    first, second = cluster.mount(), cluster.mount()
    server_pid = cluster.list_nodes()["storage-0"]["pid"]
    # Python's mmap would keep a descriptor.
    map_file = ctypes.CDLL(None).mmap
    map_file.restype = ctypes.c_void_p
    unmap_file = ctypes.CDLL(None, use_errno=True).munmap
    with (open_descriptor(first / "data", os.O_RDWR) as data, mmap.mmap(data, 0) as mapping,
          open_descriptor(second / "lock", os.O_RDONLY) as contender, ThreadPoolExecutor(1) as pool):
        assert mapping[:] == b"old"
        holder = os.open(first / "lock", os.O_RDONLY)
        take_lock(holder, "flock")
        address = map_file(None, ctypes.c_size_t(3), mmap.PROT_READ, mmap.MAP_SHARED, holder,
                           ctypes.c_long(0))
        if change == "write of another thread":
            assert ctypes.string_at(address, 3) == b"old"
        with pause_storage_briefly(cluster, duration_s=1.5):
            os.close(holder)
            if change == "store":
                mapping[:] = b"new"
            elif change == "write":
                os.pwrite(data, b"new", 3)
            else:
                pool.submit(os.pwrite, data, b"new", 3).result()
            check_libc_result(unmap_file(ctypes.c_void_p(address), ctypes.c_size_t(3)))
            take_lock(contender, "flock")
            # The save cannot have ended while the server is stopped.
            assert not is_stopped(server_pid)
            assert (second / "data").read_bytes().endswith(b"new")


@pytest.mark.parametrize("kind", LOCK_KINDS)
def test_lock_request_waits_for_the_save_of_a_killed_holder(start_cluster, kind):
    cluster = start_cluster(storage_count=1, has_trash=True)
    cluster.write_file("/file", b"old")
    source = SCRIPT_PREFIX + ("descriptor = os.open(sys.argv[1], os.O_RDWR);"
                              f"take_lock(descriptor, '{kind}');"
                              "print('locked'); input(); print(os.write(descriptor, b'new')); input()")
    with (open_descriptor(cluster.mount() / "file", os.O_RDWR) as contender,
          start_python(source, cluster.mount() / "file") as holder):
        assert holder.stdout.readline() == "locked\n"
        with pause_storage_briefly(cluster, duration_s=0.5):
            print(file=holder.stdin, flush=True)
            assert holder.stdout.readline() == "3\n"
            holder.kill()
            holder.wait(COMMAND_TIMEOUT_S)
            assert try_lock(contender, kind)
        assert os.pread(contender, 3, 0) == b"new"


@pytest.mark.slow
def test_close_after_a_lost_posix_lock_succeeds_without_writes(start_cluster, mount_point):
    cluster = start_cluster(storage_count=1, has_trash=True)
    mount_process = mount_in_foreground(cluster, mount_point)
    with (open_descriptor(cluster.mount() / "lock", OPEN_FLAGS) as next_holder,
          open_descriptor(mount_point / "lock", os.O_RDWR) as holder):
        take_lock(holder, "posix")
        with pause_processes(mount_process.pid):
            take_lock(next_holder, "posix")
