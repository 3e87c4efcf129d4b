"""Creates after a mount has seen concurrent ones, and so lets the kernel split them into mknod and open."""

import contextlib
import ctypes
import errno
import itertools
import os
import struct
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import Cluster, wait_until
from kernel_reads import is_io_uring_available, run_io_uring_request
from mount_support import (PYTHON, Directories, expect_error, libc, open_descriptor, pause_processes,
                           requires_root, run_program)

CREATE_FLAGS = os.O_WRONLY | os.O_CREAT
SYS_OPENAT2 = 437
IORING_OP_OPENAT = 18
AT_FDCWD = -100
SHARD_SHIFT = 54


def create_concurrently(directory: Path, flags: int = CREATE_FLAGS) -> None:
    """Afterwards the mount splits creates, and has reserved inode ids for `directory`."""
    paths = [directory / uuid.uuid4().hex for _ in range(8)]
    with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
        for first_path, second_path in zip(paths[::2], paths[1::2]):
            stack.callback(os.close, os.open(first_path, flags))
            stack.callback(os.close, pool.submit(os.open, second_path, flags).result())
    for path in paths:
        path.unlink()


@pytest.fixture(scope="module")
def own_mounts(shared_cluster: Cluster) -> Directories:
    return shared_cluster.mount(), shared_cluster.mount()


@pytest.fixture
def directories(own_mounts: Directories, store_directory: str) -> Directories:
    first, second = (mount_point / store_directory[1:] for mount_point in own_mounts)
    create_concurrently(first)
    create_concurrently(second)
    return first, second


def test_create_waits_for_a_new_leader(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=1)
    root = cluster.mount()
    (root / "first").touch()
    create_concurrently(root)
    (root / "second").touch()
    assert (root / "second").stat().st_ino >= (root / "first").stat().st_ino + 1024, "its id is not reserved"
    with ThreadPoolExecutor(1) as pool:
        channel_path = Path(f"/proc/{pool.submit(threading.get_native_id).result()}/wchan")
        # The new leader does not know the reserved ids.
        cluster.run_local("kill", "meta-0")
        create = pool.submit(os.open, root / "file", CREATE_FLAGS | os.O_EXCL)
        wait_until(lambda: create.done() or "futex" not in channel_path.read_text(), "the create waits")
        assert not create.done()
        cluster.run_local("start", "meta-0")
        os.close(create.result())
    assert cluster.read_file("/file") == b""


def test_new_file_is_visible_when_open_returns(directories: Directories) -> None:
    for index in range(10):
        writer_path, reader_path = (directories[(index + step) % 2] / str(index) for step in (0, 1))
        with open_descriptor(writer_path, os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o640) as descriptor:
            assert reader_path.stat()[:2] == os.fstat(descriptor)[:2]  # The mode and the inode number.
            reader_path.write_bytes(b"remote")
            assert os.pread(descriptor, 100, 0) == b"remote"
            assert writer_path.exists() and os.readlink(f"/proc/self/fd/{descriptor}") == str(writer_path)
    os.mknod(directories[0] / "node")
    assert (directories[1] / "node").is_file()
    with expect_error(errno.EEXIST):
        os.mknod(directories[0] / "node")


def open_with_openat2(path: Path, flags: int) -> int:
    """The mount cannot see the flags of this call."""
    how = (ctypes.c_uint64 * 3)(flags, 0o644, 0)
    descriptor: int = libc.syscall(SYS_OPENAT2, AT_FDCWD, bytes(path), how, ctypes.sizeof(how))
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor


def open_with_io_uring(path: Path, flags: int) -> int:
    path_buffer = ctypes.create_string_buffer(bytes(path))
    return run_io_uring_request(struct.pack("=B3xi8xQII32x", IORING_OP_OPENAT, AT_FDCWD,
                                            ctypes.addressof(path_buffer), 0o644, flags))


OPEN_FUNCTIONS = [os.open, open_with_openat2, pytest.param(open_with_io_uring, marks=pytest.mark.skipif(
    not is_io_uring_available(), reason="the kernel refuses io_uring"))]


@pytest.mark.parametrize("open_file", OPEN_FUNCTIONS)
@pytest.mark.parametrize("flags, expected_count", [(os.O_EXCL, 1), (0, 4)])
def test_racing_creates_of_one_name(directories: Directories, open_file: Callable[[Path, int], int],
                                    flags: int, expected_count: int) -> None:
    names = [str(index) for index in range(20)]
    barrier = threading.Barrier(4, timeout=60)

    def create_files(rank: int) -> None:
        for name in names:
            barrier.wait()
            with contextlib.suppress(FileExistsError):
                descriptor = open_file(directories[rank % 2] / name, CREATE_FLAGS | flags)
                os.pwrite(descriptor, b"x", rank)
                os.close(descriptor)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(create_files, range(4)))
    assert {(directories[0] / name).read_bytes().count(b"x") for name in names} == {expected_count}


@pytest.mark.parametrize("open_file", OPEN_FUNCTIONS)
def test_create_without_o_excl_survives_concurrent_unlinks(directories: Directories,
                                                           open_file: Callable[[Path, int], int]) -> None:
    def create_and_unlink(rank: int) -> None:
        for _ in range(50):
            os.close(open_file(directories[rank % 2] / "file", CREATE_FLAGS))
            (directories[rank % 2] / "file").unlink(missing_ok=True)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(create_and_unlink, range(4)))
    assert os.listdir(directories[0]) == []


def test_directories_of_concurrent_threads_share_a_shard(directories: Directories) -> None:
    barrier = threading.Barrier(4, timeout=60)

    def make_directory(path: Path) -> int:
        """Returns its shard."""
        path.mkdir()
        return path.stat().st_ino >> SHARD_SHIFT

    def make_rank_directory(rank: int) -> int:
        shard_id = make_directory(directories[0] / f"rank-{rank}")
        barrier.wait()
        return shard_id

    with ThreadPoolExecutor(4) as pool:
        assert len(set(pool.map(make_rank_directory, range(4)))) == 1
    assert len({make_directory(directories[1] / str(index)) for index in range(8)}) > 1


def test_ranks_publish_in_one_directory_with_parallel_renames(shared_cluster: Cluster,
                                                              directories: Directories) -> None:
    directory = shared_cluster.mount("-o", "parallel_renames") / directories[0].name

    def publish_files(rank: int) -> None:
        for index in range(10):
            (directory / f"{rank}.tmp").write_text(f"{rank} {index}")
            (directory / f"{rank}.tmp").rename(directory / f"{rank}.{index}")
            if index > 0:
                (directory / f"{rank}.{index - 1}").unlink()

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(publish_files, range(8)))
    contents = {path.name: path.read_text() for path in directories[0].iterdir()}
    assert contents == {f"{rank}.9": f"{rank} 9" for rank in range(8)}


@requires_root
def test_permissions_of_the_directory_apply_but_not_those_of_the_new_file(directories: Directories) -> None:
    script = f"""
import os, sys
try:
    print(os.write(os.open(sys.argv[1], {CREATE_FLAGS}, 0o400), b"x"))
except OSError as error:
    print(-error.errno)
"""
    for index, directory in enumerate(directories):
        for mode, expected_result in ((0o755, -errno.EACCES), (0o777, 1)):
            directory.chmod(mode)
            output = run_program(PYTHON, "-Sc", script, index, cwd=directory, user=65534)
            assert int(output) == expected_result
            assert (directory / str(index)).exists() == (expected_result > 0)


@pytest.mark.slow
def test_create_with_leases_waits_for_the_shard_of_an_ancestor(start_cluster: Callable[..., Cluster]) -> None:
    """Two paused nodes of four stop some shards, and make others fail over. Those refuse a path through the
    former, and no longer know their reserved ids when the kernel's retry arrives."""
    cluster = start_cluster(storage_count=1, meta_count=4)
    root = cluster.mount("-o", "leases")
    meta_pids = [cluster.list_nodes()[f"meta-{index}"]["pid"] for index in range(3)]
    leaf_directories = [root / f"{index}/a/b/c/d" for index in range(16)]
    for directory in leaf_directories:
        directory.mkdir(parents=True)
    for round_index, paused_pids in enumerate(itertools.combinations(meta_pids, 2)):
        cluster.run("metadata", "wait")
        for directory in leaf_directories:
            create_concurrently(directory)
        with ThreadPoolExecutor(len(leaf_directories)) as pool:
            creates = []
            with pause_processes(*paused_pids):
                time.sleep(2)
                for directory in leaf_directories:
                    creates.append(pool.submit((directory / f"file-{round_index}").touch, exist_ok=False))
                    time.sleep(0.5)  # The mount stays idle, and so assumes the path.
                time.sleep(4)  # Longer than the refusal and kRetryTime.
            assert [create.exception() for create in creates if create.exception()] == []
