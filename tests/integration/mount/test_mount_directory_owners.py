"""After chown(2) has returned, the new owner may change the inode's attributes on every mount."""

import contextlib
import errno
import os
import stat
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from known_issues import check_outcome, mark_known_issue
from mount_support import libc, open_descriptor, requires_root, run_program

pytestmark = [requires_root, pytest.mark.parametrize("mode", ["noleases", "leases"])]

USER_ID = 1001
GROUP_ID = 1002


def call_as_user(function: Callable[[], None]) -> str:
    """Returns "ok", or the name of the errno."""
    libc.setfsgid(GROUP_ID)
    libc.setfsuid(USER_ID)
    try:
        function()
        return "ok"
    except OSError as error:
        return errno.errorcode[error.errno]
    finally:
        libc.setfsuid(0)
        libc.setfsgid(0)


@pytest.fixture
def roots(start_cluster, mode: str) -> tuple[Path, Path]:
    cluster = start_cluster(storage_count=1)
    return cluster.mount("-o", mode), cluster.mount("-o", mode)


@contextlib.contextmanager
def open_parent(path: Path) -> Iterator[int]:
    """USER_ID may not search the ancestors of pytest's directories."""
    path.parent.chmod(0o755)
    with open_descriptor(path.parent, os.O_PATH) as descriptor:
        yield descriptor


@pytest.mark.parametrize("is_chown_local", [False, True])
@pytest.mark.parametrize("replacement", ["none", "directory", "file"])
@pytest.mark.parametrize("old_path, new_path, changed_path", [
    ("run/output", "run/output.1", "run/output.1"), ("run", "run.1", "run.1/output"),
    ("run/output", "archived", "archived")], ids=["renamed", "parent_renamed", "moved"])
def test_new_owner_may_fchmod_a_renamed_directory(roots: tuple[Path, Path], old_path: str, new_path: str,
                                                  changed_path: str, replacement: str,
                                                  is_chown_local: bool) -> None:
    root, other_root = roots
    (other_root / "run/output").mkdir(parents=True)
    with open_descriptor(root / "run/output", os.O_RDONLY) as descriptor:
        os.rename(other_root / old_path, other_root / new_path)
        if replacement != "none":
            (Path.mkdir if replacement == "directory" else Path.touch)(other_root / old_path)
        assert (root / old_path).exists() == (replacement != "none")
        os.chown((root if is_chown_local else other_root) / changed_path, USER_ID, GROUP_ID)
        assert call_as_user(lambda: os.fchmod(descriptor, 0o750)) == "ok"
        assert ".ridge-refresh" not in os.readlink(f"/proc/self/fd/{descriptor}")


@contextlib.contextmanager
def open_unreachable_directory(root: Path, other_root: Path) -> Iterator[int]:
    """The directory is now `new`. The kernel has invalidated the descriptor's entry."""
    (other_root / "old").mkdir()
    with open_descriptor(root / "old", os.O_RDONLY) as descriptor:
        os.rename(other_root / "old", other_root / "new")
        (other_root / "old").touch()
        assert (root / "old").is_file()
        yield descriptor


def test_each_new_owner_may_fchmod_an_unreachable_directory(roots: tuple[Path, Path]) -> None:
    root, other_root = roots
    with (open_unreachable_directory(root, other_root) as descriptor,
          open_descriptor(root / "new", os.O_RDONLY) as other_descriptor):
        for index in range(50):
            for user_id, expected in ((USER_ID, "ok"), (0, "EPERM")):
                os.chown(roots[index % 2] / "new", user_id, GROUP_ID)
                assert call_as_user(lambda: os.fchmod(descriptor, 0o750)) == expected
                assert call_as_user(lambda: os.fchmod(other_descriptor, 0o750)) == expected
        assert os.stat("..", dir_fd=descriptor).st_ino == root.stat().st_ino
        assert os.readlink(f"/proc/self/fd/{other_descriptor}") == str(root / "new")


def test_new_owner_may_fchmod_an_unreachable_directory_beside_renames(roots: tuple[Path, Path]) -> None:
    """A rename holds the kernel's rename mutex while it waits for the lock that chown(2) has."""
    root, other_root = roots
    is_finished = threading.Event()

    def move_file() -> None:
        while not is_finished.is_set():
            os.rename(root / "file", root / "new/file")
            os.rename(root / "new/file", root / "file")

    (root / "file").touch()
    with open_unreachable_directory(root, other_root) as descriptor, ThreadPoolExecutor(1) as executor:
        mover = executor.submit(move_file)
        try:
            for _ in range(3):
                os.chown(root / "new", USER_ID, GROUP_ID)
                assert call_as_user(lambda: os.fchmod(descriptor, 0o750)) == "ok"
                os.chown(root / "new", 0, 0)
        finally:
            is_finished.set()
        mover.result()


BIND_MOUNT_MARK = mark_known_issue("the kernel does not revalidate the root of a bind mount")


@pytest.mark.parametrize("target, has_prior_stat", [
    ("mount_point", False), ("bound_directory", True), ("bound_file", True),
    pytest.param("bound_directory", False, marks=BIND_MOUNT_MARK),
    pytest.param("bound_file", False, marks=BIND_MOUNT_MARK)])
def test_new_owner_may_chmod_a_mount_point(roots: tuple[Path, Path], tmp_path: Path, target: str,
                                           has_prior_stat: bool) -> None:
    path, other_path = roots
    with contextlib.ExitStack() as stack:
        if target != "mount_point":
            path, other_path = tmp_path / "volume", other_path / "volume"
            for new_path in (path, other_path):
                new_path.mkdir() if target == "bound_directory" else new_path.touch()
            run_program("mount", "--bind", roots[0] / "volume", path)
            stack.callback(run_program, "umount", "--lazy", path)
        parent = stack.enter_context(open_parent(path))
        path.stat()
        os.chown(other_path, USER_ID, GROUP_ID)
        if has_prior_stat:
            path.stat()
        result = call_as_user(lambda: os.chmod(path.name, 0o750, dir_fd=parent))
    check_outcome(result, "ok")


def test_owner_may_chmod_a_new_mount_point(start_cluster, mode: str) -> None:
    cluster = start_cluster(storage_count=1)
    os.chown(cluster.mount(), USER_ID, GROUP_ID)
    path = cluster.mount("-o", mode)
    with open_parent(path) as parent:
        assert call_as_user(lambda: os.chmod(path.name, 0o750, dir_fd=parent)) == "ok"


def test_chmod_of_a_mount_point_keeps_the_set_group_id_bit(roots: tuple[Path, Path]) -> None:
    path, other_path = roots
    os.chown(other_path, USER_ID, GROUP_ID + 1)
    path.stat()
    os.chown(other_path, -1, GROUP_ID)
    with open_parent(path) as parent:
        assert call_as_user(lambda: os.chmod(path.name, 0o2775, dir_fd=parent)) == "ok"
    assert stat.S_IMODE(other_path.stat().st_mode) == 0o2775
