"""SIGTERM ends a mount whatever its users do."""

import contextlib
import os
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import Cluster
from lock_support import take_lock
from mount_support import (KERNEL_VERSION, libc, mount_in_foreground, requires_root, run_program,
                           start_python, wait_for_blocked_request)

MNT_FORCE = 1
MNT_DETACH = 2
# It waits for a lock while it has a dirty page.
MAPPER_SCRIPT = """
import fcntl, mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
mapping[0] = 1
print("stored")
fcntl.flock(descriptor, fcntl.LOCK_EX)
"""


@requires_root
@pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="shared mappings need Linux 6.6")
def test_sigterm_ends_a_mount_whose_dirty_page_is_recalled(start_cluster: Callable[..., Cluster],
                                                           mount_point: Path) -> None:
    cluster = start_cluster(storage_count=1)
    cluster.write_file("/file", bytes(8192))
    process = mount_in_foreground(cluster, mount_point)
    # The forced unmount of a bind mount aborts the connection if the mount hangs.
    bind_path = mount_point.with_name("bind")
    bind_path.mkdir()
    with contextlib.ExitStack() as stack:
        file = stack.enter_context(open(cluster.mount() / "file", "r+b", buffering=0))
        take_lock(file.fileno(), "flock")
        mapper = stack.enter_context(start_python(MAPPER_SCRIPT, mount_point / "file"))
        run_program("mount", "--bind", mount_point, bind_path)
        stack.callback(libc.umount2, bytes(bind_path), MNT_FORCE | MNT_DETACH)
        assert mapper.stdout.readline() == "stored\n"
        wait_for_blocked_request(mapper)
        process.terminate()
        time.sleep(0.5)  # The mount now waits for the lock request.
        file.write(b"saved")
        os.fsync(file)
        assert process.wait(60) == 0


@pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="shared mappings need Linux 6.6")
def test_sigterm_saves_the_stores_of_a_live_mapping(shared_cluster, directories, mount_point):
    (directories[0] / "file").write_bytes(bytes(2))
    process = mount_in_foreground(shared_cluster, mount_point)
    path = mount_point / directories[0].name / "file"
    with start_python(MAPPER_SCRIPT + "print(); input()", path) as mapper:
        assert mapper.stdout.readline() == "stored\n"
        mapper.stdout.readline()
        process.terminate()
        assert process.wait(60) == 0
    assert (directories[0] / "file").read_bytes() == b"\1\0"
