"""Calls on a file whose shared mapping has dirty pages, which the kernel does not write back first."""

import mmap
import os
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import Cluster
from mount_support import (
    KERNEL_VERSION,
    PYTHON,
    Directories,
    mount_in_foreground,
    open_descriptor,
    pause_processes,
)

pytestmark = pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="shared mmap with direct I/O needs Linux 6.6")

DEADLOCK_TIMEOUT_S = 60
TRUNCATING_PROGRAM = """
import mmap, os, sys
path, offset, size, first_access = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]
if first_access == "read-only":
    reader = mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
descriptor = os.open(path, os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
(reader if first_access == "read-only" else mapping)[:]
mapping[offset] = ord("z")
print(flush=True)
input()
os.ftruncate(descriptor, size)
os.fsync(descriptor)
"""


@pytest.fixture
def paths(shared_cluster: Cluster, store_directory: str) -> Iterator[list[Path]]:
    """One file through two mounts of their own, which a deadlock would leave unusable."""
    shared_cluster.write_file(f"{store_directory}/file", b"a" * 10000)
    mount_points = [shared_cluster.mount() for _ in range(2)]
    yield [Path(f"{mount_point}{store_directory}/file") for mount_point in mount_points]
    subprocess.run(["umount", "--force", *mount_points], capture_output=True)


def truncate_at_once(paths: list[Path], sizes: list[int], first_access: str = "writable") -> None:
    """Program i dirties page i."""
    programs = [subprocess.Popen([PYTHON, "-c", TRUNCATING_PROGRAM, path, str(4096 * index), str(size),
                                  first_access], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
                for index, (path, size) in enumerate(zip(paths, sizes))]
    for program in programs:
        assert program.stdout.readline()
    for program in programs:
        program.stdin.write(b"\n")
    assert [program.wait(DEADLOCK_TIMEOUT_S) for program in programs] == [0] * len(programs)


@pytest.mark.parametrize(("size", "first_access"),
                         [(5000, "writable"), (20000, "writable"), (5000, "read-only")])
def test_truncation_keeps_the_stores(paths: list[Path], size: int, first_access: str) -> None:
    truncate_at_once(paths, [size], first_access)
    assert paths[1].read_bytes() == (b"z" + b"a" * 9999).ljust(size, b"\0")[:size]


def test_truncations_on_two_mounts_keep_the_stores(paths: list[Path]) -> None:
    truncate_at_once(paths, [5000, 6000])
    contents = paths[0].read_bytes()
    assert len(contents) in (5000, 6000)
    assert contents[:5000] == b"z" + b"a" * 4095 + b"z" + b"a" * 903


def test_seek_finds_a_store_into_a_hole(directories: Directories) -> None:
    with open_descriptor(directories[0] / "file", os.O_RDWR | os.O_CREAT) as descriptor:
        os.ftruncate(descriptor, 1 << 20)
        with mmap.mmap(descriptor, 0) as mapping:
            mapping[5000] = 1
            assert os.lseek(descriptor, 0, os.SEEK_DATA) == 5000
            mapping[9000] = 1
            assert os.lseek(descriptor, 9000, os.SEEK_HOLE) == 9001


def test_write_back_does_not_undo_a_truncating_open(shared_cluster: Cluster, directories: Directories,
                                                    mount_point: Path) -> None:
    path = directories[0] / "file"
    path.write_bytes(b"a" * 8192)
    other_mount = mount_in_foreground(shared_cluster, mount_point)
    with (
        open_descriptor(mount_point / directories[0].name / "file", os.O_RDONLY),
        open_descriptor(path, os.O_RDWR) as descriptor,
        mmap.mmap(descriptor, 0) as mapping,
        ThreadPoolExecutor(1) as executor,
        pause_processes(other_mount.pid),  # Its content lease delays the reply to the truncation.
    ):
        mapping[5000] = 1
        truncation = executor.submit(path.write_bytes, b"")
        time.sleep(0.5)
        os.pread(descriptor, 8192, 0)  # Writes the dirty page back.
        truncation.result()
    assert path.stat().st_size == 0
