"""sendfile, splice and copy_file_range on a descriptor that was open before another client's save."""

import errno
import mmap
import os
import random
import shutil
import socket
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import Cluster
from mount_support import open_descriptor, run_program

MIB = 1 << 20
Directories = tuple[Path, Path]
SpliceFunction = Callable[[int, int], int]

parametrize_splice_function = pytest.mark.parametrize("splice_function", [
    pytest.param(lambda source, pipe: os.sendfile(pipe, source, 0, 4096), id="sendfile"),
    pytest.param(lambda source, pipe: os.splice(source, pipe, 4096, offset_src=0), id="splice"),
])


def read_through_pipe(splice_function: SpliceFunction, source: int) -> bytes:
    read_end, write_end = os.pipe()
    with open(read_end, "rb") as reader:
        try:
            splice_function(source, write_end)
        finally:
            os.close(write_end)
        return reader.read()


def copy_to_end(source: int, destination: int) -> bytes:
    offset = 0
    while byte_count := os.copy_file_range(source, destination, MIB, offset, offset):
        offset += byte_count
    return os.pread(destination, offset, 0)


@parametrize_splice_function
def test_splice_returns_the_saved_bytes_or_fails(directories: Directories,
                                                 splice_function: SpliceFunction) -> None:
    (directories[0] / "file").write_bytes(b"initial")
    with open_descriptor(directories[1] / "file", os.O_RDONLY) as reader:
        for contents in (b"first", b"later", b"the longest", b"end"):
            os.posix_fadvise(reader, 0, 0, os.POSIX_FADV_WILLNEED)
            (directories[0] / "file").write_bytes(contents)
            try:
                assert read_through_pipe(splice_function, reader) == contents
            except OSError as error:
                # Some kernels replace the mount's EINVAL with EIO.
                assert error.errno in (errno.EINVAL, errno.EIO)
            assert os.pread(reader, MIB, 0) == contents
        with mmap.mmap(reader, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            assert mapping[:] == contents


@parametrize_splice_function
def test_splice_with_o_direct_returns_the_saved_bytes(directories: Directories,
                                                      splice_function: SpliceFunction) -> None:
    (directories[0] / "file").touch()
    with open_descriptor(directories[1] / "file", os.O_RDONLY | os.O_DIRECT) as reader:
        for contents in (b"first", b"later", b"the longest", b"end"):
            (directories[0] / "file").write_bytes(contents)
            assert read_through_pipe(splice_function, reader) == contents


@parametrize_splice_function
def test_splice_works_with_the_page_cache(shared_cluster: Cluster, directories: Directories,
                                          splice_function: SpliceFunction) -> None:
    (directories[0] / "file").write_bytes(b"contents")
    cached_directory = shared_cluster.mount("-o", "page_cache") / directories[0].name
    with open_descriptor(cached_directory / "file", os.O_RDONLY) as reader:
        assert read_through_pipe(splice_function, reader) == b"contents"


@pytest.mark.parametrize("initial_contents", [
    b"x",
    pytest.param(b"", marks=pytest.mark.xfail(
        strict=True,
        reason="at the end of the file as it saw it last, Linux returns 0 and sends no request")),
])
def test_copy_file_range_copies_the_saved_bytes_or_fails(directories: Directories,
                                                         initial_contents: bytes) -> None:
    (directories[0] / "file").write_bytes(initial_contents)
    with (open_descriptor(directories[1] / "file", os.O_RDONLY) as reader,
          open_descriptor(directories[1] / "copy", os.O_RDWR | os.O_CREAT) as copy):
        for contents in (b"first", b"later", b"the longest", b"end", random.randbytes(3 * MIB)):
            (directories[0] / "file").write_bytes(contents)
            try:
                assert copy_to_end(reader, copy) == contents
            except OSError as error:
                assert error.errno == errno.EINVAL
            os.fstat(reader)
            assert copy_to_end(reader, copy) == contents


def test_programs_fall_back_to_read(directories: Directories, tmp_path: Path) -> None:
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
