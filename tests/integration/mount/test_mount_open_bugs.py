"""Open bugs of asynchronous I/O and of lost locks."""

import ctypes
import fcntl
import os
import struct
import subprocess

import pytest
from harness import make_command
from kernel_reads import RING_SIZE, is_io_uring_available, liburing, retry_on_eintr
from known_issues import check_outcome, mark_known_issue
from mount_support import (KERNEL_VERSION, PYTHON, kill_mount, mount_in_foreground, open_descriptor,
                           pause_processes, requires_root, start_python)
from test_mount_lock_restarts import try_mkdir

AT_FDCWD = -100
IORING_OP_OPENAT, IORING_OP_CLOSE, IORING_OP_WRITE = 18, 19, 23
IOSQE_FIXED_FILE = 1


def write_direct_descriptor(path, data):
    """Opens, writes and closes the file in the first slot of an io_uring."""
    ring, completion = ctypes.create_string_buffer(RING_SIZE), ctypes.POINTER(ctypes.c_int32)()
    name, buffer = ctypes.create_string_buffer(bytes(path)), ctypes.create_string_buffer(data)
    assert liburing.io_uring_queue_init(4, ring, 0) == 0
    assert liburing.io_uring_register_files(ring, (ctypes.c_int * 1)(-1), 1) == 0
    requests = [(IORING_OP_OPENAT, 0, AT_FDCWD, ctypes.addressof(name), 0, os.O_WRONLY, 1),
                (IORING_OP_WRITE, IOSQE_FIXED_FILE, 0, ctypes.addressof(buffer), len(data), 0, 0),
                (IORING_OP_CLOSE, 0, 0, 0, 0, 0, 1)]
    for count, request in enumerate(requests, 1):
        ctypes.memmove(liburing.io_uring_get_sqe(ring), struct.pack("=BB2xi8xQII12xI16x", *request), 64)
        assert retry_on_eintr(liburing.io_uring_submit_and_wait, ring, count) >= 0
    completions = (type(completion) * len(requests))()
    assert liburing.io_uring_peek_batch_cqe(ring, completions, len(requests)) == len(requests)
    assert [entry[2] for entry in completions] == [0, len(data), 0]
    liburing.io_uring_queue_exit(ring)


@mark_known_issue("Linux sends no FLUSH for a direct descriptor of io_uring")
@pytest.mark.skipif(not is_io_uring_available(), reason="io_uring is disabled")
def test_close_of_a_direct_descriptor_saves_its_writes(start_cluster, mount_point):
    cluster = start_cluster(storage_count=1, has_trash=True)
    cluster.write_file("/file", b"old")
    mount_process = mount_in_foreground(cluster, mount_point)
    with pause_processes(cluster.list_nodes()["storage-0"]["pid"]):
        write_direct_descriptor(mount_point / "file", b"new")
        kill_mount(mount_process)
    check_outcome(cluster.read_file("/file"), b"new")


@mark_known_issue("the event loop waits for a lock that execve holds", is_deterministic=False)
@pytest.mark.skipif(KERNEL_VERSION >= (7, 3), reason="execve waits for the read without that lock")
def test_execve_during_a_libaio_read_finishes(shared_cluster, directories, mount_point):
    source = """
import ctypes, mmap, os, struct, sys
descriptor, buffer = os.open(sys.argv[1], os.O_RDONLY | os.O_DIRECT), mmap.mmap(-1, 4 << 20)
os.set_inheritable(descriptor, True)
libaio, context = ctypes.CDLL("libaio.so.1"), ctypes.c_void_p()
address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
request = struct.pack("=20xIQQ24x", descriptor, address, len(buffer))
assert libaio.io_setup(1, ctypes.byref(context)) == 0
assert libaio.io_submit(context, ctypes.c_long(1), ctypes.byref(ctypes.c_char_p(request))) == 1
os.execv("/bin/true", ["true"])
"""
    (directories[0] / "file").write_bytes(os.urandom(4 << 20))
    mount_process = mount_in_foreground(shared_cluster, mount_point)
    path = mount_point / directories[0].name / "file"
    mapper_source = ("import mmap, os, sys; descriptor = os.open(sys.argv[1], os.O_RDWR);"
                     "print(mmap.mmap(descriptor, 1, mmap.MAP_PRIVATE)[0]); input()")
    with start_python(mapper_source, path) as mapper, start_python(source, path) as reader:
        try:
            assert mapper.stdout.readline()
            assert reader.wait(20) == 0
        except subprocess.TimeoutExpired:
            pytest.fail("execve has not finished")
        finally:
            mount_process.kill()
            subprocess.run(["umount", "-cfl", mount_point], capture_output=True)


@mark_known_issue("a mount in another mount namespace counts as an earlier mount at the same path")
@requires_root
def test_lost_lock_does_not_fence_the_mount_of_another_container(start_cluster, mount_point):
    cluster = start_cluster(storage_count=1, has_trash=True)
    source = """
import fcntl, os, subprocess, sys, time
mount = subprocess.Popen(sys.argv[1:])
while not os.path.ismount(sys.argv[-1]):
    time.sleep(0.05)
fcntl.flock(os.open(sys.argv[-1] + "/lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
mount.terminate()
print(mount.wait(), flush=True)
sys.stdin.read()
"""
    command = ["unshare", "--mount", PYTHON, "-c", source, *make_command("mount", "-f", mount_point)]
    with subprocess.Popen(command, env=cluster.environment, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as container:
        assert container.stdout.readline()
        with open_descriptor(cluster.mount() / "lock", os.O_RDWR) as descriptor:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        mount_in_foreground(cluster, mount_point)
        check_outcome(try_mkdir(mount_point / "unrelated"), True)
