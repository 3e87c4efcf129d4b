"""Inodes stay usable after their names, or the directories above them, have changed."""

import os
import shutil
import stat
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import Cluster, run_ridge
from mount_support import open_descriptor, requires_root, run_program

USER_ID = 54321


@pytest.mark.parametrize("file_type", [stat.S_IFIFO, stat.S_IFLNK])
def test_fstat_of_an_unlinked_special_file(directories: tuple[Path, Path], file_type: int) -> None:
    path, other_path = (directory / "name" for directory in directories)
    if file_type == stat.S_IFIFO:
        os.mkfifo(other_path)
    else:
        other_path.symlink_to("target")
    flags = os.O_RDWR if file_type == stat.S_IFIFO else os.O_PATH | os.O_NOFOLLOW
    with open_descriptor(path, flags) as descriptor:
        os.utime(path, (1000, 1000), follow_symlinks=False)
        other_path.unlink()
        status = os.fstat(descriptor)
        assert (stat.S_IFMT(status.st_mode), status.st_nlink, status.st_mtime) == (file_type, 0, 1000)


def test_fchmod_of_an_unlinked_fifo(directories: tuple[Path, Path]) -> None:
    path = directories[0] / "fifo"
    os.mkfifo(path)
    with open_descriptor(path, os.O_RDWR) as descriptor:
        path.unlink()
        os.fchmod(descriptor, 0o600)
        os.utime(descriptor, (1000, 1000))
        status = os.fstat(descriptor)
        assert (status.st_mode, status.st_nlink, status.st_mtime) == (stat.S_IFIFO | 0o600, 0, 1000)


def test_lstat_of_a_link_that_is_being_replaced(directories: tuple[Path, Path]) -> None:
    def replace_link(count: int) -> None:
        for _ in range(count):
            (directories[1] / "new").symlink_to("target")
            (directories[1] / "new").rename(directories[1] / "link")

    replace_link(1)
    link_counts = {(directories[0] / "link").lstat().st_nlink}
    with ThreadPoolExecutor(1) as pool:
        replacement = pool.submit(replace_link, 300)
        while not replacement.done():
            link_counts.add((directories[0] / "link").lstat().st_nlink)
        replacement.result()
    assert link_counts == {1}


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR])
def test_user_key_reads_an_open_file_of_a_removed_directory(
    shared_cluster: Cluster, store_directory: str, mount_point: Path, tmp_path: Path, flags: int
) -> None:
    key_path, source_path = tmp_path / "user.toml", tmp_path / "source"
    shared_cluster.run("key", "create", "--config", shared_cluster.directory / "node.toml", "--role", "user",
                       "--uid", USER_ID, "--gid", USER_ID, key_path)
    contents = os.urandom(4 << 20)
    source_path.write_bytes(contents)
    source_path.chmod(0o666)
    shared_cluster.run("mkdir", f"ridge:{store_directory}/run")
    shared_cluster.run("cp", "-p", source_path, f"ridge:{store_directory}/run/data")
    run_ridge("mount", mount_point, config_path=key_path)
    with open_descriptor(mount_point / store_directory[1:] / "run/data", flags) as descriptor:
        shared_cluster.run("rm", "-r", f"ridge:{store_directory}/run")
        time.sleep(1.5)  # Shards cache ancestors for 1 s, and nothing shows the expiry.
        assert os.fstat(descriptor).st_size == len(contents)
        assert os.pread(descriptor, 100, len(contents) - 100) == contents[-100:]


@requires_root
def test_new_owner_may_change_a_directory(shared_cluster: Cluster, store_directory: str) -> None:
    parent = shared_cluster.mount() / store_directory[1:]
    parent.chmod(0o1777)
    for index in range(8):
        run_program("mkdir", parent / str(index))
        os.chown(parent / str(index), USER_ID, USER_ID)
        run_program("sh", "-c", f"chmod 700 {index} && rmdir {index}", cwd=parent, user=USER_ID)


def test_name_of_a_discarded_directory_is_removable(start_cluster, tmp_path: Path) -> None:
    """The shards of one thread return to an earlier state, as after an override."""
    cluster = start_cluster(storage_count=2)
    thread_directory = cluster.directory / "meta-0/thread-0"
    cluster.run_local("kill", "meta-0")
    run_program("cp", "-a", thread_directory, tmp_path / "copy")
    cluster.run_local("start", "meta-0")
    cluster.run("mkdir", *(f"ridge:/{index}" for index in range(32)))
    cluster.run_local("kill", "meta-0")
    shutil.rmtree(thread_directory)
    shutil.move(tmp_path / "copy", thread_directory)
    cluster.run_local("start", "meta-0")
    assert len(cluster.run_json("ls", "-l", "ridge:/")) < 32
    root = cluster.mount()
    for index in range(32):
        (root / str(index)).rmdir()
    assert os.listdir(root) == []
