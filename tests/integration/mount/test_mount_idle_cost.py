"""What a mount costs its host while no program uses it."""

import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import IS_SANITIZED, Cluster, wait_until
from mount_support import KERNEL_VERSION, mount_in_foreground, requires_root, run_program


def count_threads(pid: int) -> int:
    return len(os.listdir(f"/proc/{pid}/task"))


def count_read_bytes(pid: int) -> int:
    return int(re.search(r"rchar: (\d+)", Path(f"/proc/{pid}/io").read_text())[1])


def write_read_and_stat(path: Path) -> None:
    contents = os.urandom(16 << 20)
    path.write_bytes(contents)
    assert path.read_bytes() == contents
    for _ in range(500):
        path.stat()


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer can add threads")
def test_idle_mount_keeps_three_threads(shared_cluster: Cluster, store_directory: str,
                                        mount_point: Path) -> None:
    process = mount_in_foreground(shared_cluster, mount_point)
    paths = [Path(f"{mount_point}{store_directory}/{index}") for index in range(8)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write_read_and_stat, paths))
    wait_until(lambda: count_threads(process.pid) <= 3, "only the event loop and the caller readers remain")
    write_read_and_stat(paths[0])


@requires_root
@pytest.mark.skipif(KERNEL_VERSION < (6, 8), reason="the kernel lacks statmount(2)")
def test_other_mounts_cause_no_read_of_the_mount_table(shared_cluster: Cluster, mount_point: Path,
                                                       tmp_path: Path) -> None:
    change_count = 20
    process = mount_in_foreground(shared_cluster, mount_point)
    assert mount_point.is_dir()
    # The long name makes the table much larger than the counters that the event loop reads.
    other_mount_point = tmp_path.joinpath(*["x" * 250] * 12)
    other_mount_point.mkdir(parents=True)
    run_program("mount", "-t", "tmpfs", "tmpfs", other_mount_point)
    try:
        start_byte_count = count_read_bytes(process.pid)
        for index in range(change_count):
            run_program("mount", "-o", f"remount,bind,{('ro', 'rw')[index % 2]}", other_mount_point)
            time.sleep(0.1)
        byte_count = count_read_bytes(process.pid) - start_byte_count
        table_size = len(Path("/proc/self/mountinfo").read_bytes())
    finally:
        run_program("umount", other_mount_point)
    assert byte_count < change_count // 2 * table_size
