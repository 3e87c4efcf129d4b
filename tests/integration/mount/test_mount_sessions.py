"""Only a client that is silent loses its session."""

import contextlib
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import Cluster
from lock_support import is_locked, take_lock
from mount_support import open_descriptor, requires_root

StartCluster = Callable[..., Cluster]
# The session timeout, two checks for expiry and a keep-alive interval.
EXPIRY_TIME_S = 39
SHARD_SHIFT = 54


@contextlib.contextmanager
def expect_session_to_last(directory: Path, other_directory: Path) -> Iterator[None]:
    """Holds a lock and an unlinked file in `directory`, which another mount has as `other_directory`."""
    with (open_descriptor(directory / "lock", os.O_RDWR | os.O_CREAT) as lock_descriptor,
          open_descriptor(directory / "scratch", os.O_RDWR | os.O_CREAT | os.O_SYNC) as scratch_descriptor):
        take_lock(lock_descriptor, "flock")
        os.write(scratch_descriptor, b"saved")
        (directory / "scratch").unlink()
        yield
        assert is_locked(other_directory / "lock", "flock")
        assert os.pread(scratch_descriptor, 10, 0) == b"saved"


@pytest.mark.slow
def test_session_lasts_while_replicas_move(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--failure-delay", "10m", storage_count=1, meta_count=4)
    cluster.run("metadata", "wait")
    first, second = cluster.mount(), cluster.mount()
    with contextlib.ExitStack() as stack:
        for name in map(str, range(32)):
            cluster.run("mkdir", f"ridge:/{name}")
            stack.enter_context(expect_session_to_last(first / name, second / name))
        # The moves to meta-3 cannot finish, so meta-0 leads shards that the map assigns to other nodes.
        cluster.run_local("kill", "meta-3")
        cluster.run("metadata", "remove", "meta-0", "--timeout", "3s", exit_code=None)
        time.sleep(EXPIRY_TIME_S)


def create_file_with_attribute(path: Path) -> None:
    path.touch()
    os.setxattr(path, "user.note", b"x" * 32_000)


@pytest.mark.slow
@requires_root
def test_session_lasts_beside_slow_metadata_reads(start_cluster: StartCluster) -> None:
    cluster = start_cluster(storage_count=1)
    first, second = cluster.mount(), cluster.mount()
    # The attributes exceed the store's write buffer of 64 MiB, so most of them are in table files.
    names = list(map(str, range(2600)))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(create_file_with_attribute, (first / name for name in names)))
    command = ["strace", "-f", "-qq", "-o", os.devnull, "-p", str(cluster.list_nodes()["meta-0"]["pid"]),
               "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=300000"]
    with expect_session_to_last(first, second), subprocess.Popen(command) as tracer:
        try:
            deadline = time.monotonic() + EXPIRY_TIME_S + 5
            for name in names:
                if time.monotonic() < deadline:
                    os.getxattr(second / name, "user.note")
            assert tracer.poll() is None
        finally:
            tracer.terminate()
