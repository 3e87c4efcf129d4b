"""Transfers whose submitter does not wait, and files that io_uring holds without a descriptor."""

import contextlib
import ctypes
import os
import struct
import subprocess
import time

import pytest
from kernel_reads import RING_SIZE, is_io_uring_available, liburing, retry_on_eintr
from mount_support import (kill_mount, mount_in_foreground, open_descriptor, pause_processes, requires_root,
                           start_python)

AT_FDCWD = -100
IORING_OP_OPENAT, IORING_OP_CLOSE, IORING_OP_WRITE = 18, 19, 23
IOSQE_FIXED_FILE = 1
requires_io_uring = pytest.mark.skipif(not is_io_uring_available(), reason="io_uring is disabled")


class Ring:
    """An io_uring with one slot for a direct descriptor."""

    def __init__(self, descriptor=-1):
        self.ring, self.request_count = ctypes.create_string_buffer(RING_SIZE), 0
        assert liburing.io_uring_queue_init(8, self.ring, 0) == 0
        assert liburing.io_uring_register_files(self.ring, (ctypes.c_int * 1)(descriptor), 1) == 0

    def close(self):
        liburing.io_uring_queue_exit(self.ring)

    def run_request(self, *fields):
        self.request_count += 1
        ctypes.memmove(liburing.io_uring_get_sqe(self.ring), struct.pack("=BB2xi8xQII12xI16x", *fields), 64)
        assert retry_on_eintr(liburing.io_uring_submit_and_wait, self.ring, self.request_count) >= 0
        completions = (ctypes.POINTER(ctypes.c_int32) * self.request_count)()
        assert liburing.io_uring_peek_batch_cqe(self.ring, completions, len(completions)) == len(completions)
        return completions[-1][2]

    def open_file(self, path, flags, is_direct=True):
        name = ctypes.create_string_buffer(bytes(path))
        address = ctypes.addressof(name)
        return self.run_request(IORING_OP_OPENAT, 0, AT_FDCWD, address, 0o644, flags, is_direct)

    def write_bytes(self, data, descriptor=None):
        buffer = ctypes.create_string_buffer(data)
        entry_flags = IOSQE_FIXED_FILE if descriptor is None else 0
        assert self.run_request(IORING_OP_WRITE, entry_flags, descriptor or 0,
                                ctypes.addressof(buffer), len(data), 0, 0) == len(data)

    def close_slot(self):
        assert self.run_request(IORING_OP_CLOSE, 0, 0, 0, 0, 0, 1) == 0


@requires_io_uring
@pytest.mark.parametrize("origin", ["open", "create", "registration", "open beside a descriptor",
                                    "open beside O_PATH", "open beside a reader"])
def test_close_of_a_direct_descriptor_saves_its_writes(start_cluster, mount_point, origin):
    cluster = start_cluster(storage_count=1)
    if origin != "create":
        cluster.write_file("/file", b"old")
    mount_process = mount_in_foreground(cluster, mount_point)
    # A child process would close its copy of each descriptor, which saves the file.
    path, server_pid = mount_point / "file", cluster.list_nodes()["storage-0"]["pid"]
    with contextlib.ExitStack() as stack:
        if origin == "registration":
            with open_descriptor(path, os.O_WRONLY) as descriptor:
                ring = stack.enter_context(contextlib.closing(Ring(descriptor)))
        else:
            ring = stack.enter_context(contextlib.closing(Ring()))
            assert ring.open_file(path, os.O_WRONLY | (os.O_CREAT if origin == "create" else 0)) == 0
        if origin == "open beside a descriptor":
            stack.enter_context(contextlib.suppress(OSError))
            stack.enter_context(open_descriptor(path, os.O_WRONLY))
        if flags := {"open beside O_PATH": os.O_PATH, "open beside a reader": os.O_CLOEXEC}.get(origin):
            stack.enter_context(contextlib.suppress(OSError))
            stack.enter_context(open_descriptor(path, os.O_RDONLY | flags))
        ring.write_bytes(b"new")
        with pause_processes(server_pid):
            ring.close_slot()
            kill_mount(mount_process)
    assert cluster.read_file("/file") == b"new"


@requires_io_uring
def test_io_uring_write_to_an_ordinary_descriptor_is_buffered(start_cluster):
    cluster = start_cluster(storage_count=1)
    path, server_pid = cluster.mount() / "file", cluster.list_nodes()["storage-0"]["pid"]
    with contextlib.closing(Ring()) as ring:
        descriptor = ring.open_file(path, os.O_WRONLY | os.O_CREAT, is_direct=False)
        os.close(os.dup(descriptor))
        with pause_processes(server_pid):
            ring.write_bytes(b"new", descriptor)
        os.close(descriptor)
    assert cluster.read_file("/file") == b"new"


@requires_io_uring
def test_io_uring_write_beside_another_reader_is_buffered(start_cluster):
    cluster = start_cluster(storage_count=1)
    path, server_pid = cluster.mount() / "file", cluster.list_nodes()["storage-0"]["pid"]
    with (open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor, contextlib.closing(Ring()) as ring,
          start_python("import sys; file = open(sys.argv[1]); print(); input()", path) as reader):
        assert reader.stdout.readline()
        with pause_processes(server_pid):
            ring.write_bytes(b"new", descriptor)
    assert cluster.read_file("/file") == b"new"


def make_execve_source(opcode, flags, before_submission=""):
    return f"""
import ctypes, mmap, os, struct, sys
descriptor, buffer = os.open(sys.argv[1], {flags} | os.O_DIRECT), mmap.mmap(-1, 4 << 20)
libaio, context = ctypes.CDLL("libaio.so.1"), ctypes.c_void_p()
address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
request = struct.pack("=16xH2xIQQ24x", {opcode}, descriptor, address, len(buffer))
assert libaio.io_setup(1, ctypes.byref(context)) == 0
{before_submission}
assert libaio.io_submit(context, ctypes.c_long(1), ctypes.byref(ctypes.c_char_p(request))) == 1
os.execv("/bin/true", ["true"])
"""


# Before Linux 7.3, execve(2) waits for libaio with a lock that /proc needs. See scripts/test-on-kernel.
@pytest.mark.parametrize("opcode, flags", [(0, os.O_RDONLY), (1, os.O_WRONLY | os.O_APPEND)],
                         ids=["read", "append"])
def test_execve_during_a_libaio_transfer_finishes(shared_cluster, directories, mount_point, opcode, flags):
    source = make_execve_source(opcode, flags)
    (directories[0] / "file").write_bytes(os.urandom(4 << 20))
    mount_process = mount_in_foreground(shared_cluster, mount_point)
    path = mount_point / directories[0].name / "file"
    mapper_source = ("import mmap, os, sys; descriptor = os.open(sys.argv[1], os.O_RDWR);"
                     "print(mmap.mmap(descriptor, 1, mmap.MAP_PRIVATE)[0]); input()")
    with start_python(mapper_source, path) as mapper:
        assert mapper.stdout.readline()
        with start_python(source, path) as submitter:
            try:
                assert submitter.wait(60) == 0
            finally:
                mount_process.kill()
                subprocess.run(["umount", "-cfl", mount_point], capture_output=True)


@requires_root
def test_execve_beside_a_lock_of_another_user_finishes(shared_cluster, directories, mount_point):
    holder_source = ("import fcntl, os, sys; descriptor = os.open(sys.argv[1], os.O_RDWR); os.setuid(61001);"
                     "fcntl.flock(descriptor, fcntl.LOCK_EX); print(); input()")
    # The read is the first request of the child, so the mount inspects its descriptors.
    # execve(2) would wait for the FLUSH of a close-on-exec descriptor before it takes its lock.
    source = make_execve_source(0, os.O_RDONLY, """
if os.fork() != 0:
    sys.exit(os.wait()[1] != 0)
os.set_inheritable(descriptor, True)
context.value = None
assert libaio.io_setup(1, ctypes.byref(context)) == 0
print()
input()""")
    (directories[0] / "file").write_bytes(os.urandom(4 << 20))
    mount_process = mount_in_foreground(shared_cluster, mount_point)
    path = mount_point / directories[0].name / "file"
    with start_python(holder_source, path) as holder:
        assert holder.stdout.readline()
        with start_python(source, path) as caller:
            assert caller.stdout.readline()
            with pause_processes(mount_process.pid):
                print(file=caller.stdin, flush=True)
                time.sleep(0.5)  # execve(2) takes its lock, and waits for the read.
            try:
                assert caller.wait(60) == 0
            finally:
                mount_process.kill()
                subprocess.run(["umount", "-cfl", mount_point], capture_output=True)
