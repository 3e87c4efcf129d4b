"""A mount walks the directories of a path from memory, and no call gives an old answer for it."""

import errno
import os
import subprocess
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import wait_until
from mount_support import Directories, expect_error, open_descriptor, requires_root
from test_mount_permission_changes import USER_ID, switch_user

pytestmark = requires_root

LOOKUP_METHOD = 410
GET_INODE_METHOD = 411
GET_PARTITION_TIMES_METHOD = 455

# Each takes a directory that has a file, an empty directory and a symbolic link.
CALLS: dict[str, Callable[[Path], object]] = {
    "stat": lambda leaf: os.stat(leaf / "file"),
    "stat of the directory": os.stat,
    "stat with a trailing slash": lambda leaf: os.stat(f"{leaf}/"),
    "stat of dot": lambda leaf: os.stat(f"{leaf}/."),
    "stat of dot-dot": lambda leaf: os.stat(f"{leaf}/.."),
    "open": lambda leaf: os.close(os.open(leaf / "file", os.O_RDONLY)),
    "open with O_PATH": lambda leaf: os.close(os.open(leaf, os.O_PATH)),
    "open with O_TRUNC": lambda leaf: os.close(os.open(leaf / "file", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)),
    "create": lambda leaf: os.close(os.open(leaf / "new", os.O_WRONLY | os.O_CREAT)),
    "exclusive create": lambda leaf: os.close(os.open(leaf / "new", os.O_WRONLY | os.O_CREAT | os.O_EXCL)),
    "mkdir": lambda leaf: os.mkdir(leaf / "new"),
    "rmdir": lambda leaf: os.rmdir(leaf / "empty"),
    "unlink": lambda leaf: os.unlink(leaf / "file"),
    "rename": lambda leaf: os.rename(leaf / "file", leaf / "new"),
    "rename from the path": lambda leaf: os.rename(leaf / "file", leaf.parents[2] / "other" / "new"),
    "rename into the path": lambda leaf: os.rename(leaf.parents[2] / "other" / "file", leaf / "new"),
    "link": lambda leaf: os.link(leaf / "file", leaf / "new"),
    "symlink": lambda leaf: os.symlink("file", leaf / "new"),
    "readlink": lambda leaf: os.readlink(leaf / "link"),
    "chmod": lambda leaf: os.chmod(leaf / "file", 0o600),
    "chown": lambda leaf: os.chown(leaf / "file", 5, 5),
    "utime": lambda leaf: os.utime(leaf / "file", (1, 1)),
    "truncate": lambda leaf: os.truncate(leaf / "file", 1),
    "getxattr": lambda leaf: os.getxattr(leaf / "file", "user.name"),
    "setxattr": lambda leaf: os.setxattr(leaf / "file", "user.name", b"new"),
    "mkfifo": lambda leaf: os.mkfifo(leaf / "new"),
    "statvfs": os.statvfs,
    "listdir": os.listdir,
}


def make_tree(top: Path) -> Path:
    leaf = top / "b" / "c"
    (leaf / "empty").mkdir(parents=True)
    (leaf / "file").write_text("contents")
    os.setxattr(leaf / "file", "user.name", b"value")
    (leaf / "link").symlink_to("file")
    return leaf


def make_cached_tree(directory: Path) -> Path:
    (directory / "other").mkdir()
    (directory / "other" / "file").touch()
    leaf = make_tree(directory / "a")
    for path in [leaf / "file", directory / "other" / "file"] * 2:
        path.stat()
    return leaf


def describe_files(leaf: Path) -> dict[str, tuple[int, ...]]:
    return {path.name: (path.lstat().st_ino, path.lstat().st_ctime_ns) for path in leaf.iterdir()}


def count_requests(mount_point: Path, call: Callable[[], object]) -> Counter[int]:
    def read_counts() -> Counter[int]:
        lines = os.getxattr(descriptor, "ridge.requests").decode().splitlines()
        return Counter({int(method): int(count) for method, count in map(str.split, lines)})

    with open_descriptor(mount_point, os.O_RDONLY) as descriptor:
        counts = read_counts()
        call()
        return read_counts() - counts


@pytest.mark.parametrize("call", CALLS.values(), ids=CALLS)
def test_call_fails_below_a_renamed_ancestor(directories: Directories, call: Callable) -> None:
    leaf = make_cached_tree(directories[0])
    (directories[1] / "a").rename(directories[1] / "old")
    with expect_error(errno.ENOENT):
        call(leaf)


@pytest.mark.parametrize("call", CALLS.values(), ids=CALLS)
def test_call_takes_effect_below_a_replaced_ancestor(directories: Directories, call: Callable) -> None:
    leaf = make_cached_tree(directories[0])
    (directories[1] / "a").rename(directories[1] / "old")
    make_tree(directories[1] / "a")
    old_leaf = directories[1] / "old" / "b" / "c"
    old_files = describe_files(old_leaf)
    result = call(leaf)
    assert describe_files(old_leaf) == old_files
    if isinstance(result, os.stat_result):
        assert result.st_ino == call(directories[1] / "a" / "b" / "c").st_ino


@pytest.mark.parametrize("name", ["a", "a/b", "a/b/c"])
def test_call_follows_the_mode_of_an_ancestor(directories: Directories, name: str) -> None:
    make_cached_tree(directories[0])
    (directories[0] / "a/b/c").chmod(0o777)
    with open_descriptor(directories[0], os.O_PATH) as start:
        for index, mode in enumerate([0o777, 0o777, 0o700, 0o777, 0o700, 0o777]):
            (directories[1] / name).chmod(mode)
            with switch_user(USER_ID, USER_ID):
                assert os.access("a/b/c/file", os.R_OK, dir_fd=start) == (mode == 0o777)
                if mode == 0o777:
                    os.close(os.open(f"a/b/c/new-{index}", os.O_WRONLY | os.O_CREAT, dir_fd=start))


@pytest.mark.parametrize("path", ["a/b", "a/link", "a/link/../b", "b/b/b"])
def test_directory_at_the_end_of_a_path_has_current_attributes(directories: Directories, path: str) -> None:
    (directories[0] / "a" / "b").mkdir(parents=True)
    (directories[0] / "a" / "link").symlink_to(directories[0] / "a" / "b")
    (directories[0] / "b" / "b" / "b").mkdir(parents=True)
    target = directories[1] / ("a/b" if "link" in path else path)
    for time in range(1, 5):
        assert not (directories[0] / path / "absent").exists()
        os.utime(target, (time, time))
        assert (directories[0] / path).stat().st_mtime == time


def test_fstat_after_a_call_in_the_directory_has_current_attributes(directories: Directories) -> None:
    with open_descriptor(directories[0], os.O_RDONLY) as directory:
        for time, call in enumerate([
            lambda: os.close(os.open("file", os.O_WRONLY | os.O_CREAT, dir_fd=directory)),
            lambda: os.close(os.open("file", os.O_WRONLY | os.O_CREAT, dir_fd=directory)),
            lambda: os.rename("file", "new", src_dir_fd=directory, dst_dir_fd=directory),
            lambda: os.unlink("new", dir_fd=directory),
        ] * 2):
            call()
            os.utime(directories[1], (time, time))
            assert os.fstat(directory).st_mtime == time


def test_path_into_another_mount_follows_a_rename(start_cluster) -> None:
    cluster = start_cluster(storage_count=2)
    first, second = cluster.mount(), cluster.mount()
    leaf = make_cached_tree(first)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", leaf], check=True)
    try:
        (leaf / "inner").touch()
        (second / "a").rename(second / "old")
        assert not (leaf / "inner").exists()
    finally:
        subprocess.run(["umount", leaf], capture_output=True)


@pytest.mark.parametrize("name", ["stat", "open", "create", "unlink", "rename", "mkdir"])
def test_request_count_does_not_depend_on_the_depth(start_cluster, name: str) -> None:
    mount_point = start_cluster(storage_count=2).mount("-o", "noleases")
    read_counts = []
    for depth in (1, 8):
        leaf = make_tree(mount_point.joinpath(*[f"depth-{depth}"] * depth))
        (leaf / "file").stat()
        counts = count_requests(mount_point, lambda: CALLS[name](leaf))
        read_counts.append(counts[LOOKUP_METHOD] + counts[GET_INODE_METHOD])
    assert 0 < read_counts[1] <= read_counts[0]


@pytest.mark.slow
@pytest.mark.parametrize("options", ["noleases", "leases"])
def test_stat_below_a_partitioned_directory_asks_no_partition_for_times(start_cluster, options) -> None:
    cluster = start_cluster(storage_count=2)
    directories = [cluster.mount("-o", options) / "large" for _ in range(2)]
    directories[0].mkdir()
    for index in range(2100):
        os.mkfifo(directories[index % 2] / f"fifo-{index}")
    wait_until(lambda: directories[0].stat().st_nlink == 1, "the directory is partitioned")
    mount_point = directories[0].parent
    assert count_requests(mount_point, directories[0].stat)[GET_PARTITION_TIMES_METHOD] > 0
    assert count_requests(mount_point, (directories[0] / "fifo-0").stat)[GET_PARTITION_TIMES_METHOD] == 0


def test_rename_takes_its_source_from_the_present_directory(directories):
    (directories[1] / "current").mkdir()
    (directories[1] / "current/result").write_text("run 1")
    (directories[0] / "current/result").read_text()
    (directories[1] / "current").rename(directories[1] / "run1")
    for name in ("current", "run2"):
        (directories[1] / name).mkdir()
    (directories[1] / "current/result").write_text("run 2")
    (directories[0] / "current/result").rename(directories[0] / "run2/result")
    contents = {path.parent.name: path.read_text() for path in directories[1].glob("*/result")}
    assert contents == {"run1": "run 1", "run2": "run 2"}


@pytest.mark.parametrize("new_name", ["finished", "archive/finished"])
def test_stat_of_a_former_path_keeps_the_working_directory(directories, monkeypatch, new_name):
    (directories[0] / "archive").mkdir()
    (directories[0] / "running/output").mkdir(parents=True)
    (directories[0] / "running/output/result").touch()
    (directories[1] / "running").rename(directories[1] / new_name)
    monkeypatch.chdir(directories[0] / new_name / "output")
    assert subprocess.run(["test", "-e", directories[0] / "running/output/result"], cwd="/").returncode == 1
    assert Path.cwd() == directories[0] / new_name / "output"


@pytest.mark.parametrize("name", ["unlink", "rmdir", "rename", "mkdir", "create", "open with O_TRUNC"])
def test_removed_directory_gives_enoent_on_a_read_only_mount(start_cluster, name):
    cluster = start_cluster(storage_count=1)
    cluster.run("mkdir", "-p", "ridge:/first/second")
    cluster.write_file("/first/second/file", b"")
    path = cluster.mount("-o", "ro") / "first/second"
    for _ in range(3):
        (path / "file").stat()
    cluster.run("rm", "-r", "ridge:/first")
    with expect_error(errno.ENOENT):
        CALLS[name](path)


@pytest.mark.slow
@pytest.mark.parametrize("call", [os.stat, os.listdir, lambda path: (path / "absent").exists()],
                         ids=["stat", "listdir", "stat of an absent name"])
def test_directory_that_is_being_replaced_gives_no_estale(directories, call):
    (directories[0] / "current").mkdir()
    errors = []

    def call_once():
        try:
            call(directories[1] / "current")
        except OSError as error:
            errors.append(error)

    def replace_directory():
        for _ in range(300):
            (directories[0] / "next").mkdir()
            (directories[0] / "next").rename(directories[0] / "current")

    with ThreadPoolExecutor(1) as executor:
        replacement = executor.submit(replace_directory)
        while not replacement.done():
            # A new thread has had no earlier ESTALE.
            callers = [threading.Thread(target=call_once) for _ in range(4)]
            for caller in callers:
                caller.start()
            for caller in callers:
                caller.join()
    replacement.result()
    assert errors == []
