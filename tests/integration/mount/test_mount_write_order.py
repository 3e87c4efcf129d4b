"""A mount's buffered writes and the calls of other clients take effect in their order, without fsync."""

import contextlib
import errno
import mmap
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from api.api_environment import ridgefs
from mount_support import (expect_error, mount_in_foreground, open_descriptor, pause_processes, run_program,
                           start_python)

MIB = 1 << 20
CONTENT_LEASE_WAIT_S = 3
OPEN_RELEASE_WAIT_S = 8
EXPIRING_WRITER_SCRIPT = """
import errno, os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
size = os.fstat(descriptor).st_size
print("opened", flush=True)
input()
os.pwrite(descriptor, b"late", size)
print("written", flush=True)
input()
try:
    os.fsync(descriptor)
except OSError as error:
    print(errno.errorcode[error.errno])
"""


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


def test_assigned_time_replaces_that_of_an_unsaved_write(directories):
    with open(directories[0] / "file", "wb", 0) as file:
        file.write(b"data")
        os.utime(directories[1] / "file", (10**9, 10**9))
    assert (directories[1] / "file").stat().st_mtime == 10**9


def test_mode_change_follows_an_unsaved_write(directories):
    with open(directories[0] / "file", "wb", 0) as file:
        file.write(b"data")
        (directories[1] / "file").chmod(0o444)
        assert (directories[1] / "file").read_bytes() == b"data"


def test_append_follows_an_unsaved_write(directories):
    with open(directories[0] / "file", "wb", 0) as file:
        file.write(b"header")
        with open(directories[1] / "file", "ab") as log:
            log.write(b"line")
    assert (directories[0] / "file").read_bytes() == b"headerline"


def test_put_replaces_an_unsaved_write(shared_cluster, directories):
    file_system = ridgefs.RidgeFileSystem(config=str(shared_cluster.config_path))
    path = f"/{directories[0].name}/file"
    file_system.pipe_file(path, b"")
    with open(directories[0] / "file", "r+b", 0) as file:
        file.write(b"earlier")
        file_system.pipe_file(path, b"put")
    assert (directories[1] / "file").read_bytes() == b"put"


def test_saved_store_replaces_an_unsaved_write(directories):
    with open_on_both(directories, b"....") as (first, second), mmap.mmap(second, 4) as mapping:
        os.pwrite(first, b"fill", 0)
        mapping[:] = b"data"
        mapping.flush()
    assert (directories[0] / "file").read_bytes() == b"data"


@pytest.mark.parametrize("reopens_file", [False, True])
def test_mapping_shows_each_overwrite_after_any_number_of_unread_ones(directories, reopens_file):
    (directories[0] / "file").write_bytes(b"\0")
    values = iter(range(1, 256))
    with open(directories[0] / "file", "r+b", 0) as writer:
        for _ in range(8 if reopens_file else 1):
            with (open(directories[1] / "file", "rb") as reader,
                  mmap.mmap(reader.fileno(), 1, prot=mmap.PROT_READ) as mapping):
                for save_count in [1, 1, 3, 1, 2]:
                    for _ in range(save_count):
                        value = next(values)
                        os.pwrite(writer.fileno(), bytes([value]), 0)
                        os.fsync(writer.fileno())
                    assert mapping[0] == value
                os.pwrite(writer.fileno(), bytes([next(values)]), 0)
                os.fsync(writer.fileno())


def test_recall_does_not_divide_a_long_writev(directories):
    """The kernel splits it into requests of 256 segments."""
    record = b"a" * 599 + b"\n"
    segments = [bytes([byte]) for byte in record]

    def append_records(descriptor, other_append):
        count = 0
        while not other_append.done():
            count += os.writev(descriptor, segments) // len(record)
        return count

    def append_line(path):
        time.sleep(0.005)
        with open(path, "ab") as file:
            file.write(b"b\n")

    with ThreadPoolExecutor(1) as executor:
        for index in range(60):
            path = directories[0] / str(index)
            with open_descriptor(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) as descriptor:
                other_append = executor.submit(append_line, directories[1] / str(index))
                count = append_records(descriptor, other_append)
            other_append.result()
            assert sorted(path.read_bytes().splitlines(True)) == [record] * count + [b"b\n"]


@pytest.mark.parametrize(("segment_count", "segment_size", "record_count"), [(1000, 1, 200), (250, 4000, 60)])
def test_background_save_does_not_divide_a_long_writev(directories, segment_count, segment_size,
                                                       record_count):
    """Two mounts append, while reads, closes, full chunks and the timer start saves on both."""
    paths = [directory / "file" for directory in directories]
    paths[0].touch()
    records = [letter * (segment_count * segment_size - 1) + b"\n" for letter in (b"a", b"b")]

    def append_records(path, record):
        view = memoryview(record)
        segments = [view[offset:offset + segment_size] for offset in range(0, len(record), segment_size)]
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
            for _ in range(record_count):
                assert os.writev(descriptor, segments) == len(record)

    with ThreadPoolExecutor(2) as executor:
        writers = [executor.submit(append_records, path, record) for path, record in zip(paths, records)]
        while not all(writer.done() for writer in writers):
            for path in paths:
                with open_descriptor(path, os.O_RDWR) as descriptor:
                    os.pread(descriptor, 1, 0)
    for writer in writers:
        writer.result()
    lines = paths[0].read_bytes().splitlines(True)
    assert [len(lines), *map(lines.count, records)] == [2 * record_count, record_count, record_count]


def test_part_of_an_append_that_ends_early_is_saved(directories):
    """The limit ends the call after the first request."""
    program = """if True:
        import os, resource, sys
        resource.setrlimit(resource.RLIMIT_FSIZE, (256, 256))
        descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT | os.O_APPEND)
        assert os.writev(descriptor, [b"a"] * 600) == 256
        assert os.pread(descriptor, 600, 0) == b"a" * 256
    """
    subprocess.run([sys.executable, "-c", program, directories[0] / "file"], check=True)
    assert (directories[1] / "file").read_bytes() == b"a" * 256


@pytest.mark.parametrize(
    ("change_file", "expected"),
    [
        (lambda descriptor: os.pwrite(descriptor, b"data", 2), b"fidata"),
        (lambda descriptor: os.ftruncate(descriptor, 0), b""),
        (lambda descriptor: os.pwrite(descriptor, os.pread(descriptor, 4, 0)[:2] + b"ne", 0), b"fine"),
    ],
    ids=["write", "truncate", "sieve"],
)
def test_change_follows_the_unsaved_write_of_a_paused_mount(shared_cluster, directories, mount_point,
                                                            change_file, expected):
    process = mount_in_foreground(shared_cluster, mount_point)
    with (open_on_both((mount_point / directories[0].name, directories[1]), b"....") as (first, second),
          ThreadPoolExecutor(1) as executor):
        os.pwrite(first, b"fill", 0)
        with pause_processes(process.pid):
            change = executor.submit(lambda: (change_file(second), os.fsync(second)))
            time.sleep(CONTENT_LEASE_WAIT_S + 1)
        change.result()
        os.fsync(first)
    assert (directories[0] / "file").read_bytes() == expected


def test_resumed_mount_saves_its_other_bytes_and_its_later_writes(shared_cluster, directories, mount_point):
    def write_on_other_mount():
        with open(directories[1] / "file", "r+b", 0) as second:
            os.pwrite(second.fileno(), b"bbbb", 2)

    process = mount_in_foreground(shared_cluster, mount_point)
    (directories[0] / "file").touch()
    with (open(mount_point / directories[0].name / "file", "r+b", 0) as first,
          ThreadPoolExecutor(1) as executor):
        first.write(b"aaaaaaaa")
        with pause_processes(process.pid):
            other_write = executor.submit(write_on_other_mount)
            time.sleep(CONTENT_LEASE_WAIT_S + 1)
        other_write.result()
        os.pwrite(first.fileno(), b"c", 3)
        os.fsync(first)
        os.pwrite(first.fileno(), b"d", 4)
        assert os.pread(first.fileno(), 8, 0) == b"aabcdbaa"
    assert (directories[0] / "file").read_bytes() == b"aabcdbaa"


@pytest.mark.slow
def test_expired_mount_saves_only_the_files_that_nobody_has_changed(shared_cluster, directories, mount_point):
    process = mount_in_foreground(shared_cluster, mount_point)
    paths = [mount_point / directories[0].name / name for name in ("changed", "unused", "saved")]
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(1) as executor:
        flags = os.O_RDWR | os.O_CREAT
        unused, saved = (stack.enter_context(open_descriptor(path, flags)) for path in paths[1:])
        changed = os.open(paths[0], flags)
        other = stack.enter_context(open_descriptor(directories[1] / "saved", os.O_RDWR))
        os.pwrite(changed, b"fill", 0)
        os.pwrite(unused, b"kept", 0)
        with pause_processes(process.pid):
            os.truncate(directories[1] / "changed", 1)
            os.pwrite(other, b"fill", 0)
            later_write = executor.submit(os.pwrite, saved, b"data", 0)
            time.sleep(0.1)
        assert later_write.result() == 4
        os.fsync(saved)
        os.fsync(unused)
        with expect_error(errno.EIO):
            os.fsync(changed)
        with contextlib.suppress(OSError):
            os.close(changed)
    assert [(directories[1] / path.name).read_bytes() for path in paths] == [b"\0", b"kept", b"data"]


@pytest.mark.slow
def test_expired_write_fails_after_a_change_that_kept_the_saved_bytes(shared_cluster, directories,
                                                                      mount_point):
    def truncate_and_restore_time(path):
        status = path.stat()
        os.truncate(path, status.st_size)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))

    changes = {"truncate": lambda path: os.truncate(path, len(b"header")),
               "restored_time": truncate_and_restore_time,
               "empty": lambda path: path.write_bytes(b""),
               "punch": lambda path: run_program("fallocate", "--punch-hole", "-o", "6", "-l", "4", path),
               "utime": lambda path: os.utime(path, (10**9, 10**9))}
    saved_contents = {name: b"" if name == "empty" else b"header" for name in changes}
    process = mount_in_foreground(shared_cluster, mount_point)
    for name, contents in saved_contents.items():
        (directories[1] / name).write_bytes(contents)
    with contextlib.ExitStack() as stack:
        # A child of this process would close the descriptors, which waits for the paused mount.
        writers = {name: stack.enter_context(start_python(EXPIRING_WRITER_SCRIPT,
                                                          mount_point / directories[0].name / name))
                   for name in changes}
        assert all(writer.stdout.readline() == "opened\n" for writer in writers.values())
        for writer in writers.values():
            print(file=writer.stdin, flush=True)
        assert all(writer.stdout.readline() == "written\n" for writer in writers.values())
        with pause_processes(process.pid):
            for name, change_file in changes.items():
                change_file(directories[1] / name)
            # The last close on the other mount must reach the shard, or its open would refuse the writes.
            time.sleep(OPEN_RELEASE_WAIT_S)
        outputs = {name: writer.communicate("\n")[0] for name, writer in writers.items()}
    assert {name: (directories[1] / name).read_bytes() for name in changes} == saved_contents
    assert outputs == dict.fromkeys(changes, "EIO\n")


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
