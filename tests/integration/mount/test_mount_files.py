"""File contents: written on one mount, and checked on another."""

import errno
import mmap
import os
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from file_trees import MIB
from harness import wait_until
from mount_support import (FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE, KERNEL_VERSION,
                           Directories, allocate_range, expect_error, open_descriptor, run_program)


@pytest.mark.parametrize("size", [0, 1, 4097, MIB, 20 * MIB + 3])
def test_closed_file_is_whole_on_the_other_mount(directories: Directories, size: int) -> None:
    contents = random.randbytes(size)
    (directories[0] / "file").write_bytes(contents)
    assert (directories[1] / "file").stat().st_size == size
    assert (directories[1] / "file").read_bytes() == contents


def test_open_descriptor_sees_each_saved_change(directories: Directories) -> None:
    with (open_descriptor(directories[0] / "file", os.O_RDWR | os.O_CREAT) as writer,
          open_descriptor(directories[1] / "file", os.O_RDONLY) as reader):
        for size in (10, 10, 100_000, 100_000, 3, 5000):
            contents = random.randbytes(size)
            os.ftruncate(writer, min(size, os.fstat(writer).st_size))
            os.pwrite(writer, contents, 0)
            os.fsync(writer)
            assert os.pread(reader, MIB, 0) == contents
            assert os.fstat(reader).st_size == os.lseek(reader, 0, os.SEEK_END) == size


def test_writer_reads_its_buffered_bytes(directories: Directories) -> None:
    path = directories[0] / "file"
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as writer:
        os.pwrite(writer, b"tail", 6)
        assert path.stat().st_size == 10
        assert path.stat().st_blocks > 0
        assert path.read_bytes() == bytes(6) + b"tail"


@pytest.mark.parametrize("open_flags, write_flags", [(os.O_DSYNC, 0), (0, os.RWF_DSYNC)])
def test_synchronous_write_is_saved_when_it_returns(directories: Directories, open_flags: int,
                                                    write_flags: int) -> None:
    with open_descriptor(directories[0] / "file", os.O_WRONLY | os.O_CREAT | open_flags) as writer:
        os.pwritev(writer, [b"saved"], 0, write_flags)
        assert (directories[1] / "file").read_bytes() == b"saved"


def test_write_is_saved_without_fsync_or_close(directories: Directories) -> None:
    with open_descriptor(directories[0] / "log", os.O_WRONLY | os.O_CREAT) as writer:
        os.write(writer, b"line\n")
        wait_until(lambda: (directories[1] / "log").read_bytes() == b"line\n", "the line is saved",
                   timeout_s=20)


def test_exactly_one_exclusive_create_succeeds(directories: Directories) -> None:
    def try_create(path: Path) -> bool:
        try:
            path.touch(exist_ok=False)
        except FileExistsError:
            return False
        return True

    with ThreadPoolExecutor(4) as pool:
        for index in range(50):
            assert sum(pool.map(try_create, [directory / str(index) for directory in directories * 2])) == 1


def test_appends_from_two_mounts_keep_every_record(directories: Directories) -> None:
    def append_records(rank: int) -> list[bytes]:
        records = [f"{rank} {index} {'x' * index}\n".encode() for index in range(100)]
        with open_descriptor(directories[rank % 2] / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND) as writer:
            for index, record in enumerate(records):
                os.write(writer, record)
                if index % 10 == 0:
                    os.fsync(writer)
        return records

    with ThreadPoolExecutor(4) as pool:
        expected_records = list(pool.map(append_records, range(4)))
    lines = (directories[0] / "log").read_bytes().splitlines(keepends=True)
    assert sorted(lines, key=lambda line: line[:1]) == sum(expected_records, [])


def test_ranks_write_interleaved_unaligned_records(directories: Directories) -> None:
    rank_count, record_size = 8, 47_011
    contents = random.randbytes(rank_count * record_size * 50)

    def write_records(rank: int) -> None:
        with open_descriptor(directories[rank % 2] / "shared", os.O_WRONLY | os.O_CREAT) as writer:
            for offset in range(rank * record_size, len(contents), rank_count * record_size):
                os.pwrite(writer, contents[offset:offset + record_size], offset)

    with ThreadPoolExecutor(rank_count) as pool:
        list(pool.map(write_records, range(rank_count)))
    assert (directories[1] / "shared").read_bytes() == contents


def test_sparse_file_reports_its_holes(directories: Directories, tmp_path: Path) -> None:
    data_offset = 1 << 40
    with open_descriptor(directories[0] / "sparse", os.O_WRONLY | os.O_CREAT) as writer:
        os.pwrite(writer, b"data", data_offset)
        os.ftruncate(writer, 2 * data_offset)
    with open_descriptor(directories[1] / "sparse", os.O_RDONLY) as reader:
        assert os.fstat(reader).st_blocks * 512 == 4096
        assert os.lseek(reader, 0, os.SEEK_DATA) == data_offset
        hole_offset = os.lseek(reader, data_offset, os.SEEK_HOLE)
        assert hole_offset == data_offset + 4
        with expect_error(errno.ENXIO):
            os.lseek(reader, hole_offset, os.SEEK_DATA)
        assert os.pread(reader, 8, data_offset - 2) == b"\0\0data\0\0"
    run_program("cp", directories[1] / "sparse", tmp_path)
    with open_descriptor(tmp_path / "sparse", os.O_RDONLY) as reader:
        assert os.pread(reader, 4, data_offset) == b"data"
    (tmp_path / "sparse").unlink()


def test_fallocate_punches_zeroes_and_extends(directories: Directories) -> None:
    (directories[0] / "file").write_bytes(b"0123456789")
    with open_descriptor(directories[0] / "file", os.O_WRONLY) as writer:
        allocate_range(writer, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 1, 2)
        allocate_range(writer, 0, 0, 5)
        allocate_range(writer, FALLOC_FL_KEEP_SIZE, 0, MIB)
        allocate_range(writer, FALLOC_FL_ZERO_RANGE, 8, 3)
        allocate_range(writer, 0, 0, 12)
    assert (directories[1] / "file").read_bytes() == b"0" + bytes(2) + b"34567" + bytes(4)


def test_unlinked_file_stays_usable_while_it_is_open(directories: Directories) -> None:
    (directories[0] / "file").write_bytes(b"contents")
    with open_descriptor(directories[1] / "file", os.O_RDWR) as descriptor:
        (directories[0] / "file").unlink()
        assert not list(directories[1].iterdir())
        os.pwrite(descriptor, b"C", 0)
        os.fsync(descriptor)
        assert os.pread(descriptor, 100, 0) == b"Contents"
        assert os.fstat(descriptor).st_nlink == 0


def check_shared_mapping(mapped_path: Path, other_path: Path) -> None:
    other_path.write_bytes(bytes(3 * mmap.PAGESIZE))
    with open_descriptor(mapped_path, os.O_RDWR | os.O_APPEND) as descriptor:
        with mmap.mmap(descriptor, 0) as mapping:
            mapping[4090:4100] = b"0123456789"
            mapping.flush()
            assert other_path.read_bytes()[4090:4100] == b"0123456789"
            mapping[:4] = b"last"
    contents = other_path.read_bytes()
    assert (contents[:4], len(contents)) == (b"last", 3 * mmap.PAGESIZE)
    other_path.write_bytes(b"new".ljust(len(contents)))
    with open_descriptor(mapped_path, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        assert mapping[:4] == b"new "


@pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="shared mmap with direct I/O needs Linux 6.6")
def test_shared_mapping(directories: Directories) -> None:
    check_shared_mapping(directories[0] / "file", directories[1] / "file")


def test_program_runs_from_the_mount(directories: Directories) -> None:
    shutil.copy("/bin/echo", directories[0])
    assert run_program(directories[1] / "echo", "text") == b"text\n"
