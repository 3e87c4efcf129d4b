"""Calls on a name that another client removes, moves or replaces at the same time."""

import contextlib
import errno
import os
import random
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from known_issues import check_outcome, mark_known_issue
from mount_support import (
    Directories,
    expect_error,
    mount_without_caller_access,
    open_descriptor,
    requires_root,
    run_program,
)

ROUND_COUNT = 30
CALL_COUNT = 300
WORKER_COUNT = 6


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


@pytest.mark.parametrize("has_entry", [False, True])
def test_rename_to_the_same_name_keeps_its_replacement_usable(roots: Directories, has_entry: bool) -> None:
    path, other_path = (root / "current" for root in roots)
    next_path = other_path.with_name("next")
    other_path.mkdir()
    for _ in range(ROUND_COUNT):
        next_path.mkdir()
        if has_entry:
            (next_path / "result").touch()
        with open_descriptor(path.with_name("next"), os.O_RDONLY) as descriptor:
            with repeat_in_background(lambda: os.rename(path, path)):
                time.sleep(random.uniform(0, 0.005))
                next_path.rename(other_path)
            (other_path / "result").touch()
            assert os.listdir(descriptor) == ["result"]
        (other_path / "result").unlink()


@pytest.mark.parametrize("has_entry", [False, True])
def test_rename_onto_a_moving_directory_gives_no_estale(directories: Directories, has_entry: bool) -> None:
    """Each mount has several callers, so it already has a node of the target that a retry finds."""
    def publish_directories(worker_index: int) -> set[str]:
        root = directories[worker_index % 2]
        results = set()
        for index in range(CALL_COUNT // 2):
            source = root / f"{worker_index}-{index}"
            (source / "result" if has_entry else source).mkdir(parents=True)
            results.add(get_result(os.rename, source, root / "latest"))
            results.add(get_result(os.rename, root / "latest", root / f"archived-{source.name}"))
        return results

    with ThreadPoolExecutor(WORKER_COUNT) as pool:
        results = set().union(*pool.map(publish_directories, range(WORKER_COUNT)))
    assert results <= ({"ok", "ENOENT", "ENOTEMPTY"} if has_entry else {"ok", "ENOENT"})


DESCRIPTOR_CALLS = {
    "fchdir": (os.fchdir, "ok"),
    "fchmod": (lambda descriptor: os.fchmod(descriptor, 0o700), "ok"),
    "fchown": (lambda descriptor: os.fchown(descriptor, os.getuid(), os.getgid()), "ok"),
    "futimens": (os.utime, "ok"),
    "flistxattr": (os.listxattr, "ENOENT"),
    "fgetxattr": (lambda descriptor: os.getxattr(descriptor, "user.name"), "ENOENT"),
    "fsetxattr": (lambda descriptor: os.setxattr(descriptor, "user.name", b"value"), "ENOENT"),
    "fremovexattr": (lambda descriptor: os.removexattr(descriptor, "user.name"), "ENOENT"),
}


@pytest.mark.parametrize("name", DESCRIPTOR_CALLS)
def test_descriptor_of_a_removed_directory_is_usable_after_a_stat(roots: Directories, name: str) -> None:
    call, expected_result = DESCRIPTOR_CALLS[name]
    path = roots[0] / "directory"
    path.mkdir()
    with contextlib.chdir("/"), open_descriptor(path, os.O_RDONLY) as descriptor:
        path.stat()
        run_program("rmdir", path)
        assert get_result(call, descriptor) == expected_result


@requires_root
@pytest.mark.parametrize("name", DESCRIPTOR_CALLS)
def test_uninspectable_caller_uses_the_descriptor_of_a_removed_directory(shared_cluster, directories,
                                                                         tmp_path, name):
    call, expected_result = DESCRIPTOR_CALLS[name]
    with mount_without_caller_access(shared_cluster, tmp_path / "mount") as mount_point:
        path = mount_point / directories[0].name / "directory"
        path.mkdir()
        with contextlib.chdir("/"), open_descriptor(path, os.O_RDONLY) as descriptor:
            path.stat()
            run_program("rmdir", path)
            assert get_result(call, descriptor) == expected_result


def test_rename_into_a_removed_descendant_gives_enoent(roots: Directories) -> None:
    check_rename_into_removed_descendant(roots)


@requires_root
@pytest.mark.parametrize("mode", ["noleases", "leases"])
def test_uninspectable_rename_into_a_removed_descendant_gives_enoent(shared_cluster, directories, tmp_path,
                                                                     mode):
    with mount_without_caller_access(shared_cluster, tmp_path / "mount", "-o", mode) as mount_point:
        check_rename_into_removed_descendant((mount_point / directories[0].name, directories[1]))


def check_rename_into_removed_descendant(roots: Directories) -> None:
    source = roots[0] / "source"
    (source / "descendant").mkdir(parents=True)
    with contextlib.chdir(source), open_descriptor(source / "descendant", os.O_RDONLY) as descriptor:
        assert get_result(lambda: os.rename(source, "name", dst_dir_fd=descriptor)) == "EINVAL"
        (roots[1] / "source/descendant").rmdir()
        for _ in range(2):
            assert get_result(lambda: os.rename(source, "name", dst_dir_fd=descriptor)) == "ENOENT"
            assert os.fstat(descriptor).st_nlink == 0
        source.stat()
        assert Path.cwd() == source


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


@mark_known_issue("repeated moves beside a rename can fail the retry of a lookup", is_deterministic=False)
def test_o_path_open_of_a_moving_directory_gives_no_estale(roots: Directories) -> None:
    for name in ("first/directory", "second", "third/local"):
        (roots[1] / name).mkdir(parents=True)

    def open_paths(_: int) -> set[str]:
        return {get_result(lambda path: os.close(os.open(path, os.O_PATH)), roots[0] / name / "directory")
                for name in ("first", "second") * (CALL_COUNT // 2)}

    def make_moves(first: Path, second: Path) -> list[Callable[[], object]]:
        return [lambda: first.rename(second), lambda: second.rename(first)]

    with (repeat_in_background(*make_moves(roots[1] / "first/directory", roots[1] / "second/directory")),
          repeat_in_background(*make_moves(roots[0] / "third/local", roots[0] / "first/local")),
          ThreadPoolExecutor(WORKER_COUNT) as pool):
        results = set().union(*pool.map(open_paths, range(WORKER_COUNT)))
    assert results <= {"ok", "ENOENT", "ESTALE"}
    check_outcome("ESTALE" in results, False)
