"""Calls on two mounts that have a file open for writing take effect in their order, without fsync."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from known_issues import check_outcome, mark_known_issue
from mount_support import mount_in_foreground, pause_processes

MIB = 1 << 20


@contextlib.contextmanager
def open_on_both(directories, contents=b""):
    (directories[0] / "file").write_bytes(contents)
    with open(directories[0] / "file", "r+b", 0) as first, open(directories[1] / "file", "r+b", 0) as second:
        yield first.fileno(), second.fileno()


def test_later_write_replaces_an_unsaved_fill(directories):
    """Parallel HDF5 has one rank write fill values, and only a barrier before the ranks' data."""
    with open_on_both(directories) as descriptors:
        for index in range(10):
            filler, writer = descriptors if index % 3 else reversed(descriptors)
            os.pwrite(filler, b"fillfill", 8 * index)
            os.pwrite(writer, b"data", 8 * index + 4)
            os.fsync(writer)
            os.fsync(filler)
    assert (directories[0] / "file").read_bytes() == b"filldata" * 10


def test_rewritten_span_keeps_an_unsaved_write(directories):
    """ROMIO's data sieving reads and rewrites the bytes between its own."""
    with open_on_both(directories, b"...") as (first, second):
        os.pwrite(first, b"b", 1)
        span = os.pread(second, 3, 0)
        os.fsync(first)
        os.pwrite(second, b"a" + span[1:2] + b"c", 0)
    assert (directories[0] / "file").read_bytes() == b"abc"


@pytest.mark.parametrize(
    ("change_file", "expected"),
    [
        (lambda descriptor, _: os.ftruncate(descriptor, 2), b"ab"),
        (lambda descriptor, source: os.copy_file_range(source, descriptor, 4, 0, 0), b"copy"),
    ],
    ids=["truncate", "copy"],
)
def test_later_change_replaces_an_unsaved_write(directories, change_file, expected):
    (directories[1] / "source").write_bytes(b"copy")
    with open_on_both(directories) as (first, second), open(directories[1] / "source", "rb") as source:
        os.pwrite(first, b"abcd", 0)
        change_file(second, source.fileno())
        os.fsync(second)
    assert (directories[0] / "file").read_bytes() == expected


def test_truncation_by_path_replaces_an_unsaved_write(directories):
    with open(directories[0] / "file", "wb", 0) as file:
        file.write(b"abcd")
        os.truncate(directories[1] / "file", 2)
    assert (directories[0] / "file").read_bytes() == b"ab"


def test_append_follows_an_unsaved_write(directories):
    with open(directories[0] / "file", "wb", 0) as file:
        file.write(b"header")
        with open(directories[1] / "file", "ab") as log:
            log.write(b"line")
    assert (directories[0] / "file").read_bytes() == b"headerline"


def test_resumed_mount_does_not_use_its_expired_claim(shared_cluster, directories, mount_point):
    process = mount_in_foreground(shared_cluster, mount_point)
    with (open_on_both((mount_point / directories[0].name, directories[1])) as (first, second),
          ThreadPoolExecutor(1) as executor):
        with pause_processes(process.pid):
            os.pwrite(second, b"fill", 0)
            write = executor.submit(os.pwrite, first, b"data", 0)
            time.sleep(0.1)
        assert write.result() == 4
        os.fsync(first)
    assert (directories[0] / "file").read_bytes() == b"data"


def test_later_write_replaces_the_unsaved_write_of_a_paused_mount(shared_cluster, directories, mount_point):
    process = mount_in_foreground(shared_cluster, mount_point)
    with open_on_both((mount_point / directories[0].name, directories[1])) as (first, second):
        os.pwrite(first, b"fill", 0)
        with pause_processes(process.pid):
            os.pwrite(second, b"data", 0)
            os.fsync(second)
    assert (directories[0] / "file").read_bytes() == b"data"


def test_resumed_mount_saves_its_other_bytes_and_its_later_writes(shared_cluster, directories, mount_point):
    process = mount_in_foreground(shared_cluster, mount_point)
    (directories[0] / "file").touch()
    with open(mount_point / directories[0].name / "file", "r+b", 0) as first:
        first.write(b"aaaaaaaa")
        with pause_processes(process.pid), open(directories[1] / "file", "r+b", 0) as second:
            os.pwrite(second.fileno(), b"bbbb", 2)
        os.pwrite(first.fileno(), b"c", 3)
        os.fsync(first)
        os.pwrite(first.fileno(), b"d", 4)
        assert os.pread(first.fileno(), 8, 0) == b"aabcdbaa"
    assert (directories[0] / "file").read_bytes() == b"aabcdbaa"


@mark_known_issue("only a saved write supersedes the writes of a silent mount", is_deterministic=False)
def test_truncation_replaces_the_unsaved_write_of_a_paused_mount(shared_cluster, directories, mount_point):
    process = mount_in_foreground(shared_cluster, mount_point)
    with open_on_both((mount_point / directories[0].name, directories[1])) as (first, second):
        os.pwrite(first, b"fill", 0)
        with pause_processes(process.pid):
            os.ftruncate(second, 0)
    check_outcome((directories[0] / "file").read_bytes(), b"")


@pytest.mark.parametrize("header_size", [8, 2 * MIB])
def test_header_is_not_saved_before_its_records(directories, header_size):
    """Classic netCDF and HDF5's SWMR mode append a record, and then count it in the header."""
    record = b"r" * 200_000
    (directories[0] / "file").write_bytes(bytes(8))
    with open(directories[0] / "file", "r+b", 0) as writer, open(directories[1] / "file", "rb", 0) as reader:
        saved_offsets = {0}
        offset = 8 * MIB
        while len(saved_offsets) < 4:
            os.pwrite(writer.fileno(), record, offset)
            os.pwrite(writer.fileno(), offset.to_bytes(8, "big").ljust(header_size), 0)
            offset += len(record)
            time.sleep(0.05)
            if saved_offset := int.from_bytes(os.pread(reader.fileno(), 8, 0), "big"):
                assert os.pread(reader.fileno(), len(record), saved_offset).count(b"r") == len(record)
                saved_offsets.add(saved_offset)
