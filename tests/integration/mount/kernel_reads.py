"""Ways to read a whole file in which Linux uses its cached size or pages."""

import ctypes
import errno
import mmap
import os
import struct
from collections.abc import Callable
from typing import Any

from mount_support import check_libc_result, libc

BLOCK_SIZE = 1 << 16
IOCB_CMD_PREAD = 0
IOCB_CMD_PWRITE = 1
IORING_OP_READ = 22
# Larger than liburing's `struct io_uring`.
RING_SIZE = 1024
# Statements of a script that has `descriptor`.
SUBMIT_LIBAIO_FSYNC = """
import ctypes, struct
libaio, context, one = ctypes.CDLL("libaio.so.1"), ctypes.c_void_p(), ctypes.c_long(1)
assert libaio.io_setup(1, ctypes.byref(context)) == 0
request = struct.pack("=16xH2xI40x", 2, descriptor)
assert libaio.io_submit(context, one, ctypes.byref(ctypes.c_char_p(request))) == 1
"""

libaio = ctypes.CDLL("libaio.so.1")
liburing = ctypes.CDLL("liburing.so.2")
liburing.io_uring_get_sqe.restype = ctypes.c_void_p


def read_to_end(read_block: Callable[[int], bytes]) -> bytes:
    contents = bytearray()
    while block := read_block(len(contents)):
        contents += block
    return bytes(contents)


def read_through_pipe(fill_pipe: Callable[[int, int], int]) -> bytes:
    read_end, write_end = os.pipe()
    with open(read_end, "rb") as reader, open(write_end, "wb"):
        return read_to_end(lambda offset: reader.read(fill_pipe(write_end, offset)))


def read_with_sendfile(descriptor: int) -> bytes:
    return read_through_pipe(lambda pipe, offset: os.sendfile(pipe, descriptor, offset, BLOCK_SIZE))


def read_with_splice(descriptor: int) -> bytes:
    return read_through_pipe(lambda pipe, offset: os.splice(descriptor, pipe, BLOCK_SIZE, offset_src=offset))


def read_with_copy_file_range(descriptor: int) -> bytes:
    """Copies to a file in the same directory."""
    with open(os.readlink(f"/proc/self/fd/{descriptor}") + ".copy", "w+b") as copy:
        return read_to_end(lambda offset: os.pread(
            copy.fileno(), os.copy_file_range(descriptor, copy.fileno(), BLOCK_SIZE, offset, offset), offset))


def get_address(buffer: Any) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


def retry_on_eintr(function: Callable[..., int], *arguments: Any) -> int:
    """`function` returns a negative errno. Linux interrupts a thread shortly after it closes an io_uring."""
    while (result := function(*arguments)) == -errno.EINTR:
        pass
    return result


def run_libaio_request(opcode: int, descriptor: int, buffer: Any, offset: int, flags: int = 0,
                       after_submission: Callable[[], object] = lambda: None) -> int:
    """Returns the result of a `struct iocb` of linux/aio_abi.h, or raises its error."""
    context = ctypes.c_void_p()
    request = struct.pack("=12xIH2xIQQq16x", flags, opcode, descriptor, get_address(buffer), len(buffer),
                          offset)
    event = (ctypes.c_int64 * 4)()
    assert libaio.io_setup(1, ctypes.byref(context)) == 0
    try:
        assert libaio.io_submit(context, ctypes.c_long(1), ctypes.byref(ctypes.c_char_p(request))) == 1
        after_submission()
        event_count = ctypes.c_long(1)
        result = retry_on_eintr(libaio.io_getevents, context, event_count, event_count, event, None)
        assert result == 1, f"io_getevents returned {result}"
    finally:
        libaio.io_destroy(context)
    if event[2] < 0:
        raise OSError(-event[2], os.strerror(-event[2]))
    return int(event[2])


def read_with_libaio(descriptor: int) -> bytes:
    buffer = bytearray(BLOCK_SIZE)
    return read_to_end(lambda offset: buffer[:run_libaio_request(IOCB_CMD_PREAD, descriptor, buffer, offset)])


def is_io_uring_available() -> bool:
    ring = ctypes.create_string_buffer(RING_SIZE)
    if liburing.io_uring_queue_init(1, ring, 0) != 0:
        return False
    liburing.io_uring_queue_exit(ring)
    return True


def run_io_uring_request(request: bytes) -> int:
    """Returns the result of a `struct io_uring_sqe` of linux/io_uring.h, or raises its error."""
    # Each request has its own ring, because liburing's function that consumes a completion is inline.
    ring = ctypes.create_string_buffer(RING_SIZE)
    assert liburing.io_uring_queue_init(1, ring, 0) == 0
    completion = ctypes.POINTER(ctypes.c_int32)()
    ctypes.memmove(liburing.io_uring_get_sqe(ring), request, len(request))
    assert liburing.io_uring_submit(ring) == 1
    assert retry_on_eintr(liburing.io_uring_wait_cqe_timeout, ring, ctypes.byref(completion), None) == 0
    result: int = completion[2]
    liburing.io_uring_queue_exit(ring)
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


def read_with_io_uring(descriptor: int) -> bytes:
    buffer = ctypes.create_string_buffer(BLOCK_SIZE)

    def read_block(offset: int) -> bytes:
        byte_count = run_io_uring_request(struct.pack("=B3xiQQI36x", IORING_OP_READ, descriptor, offset,
                                                      ctypes.addressof(buffer), BLOCK_SIZE))
        return buffer.raw[:byte_count]

    return read_to_end(read_block)


def is_first_page_cached(mapping: mmap.mmap) -> bool:
    """`mapping` must be writable."""
    residency = ctypes.c_uint8()
    check_libc_result(
        libc.mincore(ctypes.byref(ctypes.c_char.from_buffer(mapping)), 1, ctypes.byref(residency)))
    return bool(residency.value & 1)
