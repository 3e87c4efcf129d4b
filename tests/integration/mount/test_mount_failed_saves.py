"""A save that fails is reported by a call, or else marked as lost."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import random
import subprocess
from collections.abc import Callable
from pathlib import Path

from file_trees import MIB
from harness import Cluster, wait_until
from mount_support import (FALLOC_FL_KEEP_SIZE, KERNEL_VERSION, PYTHON, allocate_range, check_libc_result,
                           expect_error, libc, open_descriptor, run_program)

# More than a target of the test's cluster holds, and less than a chunk, so that it is saved as one blob.
OVERSIZED_BYTE_COUNT = 8 * MIB - 4096


def store_into_mapping_after_close(path: Path) -> None:
    """Writes the file as the mold linker does. Python's mmap would keep a duplicate of the descriptor."""
    libc.mmap.restype = ctypes.c_void_p
    size = ctypes.c_size_t(OVERSIZED_BYTE_COUNT)
    with open_descriptor(path, os.O_RDWR | os.O_CREAT) as descriptor:
        os.ftruncate(descriptor, OVERSIZED_BYTE_COUNT)
        address = libc.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor,
                            ctypes.c_int64(0))
    assert address != ctypes.c_void_p(-1).value
    ctypes.memset(address, ord("x"), OVERSIZED_BYTE_COUNT)
    check_libc_result(libc.munmap(ctypes.c_void_p(address), size))


def check_unlock_reports_failure(path: Path, lock: Callable[[int, int], object], next_operation: int) -> None:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    try:
        lock(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, bytes(OVERSIZED_BYTE_COUNT))
        with expect_error(errno.ENOSPC):
            lock(descriptor, next_operation)
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)


def test_failed_save_is_never_hidden(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--capacity", "8M", storage_count=2)
    directory = cluster.mount()

    with open_descriptor(directory / "allocated", os.O_RDWR | os.O_CREAT) as descriptor:
        for mode in (0, FALLOC_FL_KEEP_SIZE):
            with expect_error(errno.ENOSPC):
                allocate_range(descriptor, mode, 0, OVERSIZED_BYTE_COUNT)
        allocate_range(descriptor, 0, 0, MIB)
        assert os.fstat(descriptor).st_size == MIB

    check_unlock_reports_failure(directory / "flock", fcntl.flock, fcntl.LOCK_UN)
    check_unlock_reports_failure(directory / "downgrade", fcntl.lockf, fcntl.LOCK_SH)
    assert cluster.run_json("lost", "list") == []

    old_contents = random.randbytes(1000)
    (directory / "exit").write_bytes(old_contents)
    cluster.wait_for_resync()
    run_program(PYTHON, "-c",
                f"import os; os.write(os.open('exit', os.O_WRONLY), bytes({OVERSIZED_BYTE_COUNT}))",
                cwd=directory)
    run_program(PYTHON, "-c", f"import os; d = os.open('dup2', os.O_WRONLY | os.O_CREAT | os.O_APPEND);"
                f"os.write(d, bytes({OVERSIZED_BYTE_COUNT})); os.dup2(0, d)", cwd=directory,
                stdin=subprocess.DEVNULL)
    run_program(PYTHON, "-c", "import os; d = os.open('execve', os.O_WRONLY | os.O_CREAT);"
                f"os.write(d, bytes({OVERSIZED_BYTE_COUNT})); os.execlp('true', 'true')", cwd=directory)
    # Shared mappings need Linux 6.6.
    mapped_names = ["mapping"] if KERNEL_VERSION >= (6, 6) else []
    for name in mapped_names:
        store_into_mapping_after_close(directory / name)
    lost_names = ["dup2", "execve", "exit", *mapped_names]
    wait_until(lambda: cluster.get_status()["lost_file_count"] == len(lost_names), "the files are lost",
               timeout_s=60)
    lost_files = cluster.run_json("lost", "list", exit_code=None)
    assert sorted((file["path"], file["state"]) for file in lost_files) == [
        (f"/{name}", "lost") for name in lost_names]
    assert all("failed to save" in file["reason"] for file in lost_files)
    for name in mapped_names:
        with expect_error(errno.EIO):
            (directory / name).read_bytes()

    cluster.run("lost", "restore", "ridge:/exit")
    assert (directory / "exit").read_bytes() == old_contents
    for name in ("dup2", "execve", *mapped_names):
        (directory / name).unlink()
    assert cluster.run_json("lost", "list") == []
    cluster.run("fsck")
