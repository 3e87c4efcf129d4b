"""Covers one file with a FUSE file system whose reads can fail or return wrong bytes. It needs root."""

import contextlib
import ctypes
import errno
import os
import stat
import struct
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

# From linux/fuse.h.
GETATTR, SETATTR, OPEN, READ, WRITE, RELEASE, FSYNC, FLUSH, INIT = 3, 4, 14, 15, 16, 18, 20, 25, 26
OPCODES_WITHOUT_REPLY = (2, 36, 42)
FATTR_SIZE = 8
FOPEN_DIRECT_IO = 1
HEADER_SIZE = 40
MNT_DETACH = 2

# Takes the offset and the stored bytes, and returns the bytes of the reply or raises OSError.
ReadFilter = Callable[[int, bytes], bytes]

requires_fuse_mount = pytest.mark.skipif(os.geteuid() != 0, reason="mounting on a file needs root")


def handle_request(descriptor: int, opcode: int, body: bytes, filter_read: ReadFilter) -> bytes:
    if opcode == INIT:
        return struct.pack("<IIIIHHI", 7, 31, 0, 0, 0, 0, 128 << 10).ljust(64, b"\0")
    if opcode in (GETATTR, SETATTR):
        if opcode == SETATTR and struct.unpack_from("<I", body)[0] & FATTR_SIZE:
            os.ftruncate(descriptor, struct.unpack_from("<Q", body, 16)[0])
        return struct.pack("<16xQQ44xII20x", 1, os.fstat(descriptor).st_size, stat.S_IFREG | 0o600, 1)
    if opcode == OPEN:
        return struct.pack("<QII", 0, FOPEN_DIRECT_IO, 0)
    if opcode in (READ, WRITE):
        offset, size = struct.unpack_from("<QI", body, 8)
        if opcode == READ:
            return filter_read(offset, os.pread(descriptor, size, offset))
        return struct.pack("<II", os.pwrite(descriptor, body[40:40 + size], offset), 0)
    if opcode in (RELEASE, FSYNC, FLUSH):
        return b""
    raise OSError(errno.ENOSYS, f"opcode {opcode} is not implemented")


def serve_requests(device: int, descriptor: int, filter_read: ReadFilter) -> None:
    with contextlib.suppress(OSError):  # ENODEV after the unmount.
        while request := os.read(device, 1 << 20):
            opcode, request_id = struct.unpack_from("<IQ", request, 4)
            if opcode in OPCODES_WITHOUT_REPLY:
                continue
            try:
                reply = handle_request(descriptor, opcode, request[HEADER_SIZE:], filter_read)
                error_number = 0
            except OSError as error:
                error_number, reply = error.errno or errno.EIO, b""
            with contextlib.suppress(FileNotFoundError):  # The caller was killed.
                os.write(device, struct.pack("<IiQ", 16 + len(reply), -error_number, request_id) + reply)
    os.close(device)
    os.close(descriptor)


@contextlib.contextmanager
def filter_reads(path: Path, filter_read: ReadFilter) -> Iterator[None]:
    """Affects the descriptors of `path` that are opened in the block. Writes reach the covered file."""
    libc = ctypes.CDLL(None, use_errno=True)
    descriptor = os.open(path, os.O_RDWR)
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=100600,user_id=0,group_id=0"
    if libc.mount(b"faulty-file", bytes(path), b"fuse", 0, options.encode()) != 0:
        raise OSError(ctypes.get_errno(), f"cannot mount on {path}")
    threading.Thread(target=serve_requests, args=(device, descriptor, filter_read), daemon=True).start()
    try:
        yield
    finally:
        libc.umount2(bytes(path), MNT_DETACH)
