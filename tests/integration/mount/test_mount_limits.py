"""A mount whose session expires, whose cluster is full, or whose file exceeds its buffers."""

import errno
import fcntl
import os
import random
import re
from collections.abc import Callable
from pathlib import Path

import pytest
from file_trees import MIB
from harness import IS_SANITIZED, Cluster
from mount_support import Directories, expect_error, mount_in_foreground, open_descriptor, pause_processes


def test_paused_mount_cannot_write_after_it_lost_its_lock(shared_cluster: Cluster, directories: Directories,
                                                          mount_point: Path) -> None:
    process = mount_in_foreground(shared_cluster, mount_point)
    directory, paused_directory = directories[0], mount_point / directories[0].name
    for name in ("locked", "unlinked", "unlocked"):
        (directory / name).write_bytes(b"initial")
    locked, unlinked, unlocked = (
        os.open(paused_directory / name, os.O_RDWR) for name in ("locked", "unlinked", "unlocked"))
    os.pwrite(unlocked, b"current", 0)  # Precedes the lock, which fences all later changes of the mount.
    fcntl.flock(locked, fcntl.LOCK_EX)
    assert os.pread(unlinked, 100, 0) == b"initial"

    with pause_processes(process.pid):
        (directory / "unlinked").unlink()
        with open_descriptor(directory / "locked", os.O_RDWR) as successor:
            fcntl.flock(successor, fcntl.LOCK_EX)  # Returns when the session has expired.
            os.pwrite(successor, b"successor", 0)

    with expect_error(errno.EIO):
        os.pwrite(locked, b"stale", 0)
        os.fsync(locked)
    for operation in (lambda: os.pwrite(locked, b"stale", 0), lambda: os.ftruncate(locked, 0),
                      lambda: fcntl.flock(locked, fcntl.LOCK_EX)):
        with expect_error(errno.EIO):
            operation()
    os.close(locked)
    with open_descriptor(paused_directory / "locked", os.O_RDWR) as reopened:
        assert os.pread(reopened, 100, 0) == b"successor"
        fcntl.flock(reopened, fcntl.LOCK_EX)
        os.pwrite(reopened, b"S", 0)
    assert (directory / "locked").read_bytes() == b"Successor"

    os.close(unlocked)
    assert (directory / "unlocked").read_bytes() == b"current"
    assert os.pread(unlinked, 100, 0) == b"initial"
    os.pwrite(unlinked, b"current", 0)
    os.fsync(unlinked)
    assert os.pread(unlinked, 100, 0) == b"current"
    os.close(unlinked)


@pytest.mark.parametrize("should_sync", [True, False], ids=["fsync", "close"])
def test_full_cluster_is_reported_after_a_buffered_write(start_cluster: Callable[..., Cluster],
                                                         should_sync: bool) -> None:
    cluster = start_cluster("--capacity", "128M", storage_count=2)
    directory = cluster.mount()
    contents = random.randbytes(MIB)
    for saved_count in range(300):
        descriptor = os.open(directory / str(saved_count), os.O_WRONLY | os.O_CREAT)
        assert os.write(descriptor, contents) == MIB
        try:
            (os.fsync if should_sync else os.close)(descriptor)
        except OSError as error:
            assert error.errno == errno.ENOSPC
            break
        if should_sync:
            os.close(descriptor)
    else:
        pytest.fail("300 MiB were saved on targets of 256 MiB")
    if should_sync:
        with expect_error(errno.ENOSPC):
            os.close(descriptor)
    assert saved_count > 0
    assert all(cluster.read_file(f"/{index}") == contents for index in (0, saved_count - 1))


def get_peak_memory_bytes(process_id: int) -> int:
    return int(re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{process_id}/status").read_text())[1]) * 1024


def test_memory_is_bounded_for_a_file_larger_than_the_buffers(start_cluster: Callable[..., Cluster],
                                                              mount_point: Path) -> None:
    process = mount_in_foreground(start_cluster(storage_count=1), mount_point, "--write-buffer", "16M",
                                  "--read-ahead", "16M")
    initial_peak_bytes = get_peak_memory_bytes(process.pid)
    block, block_count = random.randbytes(MIB - 8), 768
    with (mount_point / "file").open("w+b") as file:
        for index in range(block_count):
            file.write(index.to_bytes(8) + block)
        os.fsync(file.fileno())
        file.seek(0)
        assert all(file.read(MIB) == index.to_bytes(8) + block for index in range(block_count))
    growth_bytes = get_peak_memory_bytes(process.pid) - initial_peak_bytes
    print(f"the peak grew by {growth_bytes // MIB} MiB")
    assert IS_SANITIZED or growth_bytes < 128 * MIB  # Sanitizers keep freed memory.
