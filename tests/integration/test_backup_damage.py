"""Backups and scrubs beside rolled-back, corrupt and full storage disks."""

import contextlib
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until


def restore_backup(cluster, backup_path):
    cluster.run_local("wipe", "meta-0")
    cluster.run("backup", "restore", backup_path, "--config", cluster.directory / "node.toml",
                "--name", "meta-0", "--data", cluster.directory / "meta-0")


def test_diff_fails_if_the_end_of_the_change_log_was_rolled_back(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1)
    cluster.write_file("/deleted", b"")
    cluster.run("backup", "create", tmp_path / "backup")
    cluster.run("backup", "diff", tmp_path / "backup")
    cluster.run_local("kill", "storage-0")
    shutil.copytree(cluster.directory / "storage-0", tmp_path / "old-disk")
    cluster.run_local("start", "storage-0")
    cluster.run("rm", "ridge:/deleted")
    cluster.run_local("wipe", "meta-0", "storage-0")
    shutil.copytree(tmp_path / "old-disk", cluster.directory / "storage-0", dirs_exist_ok=True)
    restore_backup(cluster, tmp_path / "backup")
    cluster.run_local("start", "meta-0", "storage-0")
    result = cluster.run("backup", "diff", tmp_path / "backup", exit_code=1)
    assert b"the change log ends at 2" in result.stderr and b"--disks-are-current" in result.stderr


def test_diff_names_files_that_were_being_renamed_by_their_restored_paths(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=3)
    mount_point = cluster.mount()
    for index in range(8):
        (mount_point / str(index)).mkdir()
    is_stopping = False
    rename_counts = [0] * 8

    def list_paths(*arguments):
        return {row["path"] for row in cluster.run_json(*arguments)}

    def rename_file(index):
        path = mount_point / str(index) / f"file-{index}"
        path.write_bytes(b"old")
        while not is_stopping:
            rename_counts[index] += 1
            count = rename_counts[index]
            path = path.rename(mount_point / str((index + count) % 8) / f"file-{index}-{count}")
        path.write_bytes(b"new")

    backup_paths = [tmp_path / f"backup-{index}" for index in range(5)]
    with ThreadPoolExecutor(8) as executor:
        futures = [executor.submit(rename_file, index) for index in range(8)]
        try:
            wait_until(lambda: all(rename_counts), "each file is being renamed")
            for backup_path in backup_paths:
                cluster.run("backup", "create", backup_path)
        finally:
            is_stopping = True
    for future in futures:
        future.result()
    cluster.run("backup", "create", tmp_path / "final")
    for backup_path in backup_paths:
        changed_paths = list_paths("backup", "diff", backup_path, tmp_path / "final")
        restore_backup(cluster, backup_path)
        cluster.run_local("start", "meta-0")
        # A listing can miss a name until its prepared transaction is finished.
        wait_until(lambda: changed_paths == list_paths("find", "ridge:/", "--name", "file-*"),
                   "the restored paths are those of the diff", timeout_s=30)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount tmpfs")
def test_files_are_deletable_on_full_file_systems_after_a_backup(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1)
    directory = cluster.directory / "storage-0"
    cluster.run_local("kill", "storage-0")
    shutil.copytree(directory, tmp_path / "disk")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64M,mode=700", "none", directory], check=True)
    try:
        shutil.copytree(tmp_path / "disk", directory, dirs_exist_ok=True)
        cluster.run_local("start", "storage-0")
        cluster.write_file("/old", os.urandom(1 << 20))
        cluster.run("backup", "create", tmp_path / "backup")
        with open(directory / "filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
            while True:
                filler.write(bytes(65536))
        cluster.run("rm", "ridge:/old")
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
