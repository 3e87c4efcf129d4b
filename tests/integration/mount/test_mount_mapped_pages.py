"""Reads, writes and saves beside the pages of a shared mapping."""

import contextlib
import errno
import mmap
import os
import random
import signal
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import wait_until
from kernel_reads import (IOCB_CMD_PREAD, IORING_OP_READ, get_address, is_io_uring_available,
                          read_with_sendfile, run_io_uring_request, run_libaio_request)
from known_issues import check_outcome, mark_known_issue
from mount_support import (FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, KERNEL_VERSION, allocate_range,
                           expect_error, mount_in_foreground, open_descriptor, open_outside_quota,
                           pause_processes, start_python, wait_for_blocked_request)
from test_mount_compound_open import read_request_counts

pytestmark = pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="shared mmap with direct I/O needs Linux 6.6")

MIB = 1 << 20
# Each mmap call makes the kernel drop the file's pages.
MAP_LOOP = """
import mmap, os, sys, time
descriptor = os.open(sys.argv[1], os.O_RDONLY)
print()
while True:
    mmap.mmap(descriptor, 1, prot=mmap.PROT_READ).close()
    time.sleep(float(sys.argv[2]))
"""
# The mmap module would call fstat first.
MAP_ONCE = """
import ctypes, mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
print()
input()
ctypes.CDLL(None).mmap(None, ctypes.c_size_t(1), mmap.PROT_READ, mmap.MAP_SHARED, descriptor, None)
"""
STORE_LOOP = """
import mmap, os, select, sys
counter = memoryview(mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 8)).cast("Q")
print()
store_count = 0
while not select.select([sys.stdin], [], [], 0)[0]:
    for _ in range(100):
        counter[0] += 1
    store_count += 100
print(store_count - counter[0])
"""
# Unlike fsync, sync_file_range starts a write-back while a write holds the inode's lock.
WRITE_BACK_LOOP = """
import ctypes, os, sys
SYNC_FILE_RANGE_WRITE = 2
descriptor = os.open(sys.argv[1], os.O_RDONLY)
library = ctypes.CDLL(None)
print()
while True:
    library.sync_file_range(descriptor, ctypes.c_int64(0), ctypes.c_int64(0), SYNC_FILE_RANGE_WRITE)
    os.fstat(descriptor)
"""


@contextlib.contextmanager
def map_new_file(path, size):
    with open_descriptor(path, os.O_RDWR | os.O_CREAT) as descriptor:
        os.ftruncate(descriptor, size)
        with mmap.mmap(descriptor, size) as mapping:
            yield mapping


def read_at_position(descriptor, buffer, offset):
    with open(descriptor, "rb", buffering=0, closefd=False) as file:
        file.seek(offset)
        return file.readinto(buffer)


def read_into_segments(descriptor, buffer, offset):
    return os.preadv(descriptor, [buffer[:5000], buffer[5000:]], offset)


def read_with_libaio(descriptor, buffer, offset):
    return run_libaio_request(IOCB_CMD_PREAD, descriptor, buffer, offset)


def read_with_io_uring(descriptor, buffer, offset):
    if not is_io_uring_available():
        pytest.skip("the kernel refuses io_uring")
    return run_io_uring_request(
        struct.pack("=B3xiQQI36x", IORING_OP_READ, descriptor, offset, get_address(buffer), len(buffer)))


@pytest.mark.parametrize("read_block", [
    read_at_position, read_into_segments,
    *(pytest.param(function, marks=pytest.mark.xfail(
        reason="Known issue: an asynchronous read into a shared mapping can be lost", raises=AssertionError,
        strict=False)) for function in (read_with_libaio, read_with_io_uring))])
def test_read_into_a_mapping_is_saved(directories, read_block):
    block_size = 2 * MIB
    expected = random.randbytes(8 * block_size)
    (directories[0] / "input").write_bytes(expected)
    with (open_descriptor(directories[0] / "input", os.O_RDONLY) as source,
          map_new_file(directories[0] / "output", len(expected)) as mapping,
          start_python(MAP_LOOP, directories[0] / "output", "0.002") as mapper):
        mapper.stdout.readline()
        for offset in range(0, len(expected), block_size):
            with memoryview(mapping)[offset:offset + block_size] as block:
                assert read_block(source, block, offset) == block_size
        mapping.flush()
    is_equal = (directories[1] / "output").read_bytes() == expected
    assert is_equal


@pytest.mark.parametrize("map_interval_s", ["0", "0.0001", "0.0005", "0.002"])
def test_read_into_a_mapping_ends_beside_constant_invalidations(directories, map_interval_s):
    """Without leases, each read of a page costs one request."""
    expected = random.randbytes(2 * MIB)
    path = directories[0] / "output"
    (directories[0] / "input").write_bytes(expected)
    with (open_descriptor(directories[0] / "input", os.O_RDONLY) as source,
          map_new_file(path, len(expected)) as mapping, contextlib.ExitStack() as stack):
        for _ in range(3):
            stack.enter_context(start_python(MAP_LOOP, path, map_interval_s)).stdout.readline()
        start_counts = read_request_counts(path)
        assert read_into_segments(source, memoryview(mapping), 0) == len(expected)
        assert (read_request_counts(path) - start_counts).total() < 8 * len(expected) // mmap.PAGESIZE
        mapping.flush()
    is_equal = (directories[1] / "output").read_bytes() == expected
    assert is_equal


@pytest.mark.parametrize("has_second_mapping", [
    False, pytest.param(True, marks=mark_known_issue("mmap detaches pinned pages without a request"))])
def test_read_from_another_mount_into_a_mapping_is_saved(shared_cluster, directories, mount_point,
                                                         has_second_mapping):
    (directories[0] / "input").write_bytes(b"new")
    source_mount = mount_in_foreground(shared_cluster, mount_point)

    def finish_read():
        mapping.flush()
        if has_second_mapping:
            mapper.communicate("\n")
        pause.close()

    with (open_descriptor(mount_point / directories[0].name / "input", os.O_RDONLY | os.O_DIRECT) as source,
          map_new_file(directories[0] / "output", 3) as mapping,
          start_python(MAP_ONCE, directories[0] / "output") as mapper, contextlib.ExitStack() as pause):
        mapper.stdout.readline()
        pause.enter_context(pause_processes(source_mount.pid))
        assert run_libaio_request(IOCB_CMD_PREAD, source, mapping, 0, after_submission=finish_read) == 3
        mapping.flush()
    check_outcome((directories[1] / "output").read_bytes(), b"new")


def copy_to_unaligned_offset(descriptor):
    with open(os.readlink(f"/proc/self/fd/{descriptor}") + ".copy", "wb") as copy:
        assert os.copy_file_range(descriptor, copy.fileno(), 1, mmap.PAGESIZE, 1) == 1


@pytest.mark.parametrize("use_file", [
    pytest.param(copy_to_unaligned_offset, id="copy_file_range"),
    pytest.param(os.fstat, id="fstat"),
    pytest.param(lambda descriptor: Path(f"/proc/self/fd/{descriptor}").resolve().read_bytes(), id="open"),
    pytest.param(lambda descriptor: os.pwrite(descriptor, b"x", mmap.PAGESIZE), id="pwrite"),
    pytest.param(lambda descriptor: allocate_range(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                                   mmap.PAGESIZE, 1), id="fallocate"),
    pytest.param(lambda descriptor: os.lseek(descriptor, 0, os.SEEK_HOLE), id="lseek"),
    pytest.param(lambda descriptor: os.utime(descriptor, (1, 1)), id="futimens"),
])
def test_call_on_a_mapped_file_keeps_its_pinned_pages(shared_cluster, directories, mount_point, use_file):
    (directories[0] / "input").write_bytes(b"new")
    source_mount = mount_in_foreground(shared_cluster, mount_point)

    def finish_read():
        mapping.flush()
        use_file(output)
        pause.close()

    with (open_descriptor(mount_point / directories[0].name / "input", os.O_RDONLY | os.O_DIRECT) as source,
          map_new_file(directories[0] / "output", 2 * mmap.PAGESIZE) as mapping,
          open_descriptor(directories[0] / "output", os.O_RDWR) as output,
          memoryview(mapping)[:3] as buffer, contextlib.ExitStack() as pause):
        assert mapping[mmap.PAGESIZE] == 0
        pause.enter_context(pause_processes(source_mount.pid))
        assert run_libaio_request(IOCB_CMD_PREAD, source, buffer, 0, after_submission=finish_read) == 3
        mapping.flush()
    assert (directories[1] / "output").read_bytes()[:3] == b"new"


def test_pages_are_as_new_as_the_time_that_fstat_returned(directories):
    path = directories[0] / "file"
    path.write_bytes(b"000")
    source = ("import os, sys\nfile = os.open(sys.argv[1], os.O_WRONLY | os.O_SYNC)\n"
              "for index in range(1, 300):\n"
              "    os.pwrite(file, b'%03d' % index, 0)\n"
              "    print(os.fstat(file).st_mtime_ns)")
    first_indexes = {}
    with (open_descriptor(path, os.O_RDWR) as reader, mmap.mmap(reader, 3) as mapping,
          start_python(source, directories[1] / "file") as writer):
        while writer.poll() is None:
            first_indexes.setdefault(os.fstat(reader).st_mtime_ns, int(mapping[:]))
        times = list(map(int, writer.stdout))
    assert len(times) == 299
    assert [index for index, time in enumerate(times, 1) if first_indexes.get(time, index) < index] == []


def test_handled_signal_does_not_fail_a_page_fault(start_cluster):
    source = """
import mmap, os, signal, sys
signal.signal(signal.SIGINT, lambda *_: None)
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 4, prot=mmap.PROT_READ)
print()
input()
os.write(1, mapping)
"""
    cluster = start_cluster(storage_count=1)
    cluster.write_file("/file", b"data" * 100_000)
    with start_python(source, cluster.mount() / "file") as reader:
        reader.stdout.readline()
        with pause_processes(cluster.list_nodes()["storage-0"]["pid"]):
            print(file=reader.stdin, flush=True)
            wait_for_blocked_request(reader)
            reader.send_signal(signal.SIGINT)
            with contextlib.suppress(subprocess.TimeoutExpired):
                reader.wait(1)
        assert (reader.stdout.read(), reader.wait()) == ("data", 0)


def test_failed_read_into_a_locked_page_does_not_block_the_mount(start_cluster, shared_cluster, directories,
                                                                 mount_point, tmp_path):
    """The page belongs to a second mount, so that its resumption ends a failed run's wait."""
    cluster = start_cluster(storage_count=1)
    cluster.write_file("/input", bytes(range(256)) * 4096)
    directory = cluster.mount("--log-file", tmp_path / "log", "--unavailable-timeout", "2s")
    page_owner = mount_in_foreground(shared_cluster, mount_point)
    mapped_path = mount_point / directories[0].name / "output"
    cluster.run_local("kill", "storage-0")

    def lock_page_and_call_mount():
        with ThreadPoolExecutor(1) as pool, pause_processes(page_owner.pid):
            print(file=mapper.stdin, flush=True)
            channel_path = Path(f"/proc/{mapper.pid}/wchan")
            wait_until(lambda: channel_path.read_text().startswith(("folio_", "fuse_")),
                       "an invalidation has locked the page")
            wait_until(lambda: "a request of thread" in (tmp_path / "log").read_text(), "the read has failed")
            assert pool.submit(os.listdir, directory).result(30)

    with (open_descriptor(directory / "input", os.O_RDONLY | os.O_DIRECT) as source,
          map_new_file(mapped_path, mmap.PAGESIZE) as mapping,
          start_python(MAP_ONCE, mapped_path) as mapper):
        mapper.stdout.readline()
        with expect_error(errno.EIO):
            run_libaio_request(IOCB_CMD_PREAD, source, mapping, 0, after_submission=lock_page_and_call_mount)


@pytest.mark.parametrize("call", ["pwrite", "copy_file_range", "fallocate"])
def test_change_and_stores_in_one_page_both_last(directories, call):
    path = directories[0] / "file"
    path.write_bytes(bytes(mmap.PAGESIZE))
    (directories[0] / "source").write_bytes(bytes(range(256)))
    with (open_descriptor(path, os.O_RDWR) as descriptor, start_python(STORE_LOOP, path) as storer,
          open_descriptor(directories[0] / "source", os.O_RDONLY) as source):
        storer.stdout.readline()
        for value in range(1, 100):
            if call == "copy_file_range":
                assert os.copy_file_range(source, descriptor, 1, value, 2048) == 1
            else:
                os.pwrite(descriptor, bytes([value]), 2048)
            if call == "fallocate":
                allocate_range(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 2048, 1)
            os.fsync(descriptor)
            assert os.pread(descriptor, 1, 2048)[0] == (0 if call == "fallocate" else value)
        lost_store_count = int(storer.communicate("\n")[0])
        assert lost_store_count == 0


@pytest.mark.parametrize("flags", [0, os.O_APPEND], ids=["write", "append"])
def test_extension_and_stores_in_one_page_both_last(directories, flags):
    path = directories[0] / "file"
    path.write_bytes(bytes(8))
    records = [b"%07d\n" % index for index in range(80)]
    with (start_python(STORE_LOOP, path) as storer, start_python(WRITE_BACK_LOOP, path) as flusher,
          open_descriptor(path, os.O_WRONLY | flags) as writer):
        storer.stdout.readline()
        flusher.stdout.readline()
        os.lseek(writer, 0, os.SEEK_END)
        for record in records:
            os.write(writer, record)
        os.fsync(writer)
        lost_store_count = int(storer.communicate("\n")[0])
    assert lost_store_count == 0
    assert (directories[1] / "file").read_bytes()[8:].splitlines(keepends=True) == records


def test_close_of_a_read_only_descriptor_saves_the_stores(directories):
    with map_new_file(directories[0] / "file", 3) as mapping:
        with open_descriptor(directories[0] / "file", os.O_RDONLY):
            mapping[:] = b"new"
        assert (directories[1] / "file").read_bytes() == b"new"


def test_time_that_is_set_after_a_store_lasts(directories):
    with map_new_file(directories[0] / "file", 3) as mapping:
        mapping[:] = b"new"
        os.utime(directories[0] / "file", (1, 1))
    assert (directories[1] / "file").stat().st_mtime == 1


def test_failed_save_removes_its_bytes_from_the_pages(shared_cluster, directories):
    path = directories[0] / "file"
    path.write_bytes(b"old")
    shared_cluster.run("quota", "set", f"ridge:/{directories[0].name}", "--bytes", "64K")
    with open_descriptor(path, os.O_RDONLY) as reader, mmap.mmap(reader, 3, prot=mmap.PROT_READ) as mapping:
        with expect_error(errno.EDQUOT), open(open_outside_quota(path, os.O_WRONLY), "wb") as writer:
            os.write(writer.fileno(), b"n" * (MIB // 2))
            # It caches the page, unless the background save has already failed.
            with contextlib.suppress(OSError):
                read_with_sendfile(reader)
        assert (mapping[:], read_with_sendfile(reader)) == (b"old", b"old")


def test_save_waits_for_a_mount_that_writes_dirty_pages_back(start_cluster):
    resume_source = ("import os, signal, sys, time\ninput()\ntime.sleep(6)\n"
                     "for pid in sys.argv[1:]: os.kill(int(pid), signal.SIGCONT)")
    cluster = start_cluster(storage_count=2)
    pids = [node["pid"] for name, node in cluster.list_nodes().items() if name.startswith("storage")]
    path, other_path = cluster.mount("--write-buffer", "16M") / "file", cluster.mount() / "file"
    # A process that is started later would close the inherited descriptors, which writes the page back.
    with (start_python(resume_source, *pids) as resumer, map_new_file(path, MIB) as mapping,
          open_descriptor(other_path, os.O_WRONLY) as writer,
          open_descriptor(path.with_name("filler"), os.O_WRONLY | os.O_CREAT) as filler):
        os.pwrite(writer, b"x", MIB - 1)
        os.fsync(writer)
        mapping[0] = mapping[-1]
        # The write-back waits for buffer space for longer than a content lease lasts.
        with pause_processes(*pids):
            print(file=resumer.stdin, flush=True)
            os.write(filler, mmap.mmap(-1, 16 * MIB))
            allocate_range(writer, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, MIB - 1, 1)
            assert mapping[-1] == 0


@pytest.mark.slow
def test_save_waits_for_a_write_back_of_over_30_seconds(start_cluster):
    resume_source = ("import os, signal, sys, time\ninput()\ntime.sleep(45)\n"
                     "for pid in sys.argv[1:]: os.kill(int(pid), signal.SIGCONT)")
    cluster = start_cluster(storage_count=2)
    pids = [node["pid"] for name, node in cluster.list_nodes().items() if name.startswith("storage")]
    path = cluster.mount("--write-buffer", "16M", "--unavailable-timeout", "3m") / "file"
    other_path = cluster.mount() / "file"
    path.write_bytes(bytes(MIB))
    # A process that is started later would close the inherited descriptors, which writes the page back.
    with (start_python(resume_source, *pids) as resumer, open_descriptor(path, os.O_RDWR) as descriptor,
          mmap.mmap(descriptor, MIB) as mapping, open_descriptor(other_path, os.O_WRONLY) as writer,
          open_descriptor(path.with_name("filler"), os.O_WRONLY | os.O_CREAT) as filler):
        os.pwrite(writer, b"x", MIB - 1)
        os.fsync(writer)
        mapping[0] = mapping[-1]
        # The filler occupies the write buffer, so the write-back waits for the storage servers.
        with pause_processes(*pids):
            print(file=resumer.stdin, flush=True)
            os.write(filler, mmap.mmap(-1, 16 * MIB))
            allocate_range(writer, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, MIB - 1, 1)
            last_byte = mapping[-1]
    assert last_byte == 0
