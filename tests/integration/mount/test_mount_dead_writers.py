"""Writers that wait for the range leases of dead mounts."""

import contextlib
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from known_issues import check_outcome, mark_known_issue
from mount_support import kill_mount, mount_in_foreground

FILE_COUNT = 16


def close_dead_descriptor(descriptor):
    with contextlib.suppress(OSError):
        os.close(descriptor)


def overwrite_and_sync(path):
    with open(path, "r+b", buffering=0) as file:
        file.write(b"new")
        os.fsync(file.fileno())


@pytest.mark.slow
@mark_known_issue("the timeouts of two dead sessions add up in a failover", is_deterministic=False)
def test_write_outlasts_two_dead_mounts_and_a_failover(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=3, meta_count=3)
    root = cluster.mount()
    names = [f"{index}/file" for index in range(FILE_COUNT)]
    for name in names:
        (root / name).parent.mkdir()
    with contextlib.ExitStack() as stack:
        executor = stack.enter_context(ThreadPoolExecutor(FILE_COUNT))
        processes = []
        for mount_point in (tmp_path / "first", tmp_path / "second"):
            mount_point.mkdir()
            stack.callback(subprocess.run, ["fusermount3", "-u", "-z", mount_point], capture_output=True)
            processes.append(mount_in_foreground(cluster, mount_point))
            for name in names:
                descriptor = os.open(mount_point / name, os.O_CREAT | os.O_WRONLY)
                stack.callback(close_dead_descriptor, descriptor)
                if len(processes) == 1:
                    os.write(descriptor, b"old")
                    os.fsync(descriptor)
        kill_mount(processes[0])
        writes = [executor.submit(overwrite_and_sync, root / name) for name in names]
        time.sleep(28)  # The first session is about to expire.
        kill_mount(processes[1])
        cluster.run_local("kill", "meta-1")
        time.sleep(3)
        cluster.run_local("start", "meta-1")
    check_outcome([write.exception() for write in writes], [None] * FILE_COUNT)
