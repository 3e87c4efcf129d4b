"""The kernel's permission checks follow a chmod or chown on another mount as soon as it has returned."""

import contextlib
import mmap
import os
import stat
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from known_issues import check_outcome, mark_known_issue
from mount_support import (Directories, libc, mount_in_foreground, open_descriptor, pause_processes,
                           requires_root, start_python)
from test_mount_compound_open import read_request_counts
from test_mount_paused_process import list_cached_pages, map_cached_file

pytestmark = requires_root

AT_EMPTY_PATH = 0x1000
USER_ID = 1001
CHANGE_COUNT = 100
WRITE_LOOP = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | int(sys.argv[2]))
print(flush=True)
while True:
    os.write(descriptor, b"x")
"""


@contextlib.contextmanager
def switch_user(real_user_id: int, effective_user_id: int) -> Iterator[None]:
    os.setresuid(real_user_id, effective_user_id, 0)
    try:
        yield
    finally:
        os.setresuid(0, 0, 0)


@contextlib.contextmanager
def write_continuously(path: Path, flags: int) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for _ in range(2):
            stack.enter_context(start_python(WRITE_LOOP, path, flags)).stdout.readline()
        yield


def create_inode(path: Path, file_type: int) -> None:
    if file_type == stat.S_IFDIR:
        path.mkdir()
    else:
        os.mknod(path, file_type | 0o644)


def may_fchmod(descriptor: int, user_id: int) -> bool:
    with switch_user(user_id, user_id):
        return libc.fchmod(descriptor, 0o755) == 0


def count_wrong_access_results(path: Path, other_path: Path, change_count: int) -> int:
    """Changes the mode through `other_path`, and calls access(2) on `path` after each change."""
    wrong_count = 0
    with open_descriptor(path.parent, os.O_PATH) as parent:
        for mode in (0o700, 0o755) * (change_count // 2):
            other_path.chmod(mode)
            with switch_user(USER_ID, 0):
                is_readable = os.access(path.name, os.R_OK, dir_fd=parent)
            wrong_count += is_readable != (mode == 0o755)
    return wrong_count


@pytest.mark.parametrize("has_leases", [False, True])
@pytest.mark.parametrize("file_type", [stat.S_IFREG, stat.S_IFDIR, stat.S_IFIFO])
def test_new_owner_may_change_an_open_inode(directories: Directories, file_type: int,
                                            has_leases: bool) -> None:
    path, other_path = (directory / "name" for directory in directories[::-1 if has_leases else 1])
    create_inode(other_path, file_type)
    calls = [lambda descriptor: os.fchmod(descriptor, 0o700),
             lambda descriptor: os.fchown(descriptor, os.geteuid(), -1),
             lambda descriptor: os.utime(descriptor, (1, 1))]
    with open_descriptor(path, os.O_RDONLY | os.O_NONBLOCK) as descriptor:
        for user_id, call in enumerate(10 * calls, USER_ID):
            os.chown(other_path, user_id, user_id)
            with switch_user(user_id, user_id):
                call(descriptor)


@pytest.mark.parametrize("file_type", [stat.S_IFREG, stat.S_IFDIR, stat.S_IFIFO])
def test_last_owner_may_change_an_open_inode_after_overlapping_chowns(directories: Directories,
                                                                      file_type: int) -> None:
    paths = [directory / "name" for directory in directories]
    create_inode(paths[0], file_type)
    with (open_descriptor(paths[0], os.O_RDONLY | os.O_NONBLOCK) as first,
          open_descriptor(paths[1], os.O_RDONLY | os.O_NONBLOCK) as second,
          ThreadPoolExecutor(2) as executor):
        for user_id in range(USER_ID, USER_ID + CHANGE_COUNT, 2):
            user_ids = [user_id, user_id + 1]
            list(executor.map(os.fchown, [first, second], user_ids, [-1, -1]))
            # A stat of the inode would correct the kernel's owner.
            accepted_ids = [[owner_id for owner_id in user_ids if may_fchmod(descriptor, owner_id)]
                            for descriptor in (first, second)]
            assert accepted_ids == 2 * [[os.fstat(first).st_uid]]


@mark_known_issue("the kernel sends no request for an O_PATH descriptor")
def test_new_owner_may_change_an_inode_through_o_path(directories: Directories) -> None:
    path, other_path = (directory / "file" for directory in directories)
    other_path.touch()
    with open_descriptor(path, os.O_PATH) as descriptor:
        os.chown(other_path, USER_ID, USER_ID)
        with switch_user(USER_ID, USER_ID):
            result = libc.fchownat(descriptor, b"", USER_ID, -1, AT_EMPTY_PATH)
    check_outcome(result, 0)


def test_first_opendir_on_a_shard_needs_no_more_requests(start_cluster) -> None:
    cluster = start_cluster(storage_count=1)
    # Leases would answer the second pass.
    root, other_root = cluster.mount("-o", "noleases"), cluster.mount()
    names = [str(index) for index in range(16)]
    for name in names:
        (other_root / name).mkdir()
    os.listdir(root)
    counts = [read_request_counts(root)]
    for _ in range(2):
        for name in names:
            os.listdir(root / name)
        counts.append(read_request_counts(root))
    assert counts[1] - counts[0] == counts[2] - counts[1]


def test_new_owner_may_change_an_open_root_after_a_failover(start_cluster) -> None:
    cluster = start_cluster(storage_count=1)
    root, other_root = cluster.mount(), cluster.mount()
    with open_descriptor(root, os.O_RDONLY) as descriptor:
        cluster.run_local("kill", "meta-0")
        cluster.run_local("start", "meta-0")
        os.chown(other_root, USER_ID, USER_ID)
        with switch_user(USER_ID, USER_ID):
            os.fchmod(descriptor, 0o700)


def test_chown_of_an_open_file_waits_for_other_mounts(shared_cluster, directories, mount_point) -> None:
    """The paused mount's pages show whether its content lease had ended when the call returned."""
    process = mount_in_foreground(shared_cluster, mount_point)
    with (map_cached_file(directories[0], mount_point, mmap.MAP_PRIVATE) as mapping,
          open_descriptor(directories[0] / "file", os.O_RDONLY) as descriptor, pause_processes(process.pid)):
        os.fchown(descriptor, USER_ID, USER_ID)
        assert list_cached_pages(mapping) == []


def test_access_follows_the_mode_of_a_file_that_is_being_written(directories: Directories) -> None:
    path, other_path = (directory / "file" for directory in directories)
    path.touch()
    with write_continuously(path, 0):
        assert count_wrong_access_results(path, other_path, CHANGE_COUNT) == 0


def test_access_follows_the_mode_of_the_root_during_refreshes(start_cluster) -> None:
    cluster = start_cluster(storage_count=2)
    root, other_root = cluster.mount(), cluster.mount()
    root.parent.chmod(0o755)
    with (open_descriptor(root / "file", os.O_RDONLY | os.O_CREAT),
          write_continuously(other_root / "file", os.O_SYNC)):
        assert count_wrong_access_results(root, other_root, 10 * CHANGE_COUNT) == 0


@pytest.mark.parametrize("options", ["noleases", "leases"])
@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR])
def test_user_key_reads_an_open_file_after_it_loses_permission(
    shared_cluster, directories: Directories, tmp_path: Path, flags: int, options: str
) -> None:
    key_path, owner_path = tmp_path / "key.toml", directories[0] / "file"
    shared_cluster.run("key", "create", "--config", shared_cluster.directory / "node.toml", "--role", "user",
                       "--uid", USER_ID, "--gid", USER_ID, key_path)
    owner_path.write_bytes(b"old")
    owner_path.chmod(0o666)
    path = shared_cluster.mount("--config", key_path, "-o", options) / directories[0].name / "file"
    with open_descriptor(path, flags) as descriptor:
        owner_path.chmod(0o600)
        with pytest.raises(PermissionError):
            path.read_bytes()
        owner_path.write_bytes(b"new")
        assert os.pread(descriptor, 8, 0) == b"new"
        with mmap.mmap(descriptor, 3, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            assert mapping[:] == b"new"
