"""Damaged and full disks of metadata nodes, with the real store."""

import contextlib
import os
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from disk_images import move_to_disk_image, requires_loop_devices
from harness import Cluster, wait_until

FILE_COUNT = 3000


def flip_bit(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


def fill_cluster(cluster: Cluster, source_directory: Path) -> None:
    source_directory.mkdir()
    for index in range(FILE_COUNT):
        (source_directory / f"file-{index}").touch()
    cluster.run("cp", "-r", source_directory, "ridge:/files")
    cluster.write_file("/contents", b"saved contents")


def count_rebuilds(cluster: Cluster) -> int:
    return (cluster.directory / "logs/meta-0.log").read_text().count("discarded the damaged data")


def test_damaged_node_rebuilds_itself(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(storage_count=2, meta_count=3)
    fill_cluster(cluster, tmp_path / "source")
    # The snapshots of the first rebuild put the files into tables.
    damages = [("log/*.log", "store/CURRENT"), ("store/MANIFEST-*", "store/*.sst")]
    for round_index, patterns in enumerate(damages):
        cluster.run_local("kill", "meta-0")
        for thread_index, pattern in enumerate(patterns):
            flip_bit(max((cluster.directory / f"meta-0/thread-{thread_index}").glob(pattern)), 10)
        cluster.run_local("start", "meta-0")
        wait_until(lambda: count_rebuilds(cluster) == 2 * (round_index + 1), "both threads are rebuilt")
        cluster.run("metadata", "wait")
        assert len(cluster.run("ls", "ridge:/files").stdout.splitlines()) == FILE_COUNT
        assert cluster.read_file("/contents") == b"saved contents"
    cluster.run("fsck")


def test_damaged_store_and_full_restart_need_no_override(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=1, meta_count=3)
    cluster.write_file("/contents", b"saved contents")
    cluster.run_local("kill", "meta-0", "meta-1", "meta-2")
    flip_bit(cluster.directory / "meta-0/thread-0/store/CURRENT", 10)
    cluster.run_local("start", "meta-0", "meta-1", "meta-2")
    cluster.run("metadata", "wait")
    assert cluster.read_file("/contents") == b"saved contents"
    wait_until(lambda: count_rebuilds(cluster) == 1, "the damaged store is removed")


def test_only_copy_is_kept(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=1)
    cluster.write_file("/contents", b"saved contents")
    cluster.run_local("kill", "meta-0")
    thread_directory = cluster.directory / "meta-0/thread-0"
    table_path = max(thread_directory.glob("store/*.sst"))
    flip_bit(table_path, 10)
    result = cluster.run("local", "start", cluster.directory, "meta-0", exit_code=1)
    assert b"restore a backup" in result.stderr
    flip_bit(table_path, 10)
    (thread_directory / "damaged").unlink()
    cluster.run_local("start", "meta-0")
    assert cluster.read_file("/contents") == b"saved contents"


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a tmpfs needs root")
def test_full_disk_warns_refuses_files_and_allows_deletion(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(storage_count=1)
    cluster.run_local("kill", "meta-0")
    disk = cluster.directory / "meta-0"
    shutil.copytree(disk, tmp_path / "copy")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", disk], check=True)
    try:
        shutil.copytree(tmp_path / "copy", disk, dirs_exist_ok=True, ignore=shutil.ignore_patterns("reserve"))
        cluster.run_local("start", "meta-0")
        fill_cluster(cluster, tmp_path / "source")
        assert cluster.get_status()["low_space_meta_nodes"] == []
        (disk / "first-filler").write_bytes(bytes(90 << 20))
        wait_until(lambda: cluster.get_status()["low_space_meta_nodes"] == ["meta-0"], "the warning")
        cluster.run("mkdir", "ridge:/accepted")

        subprocess.run(["cp", "--sparse=never", "/dev/zero", disk / "second-filler"], capture_output=True)
        wait_until(lambda: cluster.get_status()["full_meta_nodes"] == ["meta-0"], "the disk is full")
        wait_until(
            lambda: b"metadata disk of meta-0 is full"
            in cluster.run("mkdir", f"ridge:/{os.urandom(8).hex()}", exit_code=None).stderr,
            "new directories are refused",
        )
        mount_point = cluster.mount()
        with pytest.raises(OSError, match="No space left"):
            os.setxattr(mount_point / "contents", "user.name", b"value")
        with pytest.raises(OSError, match="No space left"):
            os.link(mount_point / "contents", mount_point / "link")
        cluster.run_local("kill", "meta-0")
        cluster.run_local("start", "meta-0")
        cluster.run("rm", "-r", "ridge:/files")
        assert cluster.read_file("/contents") == b"saved contents"

        (disk / "second-filler").unlink()
        wait_until(lambda: cluster.run("mkdir", "ridge:/again", exit_code=None).returncode == 0,
                   "space is free")
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)


@pytest.mark.slow
def test_two_old_metadata_disks_lose_no_acknowledged_change(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1, meta_count=5)
    old_nodes, lagging_nodes = ["meta-0", "meta-1"], ["meta-3", "meta-4"]
    cluster.run("metadata", "wait")
    cluster.run_local("kill", *old_nodes)
    for name in old_nodes:
        subprocess.run(["cp", "-a", cluster.directory / name, tmp_path], check=True)
    cluster.run_local("start", *old_nodes)
    cluster.run("metadata", "wait")
    cluster.run_local("kill", *lagging_nodes)
    cluster.run("mkdir", "ridge:/acknowledged")
    cluster.run_local("kill", *old_nodes, "meta-2")
    for name in old_nodes:
        shutil.rmtree(cluster.directory / name)
        shutil.move(tmp_path / name, cluster.directory)
    cluster.run_local("start", *old_nodes, *lagging_nodes)
    # The cluster waits for meta-2 here.
    with contextlib.suppress(subprocess.TimeoutExpired):
        cluster.spawn("mkdir", "ridge:/later").wait(20)
    cluster.run_local("start", "meta-2")
    assert b"acknowledged" in cluster.run("ls", "ridge:/").stdout


def test_five_nodes_restart_with_one_empty_disk(start_cluster):
    cluster = start_cluster(storage_count=1, meta_count=5)
    names = [f"meta-{index}" for index in range(5)]
    cluster.write_file("/file", b"contents")
    cluster.run_local("kill", *names)
    cluster.run_local("wipe", "meta-0")
    cluster.run_local("start", *names)
    cluster.run("metadata", "wait")
    assert cluster.read_file("/file") == b"contents"


@pytest.mark.slow
@requires_loop_devices
def test_status_names_the_node_whose_log_disk_hangs(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1)
    cluster.run_local("kill", "meta-0")
    disk = cluster.directory / "meta-0"
    with move_to_disk_image(disk, tmp_path / "image", 256 << 20):
        cluster.run_local("start", "meta-0")
        subprocess.run(["/sbin/fsfreeze", "--freeze", disk], check=True)
        try:
            cluster.spawn("resync", "pause")
            wait_until(lambda: cluster.run_json("status", exit_code=None)[0]["down_meta_nodes"],
                       "the node is reported")
        finally:
            subprocess.run(["/sbin/fsfreeze", "--unfreeze", disk], check=True)


@pytest.mark.parametrize("pattern", ["node", "thread-1/log/*"])
def test_node_stops_after_its_files_are_deleted(start_cluster, pattern):
    cluster = start_cluster(storage_count=1, meta_count=3)
    for path in (cluster.directory / "meta-1").glob(pattern):
        path.unlink()
    wait_until(lambda: not cluster.list_nodes()["meta-1"]["pid"], "the node has stopped")
    cluster.run("wait-to-stop", "meta-0", "--timeout", "1s", exit_code=1)
    cluster.run_local("wipe", "meta-1")
    cluster.run_local("start", "meta-1")
    cluster.run("metadata", "wait")
