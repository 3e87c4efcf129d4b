"""Calls on a name that another client removes, moves or replaces at the same time."""

import contextlib
import errno
import os
import random
import shutil
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from mount_support import Directories, expect_error, open_descriptor, run_program

ROUND_COUNT = 30
CALL_COUNT = 300


def get_result(call: Callable[..., object], *arguments: object) -> str:
    try:
        call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "ok"


@contextlib.contextmanager
def repeat_in_background(*calls: Callable[[], object]) -> Iterator[None]:
    should_stop = threading.Event()

    def repeat_calls() -> None:
        while not should_stop.is_set():
            for call in calls:
                get_result(call)

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(repeat_calls)
        try:
            yield
        finally:
            should_stop.set()
        future.result()


@pytest.mark.parametrize("call", ["rename", "rmdir"])
def test_directory_that_is_moved_during_its_removal_stays_usable(roots: Directories, call: str) -> None:
    def archive_directory(parent: Path) -> None:
        (parent / "current").rename(parent / "archived")
        if call == "rmdir":
            (parent / "next").rename(parent / "current")

    for index in range(ROUND_COUNT):
        parent, other_parent = (root / str(index) for root in roots)
        (other_parent / "current/result").mkdir(parents=True)
        (other_parent / "next").mkdir()
        arguments = [parent / "current"] if call == "rmdir" else [parent / "next", parent / "current"]
        with open_descriptor(parent / "current", os.O_RDONLY) as descriptor:
            archiver = threading.Timer(random.uniform(0, 0.02), archive_directory, [other_parent])
            archiver.start()
            while (result := get_result(getattr(os, call), *arguments)) == "ENOTEMPTY":
                pass
            archiver.join()
            assert result in (("ok", "ENOENT") if call == "rmdir" else ("ok",))
            assert os.listdir(descriptor) == ["result"]


NAME_CALLS = {
    "mkdir": (os.mkdir, {"ok", "EEXIST"}),
    "symlink": (lambda path: os.symlink("target", path), {"ok", "EEXIST"}),
    "link": (lambda path: os.link(path.with_name("file"), path), {"ok", "EEXIST"}),
    "chmod": (lambda path: os.chmod(path, 0o755), {"ok", "ENOENT"}),
    "utime": (os.utime, {"ok", "ENOENT"}),
    "listxattr": (os.listxattr, {"ok", "ENOENT"}),
    "setxattr": (lambda path: os.setxattr(path, "user.name", b"value"), {"ok", "ENOENT"}),
    "mkdir below": (lambda path: (os.mkdir(path / "child"), os.rmdir(path / "child")), {"ok", "ENOENT"}),
}


@pytest.mark.parametrize("name", NAME_CALLS)
def test_call_beside_the_removal_of_a_directory_gives_no_estale(roots: Directories, name: str) -> None:
    call, expected_results = NAME_CALLS[name]
    path, other_path = (root / "lock" for root in roots)
    path.with_name("file").touch()
    results = set()
    with repeat_in_background(other_path.mkdir, other_path.rmdir):
        for _ in range(CALL_COUNT):
            results.add(result := get_result(call, path))
            if result == "ok" and name in ("symlink", "link"):
                path.unlink()
    assert results <= expected_results


def test_two_mounts_remove_one_tree(directories: Directories) -> None:
    for index in range(100):
        (directories[0] / f"tree/{index % 10}/{index}/leaf").mkdir(parents=True)
    with ThreadPoolExecutor(2) as pool:
        errors = pool.map(lambda root: subprocess.run(["rm", "-rf", root / "tree"], capture_output=True,
                                                      env={**os.environ, "LC_ALL": "C"}).stderr, directories)
        assert b"Stale file handle" not in b"".join(errors)
    assert os.listdir(directories[0]) == []


@pytest.mark.parametrize("is_remote", [False, True])
def test_parent_of_a_removed_working_directory_is_usable(roots: Directories, is_remote: bool) -> None:
    root, other_root = roots
    (root / "build/objects").mkdir(parents=True)
    (root / "notes").write_text("text")
    with contextlib.chdir(root / "build/objects"):
        shutil.rmtree((other_root if is_remote else root) / "build")
        assert Path("../../notes").read_text() == "text"
        run_program("mkdir", "../../output")
        assert os.stat(".").st_nlink == 0
        assert os.listdir(".") == []
        with expect_error(errno.ENOENT):
            os.mkdir("child")
    assert sorted(os.listdir(other_root)) == ["notes", "output"]


def test_create_beside_mkfifo_opens_the_name(roots: Directories) -> None:
    path, other_path = (root / "output" for root in roots)

    def open_name() -> None:
        path.exists()
        os.close(os.open(path, os.O_CREAT | os.O_RDWR))

    with repeat_in_background(lambda: os.mkfifo(other_path), other_path.unlink):
        assert {get_result(open_name) for _ in range(CALL_COUNT)} == {"ok"}


def test_own_rename_keeps_a_working_directory_whose_name_was_reused(roots: Directories) -> None:
    root, other_root = roots
    (root / "run").mkdir()
    with open_descriptor(root / "run", os.O_RDONLY):
        (other_root / "run").rename(other_root / "previous")
        (other_root / "run").mkdir()
        with contextlib.chdir(root / "run"):
            (root / "run").rename(root / "done")
            (root / "done").stat()
            assert Path.cwd() == root / "done"
