"""Applies seeded random calls to two files on mounts and in a local directory, and compares every result.

As fsx does, it mixes calls that use the kernel's page cache with calls that bypass it. It is a program,
because a defect can block it in the kernel or raise SIGBUS. It prints each call before making it.

Usage: file_exerciser.py SEED CALL_COUNT LOCAL_DIRECTORY MOUNT_DIRECTORY...
"""

import ctypes
import errno
import mmap
import os
import random
import sys
import threading
from dataclasses import dataclass
from pathlib import Path

CHUNK_BYTES = 8 << 20
MAPPING_BYTES = 1 << 30
KEEP_SIZE, PUNCH_HOLE, ZERO_RANGE = 0x01, 0x02, 0x10
PIPE_BYTES = 32 << 10
MS_SYNC = 4
MADV_POPULATE_READ = 22

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_ssize_t
libc.mmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_int64)
libc.munmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t)
libc.msync.argtypes = libc.madvise.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)
libc.fallocate.argtypes = (ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64)


def check_result(result: int) -> int:
    if result == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


@dataclass(frozen=True)
class Arguments:
    offset: int
    source_offset: int
    length: int
    data_seed: int

    def make_data(self) -> bytes:
        return random.Random(self.data_seed).randbytes(self.length)


class OpenFile:
    """Descriptors and a shared mapping. Each method call_NAME is one call, and returns what is compared."""

    def __init__(self, path: Path, source_path: Path, is_local: bool) -> None:
        self._path = path
        self._source_path = source_path
        self._is_local = is_local
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
        self._append_descriptor = os.open(path, os.O_RDWR | os.O_APPEND)
        self._mapping_address = 0

    def sync(self) -> None:
        os.fsync(self._descriptor)

    def _map_file(self) -> int:
        """Returns the address of the shared mapping, which outlasts changes of the size."""
        if not self._mapping_address:
            protection = mmap.PROT_READ | mmap.PROT_WRITE
            self._mapping_address = check_result(
                libc.mmap(None, MAPPING_BYTES, protection, mmap.MAP_SHARED, self._descriptor, 0))
        return self._mapping_address

    def _allocate_range(self, mode: int, arguments: Arguments) -> None:
        check_result(libc.fallocate(self._descriptor, mode, arguments.offset, arguments.length))

    def load_pages(self, arguments: Arguments) -> None:
        """Unlike a load, it ignores pages past the end of the file."""
        offset = arguments.offset - arguments.offset % mmap.PAGESIZE
        libc.madvise(self._map_file() + offset, arguments.length, MADV_POPULATE_READ)

    def call_mapped_load(self, arguments: Arguments) -> bytes:
        return ctypes.string_at(self._map_file() + arguments.offset, arguments.length)

    def call_mapped_store(self, arguments: Arguments) -> None:
        ctypes.memmove(self._map_file() + arguments.offset, arguments.make_data(), arguments.length)

    def call_mapped_private_load(self, arguments: Arguments) -> bytes:
        with mmap.mmap(self._descriptor, 0, mmap.MAP_PRIVATE) as mapping:
            return mapping[arguments.offset:arguments.offset + arguments.length]

    def call_msync(self, _: Arguments) -> None:
        if self._mapping_address:
            check_result(libc.msync(self._mapping_address, MAPPING_BYTES, MS_SYNC))

    def call_munmap(self, _: Arguments) -> None:
        if self._mapping_address:
            check_result(libc.munmap(self._mapping_address, MAPPING_BYTES))
        self._mapping_address = 0

    def call_pread(self, arguments: Arguments) -> bytes:
        descriptor = (self._descriptor, self._append_descriptor)[arguments.data_seed % 2]
        return os.pread(descriptor, arguments.length, arguments.offset)

    def call_pwrite(self, arguments: Arguments) -> int:
        return os.pwrite(self._descriptor, arguments.make_data(), arguments.offset)

    def call_append(self, arguments: Arguments) -> int:
        return os.write(self._append_descriptor, arguments.make_data())

    def call_replace(self, arguments: Arguments) -> int:
        return self._path.write_bytes(arguments.make_data())

    def call_ftruncate(self, arguments: Arguments) -> None:
        os.ftruncate(self._descriptor, arguments.offset)

    def call_truncate(self, arguments: Arguments) -> None:
        os.truncate(self._path, arguments.offset + arguments.length)

    def call_fallocate(self, arguments: Arguments) -> None:
        self._allocate_range(arguments.data_seed & KEEP_SIZE, arguments)

    def call_punch_hole(self, arguments: Arguments) -> None:
        self._allocate_range(PUNCH_HOLE | KEEP_SIZE, arguments)

    def call_zero_range(self, arguments: Arguments) -> None:
        if self._is_local:  # tmpfs lacks ZERO_RANGE.
            self.call_fallocate(arguments)
            self.call_punch_hole(arguments)
        else:
            self._allocate_range(ZERO_RANGE | arguments.data_seed & KEEP_SIZE, arguments)

    def call_sendfile_out(self, arguments: Arguments) -> bytes:
        with open(os.memfd_create("copy"), "rb") as copy:
            length = os.sendfile(copy.fileno(), self._descriptor, arguments.offset, arguments.length)
            return os.pread(copy.fileno(), length, 0)

    def call_sendfile_in(self, arguments: Arguments) -> int:
        os.lseek(self._descriptor, arguments.offset, os.SEEK_SET)
        with self._source_path.open("rb") as source:
            return os.sendfile(self._descriptor, source.fileno(), arguments.source_offset, arguments.length)

    def call_splice_out(self, arguments: Arguments) -> bytes:
        read_end, write_end = os.pipe()
        with open(read_end, "rb") as reader:
            with open(write_end, "wb"):
                os.splice(self._descriptor, write_end, min(arguments.length, PIPE_BYTES), arguments.offset)
            return reader.read()

    def call_copy_file_range(self, arguments: Arguments) -> int:
        copied_bytes = 0
        with self._source_path.open("rb") as source:
            while length := os.copy_file_range(
                source.fileno(), self._descriptor, arguments.length - copied_bytes,
                arguments.source_offset + copied_bytes, arguments.offset + copied_bytes,
            ):
                copied_bytes += length
        return copied_bytes

    def call_fstat(self, _: Arguments) -> int:
        return os.fstat(self._descriptor).st_size

    def call_seek_end(self, _: Arguments) -> int:
        return os.lseek(self._descriptor, 0, os.SEEK_END)

    def call_seek_data(self, arguments: Arguments) -> bytes:
        """Returns the nonzero bytes that SEEK_DATA skips. The extent of a hole depends on the file system."""
        try:
            length = os.lseek(self._descriptor, arguments.offset, os.SEEK_DATA) - arguments.offset
        except OSError as error:
            if error.errno != errno.ENXIO:
                raise
            length = CHUNK_BYTES
        return os.pread(self._descriptor, length, arguments.offset).strip(b"\0")

    def call_fsync(self, _: Arguments) -> None:
        self.sync()

    def call_reopen(self, _: Arguments) -> None:
        os.close(self._descriptor)
        self._descriptor = os.open(self._path, os.O_RDWR)


def assert_equal(actual: object, expected: object) -> None:
    if isinstance(actual, bytes) and isinstance(expected, bytes) and actual != expected:
        indexes = [index for index, pair in enumerate(zip(actual, expected)) if pair[0] != pair[1]]
        sys.exit(f"got {len(actual)} bytes, expected {len(expected)}; {len(indexes)} differ, "
                 f"from {indexes[:1]} to {indexes[-1:]}; got {[actual[index] for index in indexes[:4]]}, "
                 f"expected {[expected[index] for index in indexes[:4]]}")
    assert actual == expected, f"got {actual}, expected {expected}"


def read_forever(path: Path, offsets: range) -> None:
    """Reads must not change what the concurrent calls return."""
    file = OpenFile(path, path, is_local=False)
    calls = (file.load_pages, file.call_pread, file.call_fstat, file.call_reopen, file.call_munmap)
    while True:
        random.choice(calls)(Arguments(random.choice(offsets), 0, len(offsets) // 8, 0))


def run_calls(seed: int, call_count: int, local_directory: Path, mount_directories: list[Path]) -> None:
    generator = random.Random(seed)
    local_files, *mounts = (
        [OpenFile(directory / name, directory / source_name, directory == local_directory)
         for name, source_name in ("ab", "ba")]
        for directory in (local_directory, *mount_directories))
    # Each seed has its own mix, because a frequent call such as fstat can hide the defect of another.
    names = [name for name in vars(OpenFile) if name.startswith("call_")]
    weights = [generator.choice((0, 1, 1, 5)) + 2 * name.endswith(("load", "store", "pwrite"))
               for name in names]
    max_length_bits = generator.choice((13, 16, 18, 21))
    base_offset = generator.choice((0, 0, CHUNK_BYTES - (1 << max_length_bits)))
    if seed % 4 >= 2:
        offsets = range(base_offset, base_offset + (2 << max_length_bits))
        for directory in mount_directories:
            threading.Thread(target=read_forever, args=(directory / "a", offsets), daemon=True).start()
    mount_index = 0
    for call_index in range(call_count):
        if len(mounts) > 1 and generator.random() < 0.15:
            for file in mounts[mount_index]:
                file.sync()
            mount_index = (mount_index + 1) % len(mounts)
        [name], file_index = generator.choices(names, weights), int(generator.random() < 0.25)
        offset, source_offset = (base_offset + generator.randrange(2 << max_length_bits) for _ in range(2))
        length = generator.randint(1, 1 << generator.randint(max_length_bits - 8, max_length_bits))
        if generator.random() < 0.2:
            offset, length = offset - offset % mmap.PAGESIZE, length + -length % mmap.PAGESIZE
        if name.startswith("call_mapped"):
            length = min(length, (local_directory / "ab"[file_index]).stat().st_size - offset)
        if length > 0:
            arguments = Arguments(offset, source_offset, length, call_index)
            print(f"mount {mount_index} file {file_index} {name} {arguments}", flush=True)
            assert_equal(*(getattr(files[file_index], name)(arguments)
                           for files in (mounts[mount_index], local_files)))
    for file in mounts[mount_index]:
        file.sync()
    for path in (directory / name for directory in mount_directories for name in "ab"):
        assert_equal(path.read_bytes(), (local_directory / path.name).read_bytes())


if __name__ == "__main__":
    run_calls(int(sys.argv[1]), int(sys.argv[2]), Path(sys.argv[3]), list(map(Path, sys.argv[4:])))
