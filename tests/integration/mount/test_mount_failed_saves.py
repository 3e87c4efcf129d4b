"""A save that fails is reported by a call, or else flags its file."""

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
    dismissed_files = cluster.run_json("lost", "dismiss", "-r", "ridge:/")
    assert sorted(row["path"] for row in dismissed_files) == ["/downgrade", "/flock"]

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
    flagged_names = ["dup2", "execve", "exit", *mapped_names]
    wait_until(lambda: cluster.get_status()["failed_save_file_count"] == len(flagged_names),
               "the files are flagged", timeout_s=60)
    flagged_files = cluster.run_json("lost", "list")
    assert sorted((file["path"], file["state"], file["ranges"]) for file in flagged_files) == [
        (f"/{name}", "failed-save", [[0, OVERSIZED_BYTE_COUNT]] if name in mapped_names else [])
        for name in flagged_names]
    assert (directory / "exit").read_bytes() == old_contents
    for name in mapped_names:
        assert cluster.get_layout(f"/{name}")["failed_save"] == "mapped-stores"
        with expect_error(errno.EIO):
            (directory / name).read_bytes()
        cluster.run("cat", f"ridge:/{name}", exit_code=3)
        cluster.run("lost", "dismiss", directory / name)
        assert (directory / name).read_bytes() == bytes(OVERSIZED_BYTE_COUNT)

    (directory / "dup2").unlink()
    (directory / "execve").write_bytes(b"new")
    assert [row["path"] for row in cluster.run_json("lost", "dismiss", "-r", "ridge:/")] == ["/exit"]
    assert cluster.run_json("lost", "list") == []
    cluster.run("fsck")


def test_append_over_a_quota_blocks_no_read_and_no_maintenance(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=3)
    path = cluster.mount() / "job.log"
    path.write_bytes(b"first line\n")
    with expect_error(errno.EDQUOT), path.open("ab") as log:
        cluster.run("quota", "set", "ridge:/", "--bytes", "1M")
        subprocess.run(["bash", "-c", 'printf "%2000000s" ""'], stdout=log)

    assert cluster.run_json("resync", "wait", path, exit_code=3)[0]["result"] != "ok"
    assert path.read_bytes() == b"first line\n"
    assert b"ridge:/job.log: failed-save: " in cluster.run("lost", "list").stdout
    status = cluster.get_status()
    assert (status["failed_save_file_count"], status["lost_file_count"]) == (1, 0)
    assert b"1 files have a failed save" in cluster.run("resync", "wait", "--timeout", "60s").stdout
    cluster.run("wait-to-stop", "storage-0", "--timeout", "60s")
    cluster.run("server", "remove", "storage-2", "--timeout", "60s")

    cluster.run("lost", "dismiss", path)
    cluster.run("resync", "wait", path)
    assert b"lost dismiss" in cluster.run("audit").stdout


def test_write_in_a_tree_at_its_quota_returns_the_error(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=2)
    path = cluster.mount() / "job.log"
    cluster.run("quota", "set", "ridge:/", "--bytes", "1M")
    path.write_bytes(b"first\n")
    path.with_name("output.nc").write_bytes(bytes(MIB - 16))
    with contextlib.suppress(OSError), open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
        assert os.write(descriptor, b"second\n") == 7
        with expect_error(errno.EDQUOT):
            os.write(descriptor, b"third\n")
    assert path.read_bytes() == b"first\nsecond\n"
    assert cluster.run_json("lost", "list") == []


def test_write_on_a_full_cluster_returns_the_error(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--capacity", "8M", storage_count=1)
    directory = cluster.mount()
    with expect_error(errno.ENOSPC):
        for index in range(100):
            (directory / str(index)).write_bytes(bytes(MIB // 4))

    def is_write_refused() -> bool:
        descriptor = os.open(directory / "file", os.O_WRONLY | os.O_CREAT)
        try:
            os.write(descriptor, bytes(MIB // 2))
            return False
        except OSError as error:
            return error.errno == errno.ENOSPC
        finally:
            with contextlib.suppress(OSError):
                os.close(descriptor)

    wait_until(is_write_refused, "the mount knows that the cluster is full")
