"""Paths through directories that another client has moved since this mount's kernel saw them."""

import contextlib
import errno
import os
import random
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from mount_support import Directories, expect_error


def make_directories(root: Path, *names: str) -> None:
    for name in names:
        (root / name).mkdir(parents=True)


@contextlib.contextmanager
def run_unrelated_renames(root: Path) -> Iterator[None]:
    """Keeps the kernel's rename lock of the mount taken for most of the time."""
    make_directories(root, "x", "y")
    (root / "x/file").touch()
    stopped = threading.Event()

    def rename_repeatedly() -> None:
        while not stopped.is_set():
            (root / "x/file").rename(root / "y/file").rename(root / "x/file")

    with ThreadPoolExecutor(1) as pool:
        renamer = pool.submit(rename_repeatedly)
        try:
            yield
        finally:
            stopped.set()
        renamer.result()


@pytest.mark.parametrize("working_directory", [".", "a/d", "a/d/child"])
def test_moved_directory_can_be_renamed(directories: Directories, working_directory: str) -> None:
    first, second = directories
    make_directories(first, "a/d/child", "b", "c")
    with contextlib.chdir(first / working_directory):
        (second / "a/d").rename(second / "b/d")
        # A file takes the old name, and moves to the directory's new parent.
        (first / "a/d").touch()
        (first / "a/d").rename(first / "b/file")
        (first / "b/d").rename(first / "c/d")
        (first / "c/d/child").rename(first / "a/child")
    assert [os.listdir(second / name) for name in "abc"] == [["child"], ["file"], ["d"]]


def test_paths_work_during_unrelated_renames(directories: Directories) -> None:
    first, second = directories
    make_directories(first, "done")
    with run_unrelated_renames(first):
        for index in range(40):
            make_directories(first, f"staging/{index}/rank")
            (first / f"staging/{index}/rank/data").write_text(str(index))
            with contextlib.chdir(first / f"staging/{index}/rank" if index % 2 else first):
                (second / f"staging/{index}").rename(second / f"done/{index}")
                if index % 4 < 2:
                    with expect_error(errno.EEXIST):
                        os.mkdir(first / f"done/{index}")
                assert (first / f"done/{index}/rank/data").read_text() == str(index)


def test_parent_and_child_can_be_swapped(directories: Directories) -> None:
    first, second = directories
    make_directories(first, "parent/child")
    with contextlib.chdir(first / "parent/child"):
        (second / "parent/child").rename(second / "child")
        (second / "parent").rename(second / "child/parent")
        Path("parent/file").write_text("contents")
        assert (first / "child/parent/file").read_text() == "contents"


def test_working_directory_follows_renames(directories: Directories) -> None:
    first, second = directories
    make_directories(first, "a/d/child", "b", "c")

    def check_renames() -> None:
        renames = ((first, "a/d", "b/d"), (second, "b/d", "b/e"), (second, "b/e", "c/e"))
        for mover, source, destination in renames:
            (mover / source).rename(mover / destination)
            assert (first / destination / "child").samefile(".")
            assert Path.cwd() == first / destination / "child"

    # A thread whose lookup was retried in the last 2 s moves no node, so this uses a new one.
    with contextlib.chdir(first / "a/d/child"), ThreadPoolExecutor(1) as pool:
        pool.submit(check_renames).result()


def test_random_moves_leave_every_path_valid(directories: Directories) -> None:
    generator = random.Random(1)
    parents = dict.fromkeys("abcdef", "")
    make_directories(directories[0], *parents)
    inode_numbers = {name: (directories[0] / name).stat().st_ino for name in parents}

    def get_path(name: str) -> Path:
        return get_path(parents[name]) / name if name else Path()

    with run_unrelated_renames(directories[0]), contextlib.ExitStack() as stack:
        stack.enter_context(contextlib.chdir("/"))
        for _ in range(150):
            root, name = generator.choice(directories), generator.choice(list(parents))
            source = get_path(name)
            candidates = [other for other in ("", *parents) if name not in get_path(other).parts]
            parents[name] = generator.choice(candidates)
            (root / source).rename(root / get_path(name))
            root, name = generator.choice(directories), generator.choice(list(parents))
            # An open descriptor keeps the kernel from dropping the directory's old name.
            descriptor = os.open(root / get_path(name), os.O_RDONLY)
            stack.callback(os.close, descriptor)
            assert os.fstat(descriptor).st_ino == inode_numbers[name]
            if generator.random() < 0.3:
                os.fchdir(descriptor)
