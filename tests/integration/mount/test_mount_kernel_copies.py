"""Calls that use the kernel's cached size or pages, on a descriptor that was open before a remote save."""

import contextlib
import fcntl
import mmap
import os
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import termios
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import kernel_reads
import pytest
from harness import Cluster, wait_until
from mount_support import (Directories, is_stopped, mount_in_foreground, open_descriptor, requires_root,
                           run_program, start_python)

ReadFunction = Callable[[int], bytes]

VERSIONS = (b"first", b"later", b"the longest", b"end", random.randbytes(3 << 20), b"", b"after empty")
SPLICE_FUNCTIONS = [kernel_reads.read_with_sendfile, kernel_reads.read_with_splice]
ASYNCHRONOUS_FUNCTIONS = [
    kernel_reads.read_with_libaio,
    pytest.param(kernel_reads.read_with_io_uring, marks=pytest.mark.skipif(
        not kernel_reads.is_io_uring_available(), reason="the kernel refuses io_uring")),
]


def get_kernel_size(descriptor: int) -> int:
    """Returns the kernel's cached size of a file whose offset is zero. Unlike fstat, it changes nothing."""
    return struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]


@contextlib.contextmanager
def pause_process(process: subprocess.Popen[bytes]) -> Iterator[None]:
    process.send_signal(signal.SIGSTOP)
    try:
        wait_until(lambda: is_stopped(process.pid), "the process has stopped", interval_s=0.001)
        yield
    finally:
        process.send_signal(signal.SIGCONT)


def is_blocked(function: Callable[[Path], object], path: Path) -> bool:
    thread = threading.Thread(target=function, args=(path,))
    thread.start()
    thread.join(0.2)
    return thread.is_alive()


def check_each_version(directories: Directories, flags: int, read_function: ReadFunction) -> None:
    (directories[0] / "file").touch()
    with open_descriptor(directories[1] / "file", flags) as reader:
        for contents in VERSIONS:
            (directories[0] / "file").write_bytes(contents)
            assert read_function(reader) == contents


def test_copy_file_range_copies_the_saved_bytes(directories: Directories) -> None:
    check_each_version(directories, os.O_RDONLY, kernel_reads.read_with_copy_file_range)


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDONLY | os.O_DIRECT], ids=["buffered", "direct"])
@pytest.mark.parametrize("read_function", ASYNCHRONOUS_FUNCTIONS)
def test_asynchronous_read_returns_the_saved_bytes(directories: Directories, flags: int,
                                                   read_function: ReadFunction) -> None:
    check_each_version(directories, flags, read_function)


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDONLY | os.O_DIRECT], ids=["buffered", "direct"])
@pytest.mark.parametrize("read_function", SPLICE_FUNCTIONS)
def test_splice_returns_the_saved_bytes(directories: Directories, flags: int,
                                        read_function: ReadFunction) -> None:
    check_each_version(directories, flags, read_function)


def test_splice_after_a_new_open_returns_the_saved_bytes(directories: Directories) -> None:
    for contents in (b"first", b"later", b"again"):
        (directories[0] / "file").write_bytes(contents)
        os.utime(directories[0] / "file", (1, 1))
        with open_descriptor(directories[1] / "file", os.O_RDONLY) as reader:
            assert kernel_reads.read_with_sendfile(reader) == contents


SPLICE_LOOP = """
import os, select, sys
file = os.open(sys.argv[1], os.O_RDONLY)
read_end, write_end = os.pipe()
print()
values = set()
while not select.select([sys.stdin], [], [], 0)[0]:
    if sys.argv[2] == "stat":
        os.fstat(file)
    values.update(os.read(read_end, os.sendfile(write_end, file, 0, 4096)))
print(bytes(values))
"""


@pytest.mark.parametrize("writer_index", [0, 1], ids=["other-mount", "same-mount"])
@pytest.mark.parametrize("write_count,should_truncate", [(150, False), (60, True)])
def test_splice_during_resizes_returns_only_written_bytes(directories: Directories, writer_index: int,
                                                          write_count: int, should_truncate: bool) -> None:
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(
            open_descriptor(directories[writer_index] / "file", os.O_WRONLY | os.O_CREAT | os.O_SYNC))
        readers = [stack.enter_context(start_python(SPLICE_LOOP, directories[1] / "file", mode))
                   for mode in ("stat", "splice", "splice")]
        for reader in readers:
            reader.stdout.readline()
        for index in range(write_count):
            os.write(writer, b"x" * 10)
            if should_truncate and index % 3 == 0:
                os.ftruncate(writer, os.lseek(writer, 5, os.SEEK_SET))
        assert [reader.communicate("\n")[0].strip() for reader in readers] == ["b'x'"] * len(readers)


def test_opening_an_unchanged_file_keeps_its_mapped_pages(directories: Directories) -> None:
    (directories[0] / "file").write_bytes(b"contents")
    with (open_descriptor(directories[1] / "file", os.O_RDONLY) as reader,
          mmap.mmap(reader, 0, mmap.MAP_PRIVATE) as mapping):
        assert mapping[:] == b"contents"
        for directory in directories:
            assert (directory / "file").read_bytes() == b"contents"
            os.close(os.open(directory / "file", os.O_WRONLY))
            assert kernel_reads.is_first_page_cached(mapping)


@pytest.mark.parametrize("options", ["leases", "noleases"])
def test_mount_that_is_cut_off_drops_its_pages(start_cluster: Callable[..., Cluster], options: str) -> None:
    offset = 16 << 20
    fault_source = ("import mmap, sys\nfile = open(sys.argv[1])\n"
                    "mapping = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)\n"
                    "print()\ninput()\nprint(mapping[0])")
    cluster = start_cluster(storage_count=2)
    mount = cluster.mount("-o", options)
    paths = [mount / "idle", mount / "faulting"]
    for path in paths:
        with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as writer:
            os.pwrite(writer, b"x", offset)
    with contextlib.ExitStack() as stack:
        faulting_process = stack.enter_context(start_python(fault_source, paths[1]))
        faulting_process.stdout.readline()
        readers = [stack.enter_context(open_descriptor(path, os.O_RDONLY)) for path in paths]
        mappings = [stack.enter_context(mmap.mmap(reader, 1, mmap.MAP_PRIVATE, offset=offset))
                    for reader in readers]
        assert [mapping[:] for mapping in mappings] == [b"x", b"x"]
        cluster.run_local("pause", "meta-0")
        try:
            # Its page stays locked until the metadata node resumes, unless a lease still covers the read.
            wait_until(lambda: is_blocked(os.stat, paths[1]), "the mount's leases have ended")
            print(file=faulting_process.stdin, flush=True)
            wait_until(lambda: not any(map(kernel_reads.is_first_page_cached, mappings)),
                       "the pages are dropped", timeout_s=20)
        finally:
            cluster.run_local("resume", "meta-0")
        assert faulting_process.stdout.readline() == "0\n"
        assert [mapping[:] for mapping in mappings] == [b"x", b"x"]
        assert list(map(get_kernel_size, readers)) == [offset + 1] * 2


@pytest.mark.parametrize("read_function", SPLICE_FUNCTIONS)
def test_mapping_and_its_spliced_pages_follow_saves(directories: Directories,
                                                    read_function: ReadFunction) -> None:
    (directories[0] / "file").write_bytes(b"initial")
    with (open_descriptor(directories[0] / "file", os.O_WRONLY) as writer,
          open_descriptor(directories[1] / "file", os.O_RDONLY) as reader,
          mmap.mmap(reader, 0, mmap.MAP_PRIVATE) as mapping):
        for contents in (b"version", b"VERSION", b"another"):
            os.pwrite(writer, contents, 0)
            # Neither the size nor the modification time shows the change.
            os.utime(writer, (1, 1))
            os.fsync(writer)
            assert mapping[:] == contents
            assert read_function(reader) == contents
        assert os.fstat(reader).st_mtime_ns == 10**9


def test_reads_during_appends_return_only_written_bytes(directories: Directories) -> None:
    with (open_descriptor(directories[0] / "file", os.O_WRONLY | os.O_CREAT | os.O_SYNC) as writer,
          open_descriptor(directories[1] / "file", os.O_RDONLY) as reader, ThreadPoolExecutor(1) as pool):
        appends = pool.submit(lambda: [os.write(writer, b"x" * 10) for _ in range(100)])
        contents = b""
        while not appends.done():
            contents += os.read(reader, 4096)
        assert contents + os.read(reader, 4096) == b"x" * sum(appends.result())


def test_kernel_size_follows_every_kind_of_save(shared_cluster: Cluster, directories: Directories) -> None:
    path = directories[0] / "file"
    with open_descriptor(directories[1] / "file", os.O_RDWR | os.O_CREAT) as reader:
        os.truncate(path, 100)
        assert get_kernel_size(reader) == 100
        with open_descriptor(path, os.O_WRONLY | os.O_TRUNC) as writer:
            assert get_kernel_size(reader) == 0
            fcntl.flock(writer, fcntl.LOCK_EX)
            os.write(writer, b"loc")  # It is saved at once, because the file is empty.
            os.write(writer, b"ked")
            fcntl.flock(writer, fcntl.LOCK_UN)
            assert get_kernel_size(reader) == 6
            os.posix_fallocate(writer, 0, 50)
            assert get_kernel_size(reader) == 50
        shared_cluster.run("cp", __file__, f"ridge:/{directories[0].name}/file")
        assert get_kernel_size(reader) == os.path.getsize(__file__)


def test_mapping_follows_a_put_through_a_name_on_another_shard(shared_cluster: Cluster,
                                                               directories: Directories) -> None:
    (directories[0] / "file").write_bytes(b"x")
    with (open_descriptor(directories[1] / "file", os.O_RDONLY) as reader,
          mmap.mmap(reader, 0, mmap.MAP_PRIVATE) as mapping):
        # New directories are spread over the shards.
        for index in range(8):
            (directories[0] / str(index)).mkdir()
            os.link(directories[0] / "file", directories[0] / f"{index}/link")
            shared_cluster.write_file(f"/{directories[0].name}/{index}/link", bytes([index]))
            assert mapping[0] == index


def test_open_without_a_lookup_refreshes_the_kernel_size(directories: Directories) -> None:
    (directories[0] / "file").touch()
    with open_descriptor(directories[1] / "file", os.O_PATH) as reference:
        for contents in VERSIONS:
            (directories[0] / "file").write_bytes(contents)
            with open_descriptor(Path(f"/proc/self/fd/{reference}"), os.O_RDONLY) as reader:
                assert get_kernel_size(reader) == len(contents)


def test_kernel_size_follows_saves_during_local_writes(directories: Directories) -> None:
    is_finished = threading.Event()

    def write_until_finished(descriptor: int) -> None:
        while not is_finished.is_set():
            os.pwrite(descriptor, b"x", 0)

    with (open_descriptor(directories[0] / "file", os.O_RDWR | os.O_CREAT | os.O_SYNC) as writer,
          open_descriptor(directories[1] / "file", os.O_RDWR) as reader, ThreadPoolExecutor(1) as pool):
        local_writes = pool.submit(write_until_finished, reader)
        try:
            for offset in range(1, 100):
                os.pwrite(writer, b"y", offset)
                assert get_kernel_size(reader) == offset + 1
        finally:
            is_finished.set()
        local_writes.result()


def assert_no_refresh_timeout(cluster: Cluster) -> None:
    for path in cluster.directory.glob("logs/*.log"):
        assert not re.search("waited until the content lease", path.read_text()), path


def mount_with_logs(cluster: Cluster, mount_count: int) -> list[Path]:
    return [cluster.mount("--log-file", cluster.directory / f"logs/mount-{index}.log")
            for index in range(mount_count)]


@pytest.mark.parametrize("resize_file", [
    pytest.param(os.ftruncate, id="ftruncate"),
    pytest.param(lambda descriptor, size: os.posix_fallocate(descriptor, 0, size), id="fallocate"),
    pytest.param(lambda descriptor, size: os.copy_file_range(descriptor, descriptor, 1, 0, size - 1),
                 id="copy_file_range"),
])
def test_mappings_follow_saves_while_two_mounts_resize_the_file(
        start_cluster: Callable[..., Cluster], resize_file: Callable[[int, int], object]) -> None:
    cluster = start_cluster(storage_count=2)
    mounts = mount_with_logs(cluster, 3)
    (mounts[0] / "file").write_bytes(b"x")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        writer, *resizers = [stack.enter_context(open_descriptor(mount / "file", os.O_RDWR | os.O_SYNC))
                             for mount in mounts]
        mapping = stack.enter_context(mmap.mmap(resizers[0], 1, mmap.MAP_PRIVATE))
        for size in range(2, 40):
            resizes = pool.map(resize_file, resizers, (size, size + 1))
            os.pwrite(writer, bytes([size]), 0)
            assert mapping[0] == size
            list(resizes)
            expected_sizes = [os.fstat(writer).st_size] * 2
            wait_until(lambda: list(map(get_kernel_size, resizers)) == expected_sizes, "the sizes agree")
    assert_no_refresh_timeout(cluster)


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_WRONLY], ids=["leased", "write-only"])
def test_stat_has_the_saved_size_during_a_local_resize(shared_cluster: Cluster, directories: Directories,
                                                       mount_point: Path, flags: int) -> None:
    observed_path = shared_cluster.mount() / directories[0].name / "file"
    process = mount_in_foreground(shared_cluster, mount_point)
    with (open_descriptor(directories[0] / "file", os.O_WRONLY | os.O_CREAT | os.O_SYNC) as writer,
          open_descriptor(directories[1] / "file", flags) as resizer,
          open_descriptor(mount_point / directories[0].name / "file", os.O_RDONLY),
          ThreadPoolExecutor(2) as pool, pause_process(process)):
        # Both changes are committed, and then wait for the paused mount.
        resize = pool.submit(os.posix_fallocate, resizer, 0, 10)
        wait_until(lambda: observed_path.stat().st_size == 10, "the resize is committed")
        write = pool.submit(os.pwrite, writer, b"x", 99)
        wait_until(lambda: observed_path.stat().st_size == 100, "the write is committed")
        assert os.fstat(resizer).st_size == 100
        assert (resize.result(), write.result()) == (None, 1)


def test_kernel_size_follows_saves_during_stats(start_cluster: Callable[..., Cluster]) -> None:
    source = "import os, sys\nfile = os.open(sys.argv[1], 0)\nprint()\nwhile True: os.fstat(file)"
    cluster = start_cluster(storage_count=2)
    writer_path, reader_path = [mount / "file" for mount in mount_with_logs(cluster, 2)]
    writer_path.touch()
    with contextlib.ExitStack() as stack, open_descriptor(reader_path, os.O_RDONLY) as reader:
        for _ in range(8):
            stack.enter_context(start_python(source, reader_path)).stdout.readline()
        for size in range(100):
            os.truncate(writer_path, size)
            assert get_kernel_size(reader) == size
    assert_no_refresh_timeout(cluster)


def test_paused_mount_has_the_old_kernel_size_until_it_resumes(
        shared_cluster: Cluster, directories: Directories, mount_point: Path) -> None:
    process = mount_in_foreground(shared_cluster, mount_point)
    paused_directory = mount_point / directories[0].name
    (directories[0] / "file").write_bytes(b"old")
    with (open_descriptor(paused_directory / "file", os.O_RDONLY) as reader,
          open_descriptor(paused_directory / "copy", os.O_WRONLY | os.O_CREAT) as copy):
        with pause_process(process):
            (directories[0] / "file").write_bytes(b"the new bytes")
            # The call returns although the mount is stopped, so no file system could have changed its result.
            assert os.copy_file_range(reader, copy, 100, len(b"old")) == 0
        assert kernel_reads.read_with_copy_file_range(reader) == b"the new bytes"
        os.truncate(directories[0] / "file", 100)
        wait_until(lambda: get_kernel_size(reader) == 100, "the mount has leased the file again")


def test_paused_mount_delays_the_calls_that_ask_it(shared_cluster: Cluster, directories: Directories,
                                                   mount_point: Path) -> None:
    def stat_and_read(descriptor: int) -> bytes:
        os.fstat(descriptor)
        return kernel_reads.read_with_libaio(descriptor)

    def seek_and_read(descriptor: int) -> bytes:
        return os.pread(descriptor, os.lseek(descriptor, 0, os.SEEK_END), 0)

    read_functions = [*SPLICE_FUNCTIONS, stat_and_read, seek_and_read]
    process = mount_in_foreground(shared_cluster, mount_point)
    (directories[0] / "file").touch()
    with (open_descriptor(mount_point / directories[0].name / "file", os.O_RDONLY | os.O_DIRECT) as reader,
          ThreadPoolExecutor(len(read_functions)) as pool):
        with pause_process(process):
            (directories[0] / "file").write_bytes(b"new")
            reads = [pool.submit(read_function, reader) for read_function in read_functions]
        assert [read.result() for read in reads] == [b"new"] * len(reads)


def test_killed_mount_exits_during_refreshes(shared_cluster: Cluster, directories: Directories,
                                             mount_point: Path) -> None:
    process = mount_in_foreground(shared_cluster, mount_point)
    (directories[0] / "file").touch()
    reader = os.open(mount_point / directories[0].name / "file", os.O_RDONLY)
    with ThreadPoolExecutor(1) as pool:
        truncations = pool.map(lambda size: os.truncate(directories[0] / "file", size), range(100))
        wait_until(lambda: get_kernel_size(reader) > 10, "the mount is refreshing", interval_s=0.001)
        process.kill()
        wait_until(lambda: process.poll() is not None, "the mount has exited")
        list(truncations)
    with pytest.raises(OSError):
        os.close(reader)


@requires_root
def test_aborted_mount_exits_during_refreshes(shared_cluster: Cluster, directories: Directories,
                                              mount_point: Path) -> None:
    source = ("import os, sys\nfile = os.open(sys.argv[1], os.O_WRONLY)\nprint()\n"
              "for size in range(1, 10**6): os.ftruncate(file, size)")
    process = mount_in_foreground(shared_cluster, mount_point)
    names = list(map(str, range(16)))
    with contextlib.ExitStack() as stack:
        reader = start_python("import sys\nfiles = list(map(open, sys.argv[1:]))\nprint()\ninput()",
                              *(mount_point / directories[0].name / name for name in names))
        for name in names:
            (directories[0] / name).touch()
            stack.enter_context(start_python(source, directories[0] / name)).stdout.readline()
        assert stack.enter_context(reader).stdout.readline() == "\n"
        # It ends the connection of a mount that hangs.
        stack.callback(subprocess.run, ["umount", "-cif", mount_point], capture_output=True)
        wait_until(lambda: has_waiting_thread(process.pid), "a refresh waits for its reply", interval_s=0)
        process.send_signal(signal.SIGABRT)
        assert process.wait(30) == -signal.SIGABRT


def has_waiting_thread(pid: int) -> bool:
    for path in sorted(Path(f"/proc/{pid}/task").iterdir(), reverse=True):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if (path / "wchan").read_text().startswith(("request_wait", "fuse_")):
                return True
    return False


def test_programs_that_use_kernel_copies(directories: Directories, tmp_path: Path) -> None:
    contents = random.randbytes(50_000)
    (directories[0] / "file").write_bytes(contents)
    source = directories[1] / "file"
    for directory in (tmp_path, directories[0], directories[1]):
        assert shutil.copyfile(source, directory / "python-copy").read_bytes() == contents
        run_program("cp", source, directory / "cp-copy")
        assert (directory / "cp-copy").read_bytes() == contents
    assert run_program("cat", source) == contents
    sender, receiver = socket.socketpair()
    with sender, receiver, source.open("rb") as file:
        sender.sendfile(file)
        assert receiver.recv(len(contents), socket.MSG_WAITALL) == contents
