"""Creates under exclusive leases, with `-o deferred_creates`."""

import contextlib
import errno
import fcntl
import os
import stat
import subprocess
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from harness import Cluster
from mount_support import (PYTHON, Directories, expect_error, kill_mount, mount_in_foreground,
                           open_descriptor, pause_processes, requires_root, run_program)
from test_mount_parallel_creates import create_concurrently

CREATE_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_TRUNC


@pytest.fixture(scope="module")
def deferring_mount(shared_cluster: Cluster) -> Path:
    return shared_cluster.mount("-o", "deferred_creates")


@contextlib.contextmanager
def defer_create(mount_point: Path, other_mount_point: Path) -> Iterator[tuple[int, Path, Path]]:
    """Yields the descriptor of the only file of a new directory, and its path on both mounts."""
    directory = mount_point / uuid.uuid4().hex
    directory.mkdir()
    for index in range(100):
        path = directory / str(index)
        modification_time = directory.stat().st_mtime_ns
        with open_descriptor(path, CREATE_FLAGS) as descriptor:
            os.write(descriptor, b"first")
            assert os.fstat(descriptor).st_size == 5
            if directory.stat().st_mtime_ns == modification_time:
                yield descriptor, path, other_mount_point / directory.name / path.name
                return
        path.unlink()
    pytest.fail("no create was deferred")


def create_exclusively(path: Path) -> None:
    with open(path, "x") as file:
        file.write("other bytes")


def is_refused(function: Callable[[Path], object], error_number: int, path: Path) -> bool:
    with expect_error(error_number):
        function(path)
    return True


@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize("sees_file", [
    Path.exists,
    lambda path: os.listdir(path.parent) == [path.name],
    lambda path: is_refused(create_exclusively, errno.EEXIST, path),
    lambda path: is_refused(Path.rmdir, errno.ENOTEMPTY, path.parent),
], ids=["stat", "listdir", "create", "rmdir"])
def test_deferred_file_is_visible(deferring_mount: Path, shared_mounts: Directories, is_remote: bool,
                                  sees_file: Callable[[Path], bool]) -> None:
    with defer_create(deferring_mount, shared_mounts[0]) as (descriptor, path, remote_path):
        status = os.fstat(descriptor)
        assert sees_file(remote_path if is_remote else path)
    assert remote_path.read_bytes() == b"first" and remote_path.stat()[:2] == status[:2]


def test_fstat_of_an_unwritten_file_does_not_block_its_lookup(deferring_mount: Path) -> None:
    """A blocked lookup takes 10 s, so 30 of them exceed the timeout of the program."""
    source = """
import os, sys, tempfile
deferred_count = 0
directory = tempfile.mkdtemp(dir=sys.argv[1])
for index in range(3000):
    modification_time = os.stat(directory).st_mtime_ns
    with open(f"{directory}/{index}", "w") as file:
        inode_id = os.fstat(file.fileno()).st_ino
        if os.stat(directory).st_mtime_ns == modification_time:
            if os.fork() == 0:
                os._exit(os.stat(file.name).st_ino != inode_id)
            assert os.wait()[1] == 0
            deferred_count += 1
            directory = tempfile.mkdtemp(dir=sys.argv[1])
    if deferred_count == 30:
        break
assert deferred_count == 30
"""
    subprocess.run([PYTHON, "-c", source, deferring_mount], check=True, timeout=90)


def test_calls_on_the_descriptor_send_the_create(deferring_mount: Path, shared_mounts: Directories) -> None:
    with defer_create(deferring_mount, shared_mounts[0]) as (descriptor, _, remote_path):
        os.fchmod(descriptor, 0o600)
        assert stat.S_IMODE(remote_path.stat().st_mode) == 0o600
    with defer_create(deferring_mount, shared_mounts[0]) as (descriptor, _, remote_path):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        with open(remote_path) as file, expect_error(errno.EAGAIN):
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    with defer_create(deferring_mount, shared_mounts[0]) as (descriptor, _, remote_path):
        os.posix_fallocate(descriptor, 0, 6)
        assert remote_path.read_bytes() == b"first\0"


def test_create_of_a_paused_mount_loses_its_lease(shared_cluster: Cluster, shared_mounts: Directories,
                                                  mount_point: Path) -> None:
    mount_pid = mount_in_foreground(shared_cluster, mount_point, "-o", "deferred_creates").pid
    with defer_create(mount_point, shared_mounts[0]) as (descriptor, path, remote_path):
        with pause_processes(mount_pid):
            remote_path.write_text("other bytes")
        os.fchmod(descriptor, 0o600)
        assert os.fstat(descriptor)[:2] == remote_path.stat()[:2]
    assert path.read_text() == remote_path.read_text() == "first bytes"

    with expect_error(errno.ENOENT), defer_create(mount_point, shared_mounts[0]) as (_, _, remote_path):
        with pause_processes(mount_pid):
            remote_path.unlink(missing_ok=True)
            remote_path.parent.rmdir()


def test_fsync_of_the_directory_sends_the_create(shared_cluster: Cluster, shared_mounts: Directories,
                                                 mount_point: Path) -> None:
    process = mount_in_foreground(shared_cluster, mount_point, "-o", "deferred_creates")
    with expect_error(errno.ENOTCONN), defer_create(mount_point, shared_mounts[0]) as (_, path, other_path):
        with open_descriptor(path.parent, os.O_RDONLY) as directory:
            os.fsync(directory)
        kill_mount(process)
    assert other_path.exists()


@requires_root
def test_deferred_create_after_a_metadata_restart(start_cluster: Callable[..., Cluster]) -> None:
    source = """
import os, time
for index in range(20):  # Failed lookups acquire the exclusive lease.
    os.path.exists(f"absent-{index}")
    time.sleep(0.01)
descriptor = os.open("result", os.O_WRONLY | os.O_CREAT, 0o444)
os.write(descriptor, b"data")
assert os.lseek(descriptor, 0, os.SEEK_HOLE) == 4
"""
    cluster = start_cluster(storage_count=2)
    for splits_creates in (False, True):
        mount_point = cluster.mount("-o", "deferred_creates")
        for _ in range(8 if splits_creates else 0):
            create_concurrently(mount_point, os.O_RDWR | os.O_CREAT)
        directory = mount_point / str(splits_creates)
        directory.mkdir()
        directory.chmod(0o777)
        for index in range(40):
            (directory / str(index)).write_bytes(b"")
        cluster.run_local("kill", "meta-0")
        cluster.run_local("start", "meta-0")
        cluster.run("metadata", "wait")
        cluster.write_file("/barrier", b"x")  # It waits until the earlier leases have ended.
        run_program(PYTHON, "-Ic", source, cwd=directory, user=1001, group=1001, extra_groups=[])
