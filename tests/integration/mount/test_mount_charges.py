"""What quotas and the trash charge for removed files and directories."""

import errno
import os
from pathlib import Path

import pytest
from harness import Cluster
from mount_support import kill_mount, mount_in_foreground, open_descriptor

LIMIT_BYTES = 1 << 20


def create_sparse_file(path: Path, size: int) -> None:
    path.write_bytes(b"data")
    os.truncate(path, size)


def get_used_bytes(cluster: Cluster) -> int:
    return int(cluster.run_json("quota", "get", "ridge:/")[0]["used_bytes"])


def test_restored_directory_needs_room_for_its_attributes(start_cluster) -> None:
    cluster = start_cluster(storage_count=2, has_trash=True)
    root = cluster.mount()
    cluster.run("quota", "set", root, "--bytes", LIMIT_BYTES)
    directory = root / "directory"
    directory.mkdir()
    os.setxattr(directory, "user.large", bytes(60_000))
    charged_bytes = get_used_bytes(cluster)
    directory.rmdir()
    create_sparse_file(root / "filler", LIMIT_BYTES - charged_bytes + 1)
    result = cluster.run("trash", "restore", directory, exit_code=3)
    assert b"quota exceeded" in result.stderr
    os.truncate(root / "filler", LIMIT_BYTES - charged_bytes)
    cluster.run("trash", "restore", directory)
    assert os.getxattr(directory, "user.large") == bytes(60_000)
    assert get_used_bytes(cluster) == LIMIT_BYTES


def test_removal_after_a_failover_frees_the_quota_beside_a_dead_mount(
        start_cluster, mount_point: Path) -> None:
    cluster = start_cluster(storage_count=2)
    cluster.run("quota", "set", "ridge:/", "--bytes", LIMIT_BYTES)
    cluster.write_file("/removed", bytes(LIMIT_BYTES))
    process = mount_in_foreground(cluster, mount_point)
    (mount_point / "unrelated").touch()
    kill_mount(process)
    cluster.run_local("kill", "meta-0")
    cluster.run_local("start", "meta-0")
    cluster.run("rm", "ridge:/removed")
    assert get_used_bytes(cluster) == 0


@pytest.mark.parametrize("is_mirror_current", [True, False])
def test_trash_keeps_a_sparse_file_with_a_nosync_mirror(
        start_cluster, tmp_path: Path, is_mirror_current: bool) -> None:
    cluster = start_cluster("--capacity", "256M", storage_count=2, has_trash=True)
    source = tmp_path / "sparse"
    create_sparse_file(source, 1 << 30)
    # A mount would keep the file open after its removal, which delays the charge.
    cluster.run("cp", source, "ridge:/sparse")
    cluster.run("resync", "wait")
    cluster.run("mirror", "set", "--mirror-id", 2, "--flags", "nosync", "ridge:/sparse")
    if not is_mirror_current:
        cluster.write_file("/sparse", b"new")
    cluster.run("rm", "ridge:/sparse")
    cluster.run("trash", "restore", "ridge:/sparse")
    assert cluster.get_layout("/sparse")["size"] == (1 << 30 if is_mirror_current else 3)


def test_moved_directory_needs_room_for_its_attributes(start_cluster) -> None:
    cluster = start_cluster(storage_count=2)
    root = cluster.mount()
    for name in ("tree", "directory"):
        (root / name).mkdir()
    cluster.run("quota", "set", root / "tree", "--bytes", 10_000)
    os.setxattr(root / "directory", "user.large", bytes(60_000))
    with pytest.raises(OSError, match="quota exceeded"):
        (root / "directory").rename(root / "tree" / "directory")


def test_reopened_removed_file_counts_towards_a_quota(start_cluster) -> None:
    cluster = start_cluster(storage_count=2)
    path = cluster.mount() / "file"
    cluster.run("quota", "set", "ridge:/", "--bytes", LIMIT_BYTES)
    path.write_bytes(bytes(LIMIT_BYTES))
    with open_descriptor(path, os.O_PATH) as descriptor:
        path.unlink()
        try:
            with open(f"/proc/self/fd/{descriptor}", "rb"):
                assert get_used_bytes(cluster) == LIMIT_BYTES
        except OSError as error:
            # On a slow host the file is deleted first.
            assert error.errno == errno.ESTALE
