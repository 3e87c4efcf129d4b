"""Operations that change a tree's usage indirectly stay within its quota."""

import contextlib
import errno
import fcntl
import os
import tempfile
import time
from pathlib import Path

import pytest
from harness import Cluster, wait_until
from mount_support import expect_error, kill_mount, mount_in_foreground, open_descriptor, run_program

MIB = 1 << 20
LIMIT_BYTES = 10 * MIB


@pytest.fixture
def tree(shared_cluster: Cluster, directories: tuple[Path, Path]) -> Path:
    path = directories[0] / "tree"
    path.mkdir()
    shared_cluster.run("quota", "set", path, "--bytes", LIMIT_BYTES)
    return path


def create_sparse_file(path: Path, size: int) -> None:
    path.touch()
    os.truncate(path, size)


def get_used_bytes(cluster: Cluster, path: Path) -> int:
    return int(cluster.run_json("quota", "get", path)[0]["used_bytes"])


def test_usage_does_not_wrap_around(shared_cluster: Cluster, tree: Path) -> None:
    directory = tree.with_name("sparse")
    directory.mkdir()
    for index in range(16):
        create_sparse_file(directory / str(index), 1 << 60)
    with expect_error(errno.EDQUOT):
        directory.rename(tree / "sparse")
    assert get_used_bytes(shared_cluster, directory) == 2**64 - 1
    shared_cluster.run("quota", "set", directory, "--bytes", LIMIT_BYTES)
    with expect_error(errno.EDQUOT):
        create_sparse_file(directory / "small", 1)
    for index in reversed(range(16)):
        (directory / str(index)).unlink()
        assert get_used_bytes(shared_cluster, directory) == index << 60


@pytest.mark.parametrize("options", [[], ["-o", "leases"]], ids=["default", "leases"])
def test_closed_temporary_file_frees_its_quota(start_cluster, options: list[str]) -> None:
    cluster = start_cluster(storage_count=2)
    tree = cluster.mount(*options)
    cluster.run("quota", "set", tree, "--bytes", LIMIT_BYTES)
    data = b"x" * (LIMIT_BYTES * 3 // 4)
    for _ in range(3):
        with tempfile.TemporaryFile(dir=tree) as file:
            file.write(data)
        (tree / "file").write_bytes(data)
        (tree / "file").unlink()


def test_close_of_a_reader_frees_the_quota(start_cluster) -> None:
    cluster = start_cluster(storage_count=2)
    tree = cluster.mount("-o", "noleases")  # The next test has leases.
    cluster.run("quota", "set", tree, "--bytes", LIMIT_BYTES)
    data = b"x" * (LIMIT_BYTES * 3 // 4)
    (tree / "temporary").touch()
    writer_path = cluster.mount("-o", "noleases") / "temporary"
    with open(tree / "temporary", "rb"):
        with open(writer_path, "wb") as file:
            writer_path.unlink()
            file.write(data)
        # The refusal waits until the shard knows of the writer's close.
        with expect_error(errno.EDQUOT):
            writer_path.with_name("refused").write_bytes(data)
    (tree / "file").write_bytes(data)


def test_close_after_a_refusal_frees_the_quota(start_cluster) -> None:
    cluster = start_cluster(storage_count=2)
    tree, other_tree = cluster.mount("-o", "noleases"), cluster.mount("-o", "noleases")
    cluster.run("quota", "set", tree, "--bytes", LIMIT_BYTES)
    data = b"x" * (LIMIT_BYTES * 3 // 4)
    (tree / "removed").write_bytes(data)
    with open_descriptor(tree / "removed", os.O_RDONLY):
        (other_tree / "removed").unlink()
        with expect_error(errno.EDQUOT):
            (other_tree / "refused").write_bytes(data)
    (tree / "file").write_bytes(data)


def test_close_frees_the_quota_of_a_leased_file(start_cluster) -> None:
    cluster = start_cluster(storage_count=2)
    tree, other_tree = cluster.mount("-o", "leases"), cluster.mount()
    cluster.run("quota", "set", tree, "--bytes", LIMIT_BYTES)
    data = b"x" * (LIMIT_BYTES * 3 // 4)
    with open(tree / "temporary", "wb") as file:
        (tree / "temporary").stat()
        (other_tree / "temporary").unlink()
        file.write(data)
    (tree / "file").write_bytes(data)


@pytest.mark.parametrize("remover_index", [0, 1], ids=["same-mount", "other-mount"])
def test_open_unlinked_files_count_towards_a_quota(
        shared_cluster: Cluster, directories: tuple[Path, Path], tree: Path, remover_index: int) -> None:
    data = b"x" * (LIMIT_BYTES // 2)
    removed_path = directories[remover_index] / tree.name / "file"
    with contextlib.ExitStack() as stack:
        for _ in range(2):
            descriptor = stack.enter_context(open_descriptor(tree / "file", os.O_WRONLY | os.O_CREAT))
            os.write(descriptor, data)
            os.fsync(descriptor)
            removed_path.unlink()
        assert get_used_bytes(shared_cluster, tree) == LIMIT_BYTES
        with expect_error(errno.EDQUOT):
            (tree / "file").write_bytes(data)
    wait_until(lambda: get_used_bytes(shared_cluster, tree) == 0, "the closed files are deleted")


def test_write_waits_for_the_close_of_a_removed_file(directories: tuple[Path, Path], tree: Path) -> None:
    data = b"x" * LIMIT_BYTES
    paths = [directory / tree.name / "file" for directory in directories]
    for writer_path, remover_path in (paths, paths[::-1], paths):
        writer_path.write_bytes(data)
        remover_path.unlink()


@pytest.mark.slow
def test_write_waits_for_the_close_of_a_file_removed_earlier(
        directories: tuple[Path, Path], tree: Path) -> None:
    other_tree = directories[1] / tree.name
    data = b"x" * (LIMIT_BYTES * 3 // 5)
    (tree / "removed").write_bytes(data)
    with open(tree / "removed", "rb"):
        (other_tree / "removed").unlink()
        # This write fits, but makes its shard poll the usage.
        (other_tree / "small").write_bytes(b"x" * (LIMIT_BYTES - len(data)))
        time.sleep(9)  # Longer than kMaxCloseReportWait.
    (tree / "file").write_bytes(data)


@pytest.mark.slow
def test_session_expiry_frees_the_quota_of_a_removed_file(start_cluster, mount_point: Path) -> None:
    cluster = start_cluster(storage_count=2)
    root = cluster.mount()
    cluster.run("quota", "set", root, "--bytes", LIMIT_BYTES)
    (root / "lock").touch()
    process = mount_in_foreground(cluster, mount_point)
    with open(mount_point / "lock") as held, open(root / "lock") as successor:
        fcntl.flock(held, fcntl.LOCK_EX)
        (mount_point / "file").write_bytes(b"x" * LIMIT_BYTES)
        kill_mount(process)
        (root / "file").unlink()
        fcntl.flock(successor, fcntl.LOCK_EX)  # It returns once the session has expired.
        with contextlib.suppress(OSError):
            held.close()
    wait_until(lambda: get_used_bytes(cluster, root) == 0, "the removed file no longer counts")
    (root / "file").write_bytes(b"x" * LIMIT_BYTES)
    assert (root / "file").stat().st_size == LIMIT_BYTES


def test_extended_attributes_count_towards_a_quota(shared_cluster: Cluster, tree: Path) -> None:
    create_sparse_file(tree / "file", LIMIT_BYTES - 100_000)
    os.setxattr(tree / "file", "user.small", bytes(4000))
    assert get_used_bytes(shared_cluster, tree) == LIMIT_BYTES - 100_000
    os.setxattr(tree / "file", "user.first", bytes(60_000))
    with expect_error(errno.EDQUOT):
        os.setxattr(tree / "file", "user.second", bytes(60_000))
    os.removexattr(tree / "file", "user.first")
    assert get_used_bytes(shared_cluster, tree) == LIMIT_BYTES - 100_000
    os.setxattr(tree / "file", "user.second", bytes(60_000))


def test_split_is_charged_with_the_size_of_its_mirror(start_cluster) -> None:
    cluster = start_cluster(storage_count=2)
    tree = cluster.mount()
    cluster.run("quota", "set", tree, "--bytes", LIMIT_BYTES)
    path = tree / "file"
    path.write_bytes(os.urandom(2 * MIB))
    cluster.run("resync", "wait", path)
    cluster.run("mirror", "set", "--mirror-id", 2, "--flags", "nosync", path)
    os.truncate(path, 1)
    create_sparse_file(tree / "filler", 9 * MIB)
    for options in (["--dry-run"], []):
        refusal = cluster.run("mirror", "split", *options, "--mirror-id", 2, path, exit_code=None)
        assert b"quota exceeded" in refusal.stderr
    (tree / "filler").unlink()
    cluster.run("mirror", "split", "--mirror-id", 2, path)
    assert get_used_bytes(cluster, tree) == 2 * MIB + 1


def test_unlinked_file_stays_in_its_tree_without_its_directory(shared_cluster: Cluster, tree: Path) -> None:
    (tree / "outer/inner").mkdir(parents=True)
    with open_descriptor(tree / "outer/inner/file", os.O_RDWR | os.O_CREAT) as descriptor:
        run_program("rm", "-r", tree / "outer")
        shared_cluster.run("quota", "set", tree.parent, "--bytes", "1G")
        os.ftruncate(descriptor, MIB)
        assert get_used_bytes(shared_cluster, tree) == get_used_bytes(shared_cluster, tree.parent) == MIB
        with expect_error(errno.EDQUOT):
            os.ftruncate(descriptor, LIMIT_BYTES + 1)
    wait_until(lambda: get_used_bytes(shared_cluster, tree) == 0, "the closed file is deleted")


def test_failed_save_does_not_extend_a_file_past_the_quota(start_cluster) -> None:
    cluster = start_cluster(storage_count=2)
    path = cluster.mount() / "file"
    with expect_error(errno.EDQUOT), open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
        cluster.run("quota", "set", "ridge:/", "--bytes", LIMIT_BYTES)
        os.pwrite(descriptor, b"x", 100 << 20)
    wait_until(lambda: cluster.run_json("lost", "list", exit_code=None), "the file is flagged")
    assert path.stat().st_size == 0


def test_renaming_an_uncharged_link_needs_no_quota(tree: Path) -> None:
    create_sparse_file(tree.with_name("outside"), 6 * MIB)
    os.link(tree.with_name("outside"), tree / "link")
    create_sparse_file(tree / "own", 6 * MIB)
    (tree / "subdirectory").mkdir()
    (tree / "link").rename(tree / "renamed")
    (tree / "renamed").rename(tree / "subdirectory/link")
    os.link(tree.with_name("outside"), tree.with_name("third"))
    with expect_error(errno.EDQUOT):
        tree.with_name("third").rename(tree / "third")


@pytest.mark.slow
def test_many_directories_move_into_a_tree_of_a_large_store(start_cluster, tmp_path: Path) -> None:
    cluster = start_cluster(storage_count=2)
    for index in range(2000):
        (tmp_path / "source" / str(index)).mkdir(parents=True)
        (tmp_path / "source" / str(index) / "link").symlink_to("target")
    for index in range(16):
        cluster.run("cp", "-r", tmp_path / "source", f"ridge:/data-{index}")
    cluster.run("mkdir", "ridge:/tree")
    cluster.run("quota", "set", "ridge:/tree", "--files", 1000000)
    cluster.run("mv", *(f"ridge:/data-0/{index}" for index in range(2000)), "ridge:/tree")
    assert cluster.run_json("quota", "get", "ridge:/tree")[0]["file_count"] == 4000
