"""Metadata disks that the store itself fills."""

import contextlib
import itertools
import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from disk_images import move_to_disk_image, requires_loop_devices
from harness import wait_until
from known_issues import check_outcome, mark_known_issue
from test_trash import list_trash

LINK_COUNT = 500


@contextlib.contextmanager
def restart_on_disk_image(cluster, tmp_path, size_bytes):
    """Yields the directory of meta-0, which is the root of the image."""
    cluster.run_local("kill", "meta-0")
    disk = cluster.directory / "meta-0"
    (disk / "reserve").unlink(missing_ok=True)
    with move_to_disk_image(disk, tmp_path / "image", size_bytes):
        cluster.run_local("start", "meta-0")
        yield disk


def limit_free_space(disk, free_fraction):
    space = os.statvfs(disk)
    filler_block_count = space.f_bavail - int(space.f_blocks * free_fraction)
    with open(disk / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, filler_block_count * space.f_frsize)


@pytest.mark.slow
@requires_loop_devices
@pytest.mark.parametrize("meta_count", [1, 3])
def test_deleting_files_frees_a_full_metadata_disk(start_cluster, tmp_path, meta_count):
    cluster = start_cluster(storage_count=1, meta_count=meta_count)
    names = [f"meta-{index}" for index in range(meta_count)]
    cluster.run_local("kill", *names)
    source_directory = tmp_path / "source"
    source_directory.mkdir()
    for _ in range(LINK_COUNT):
        (source_directory / os.urandom(120).hex()).symlink_to(os.urandom(2000).hex())
    with contextlib.ExitStack() as stack:
        for name in names:
            (cluster.directory / name / "reserve").unlink(missing_ok=True)
            stack.enter_context(move_to_disk_image(cluster.directory / name, tmp_path / name, 200 << 20))
        cluster.run_local("start", *names)
        cluster.run("mkdir", "ridge:/data")
        cluster.write_file("/saved", b"saved contents")
        for index in itertools.count():
            result = cluster.run("cp", "-r", source_directory, f"ridge:/data/{index}", exit_code=None)
            # Less than 120 MB of links fill the disk only for the time of a compaction.
            if result.returncode != 0 and index >= 60:
                assert b"metadata disk" in result.stderr
                break
        assert all(node["pid"] for node in cluster.list_nodes().values())

        cluster.run("rm", "-r", "ridge:/data")
        wait_until(lambda: not cluster.get_status()["low_space_meta_nodes"], "the space is free")
        wait_until(lambda: cluster.run("mkdir", "ridge:/new", exit_code=None).returncode == 0, "mkdir works")
        assert cluster.read_file("/saved") == b"saved contents"


@pytest.mark.slow
@requires_loop_devices
def test_filling_metadata_disk_purges_the_largest_share_of_the_trash(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1, meta_count=1, has_trash=True)
    with restart_on_disk_image(cluster, tmp_path, 400 << 20) as disk:
        path = cluster.mount() / "file"
        cluster.write_file("/small", b"results")
        cluster.run("rm", "ridge:/small")
        for _ in range(24):
            with open(path, "w") as file:
                os.fchown(file.fileno(), 1001, 1001)
                path.unlink()
                for index in range(15):
                    os.setxattr(file.fileno(), f"user.{index}", bytes(65536))
        assert len(list_trash(cluster, "ridge:/file")) == 24
        cluster.run_local("kill", "meta-0")
        cluster.run_local("start", "meta-0")
        limit_free_space(disk, free_fraction=3 / 8)
        wait_until(lambda: len(list_trash(cluster, "ridge:/file")) <= 4, "the largest share is purged")
        cluster.run("trash", "restore", "ridge:/small")
        assert cluster.read_file("/small") == b"results"


@requires_loop_devices
def test_removal_on_a_full_metadata_disk_can_be_restored(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1, meta_count=1, has_trash=True)
    for name in ("kept", "expiring/file"):
        cluster.run("mkdir", "-p", f"ridge:/{os.path.dirname(name)}")
        cluster.write_file(f"/{name}", b"results")
    cluster.run("policy", "set", "ridge:/expiring", "--trash", "3s")
    with restart_on_disk_image(cluster, tmp_path, 400 << 20) as disk:
        limit_free_space(disk, free_fraction=1 / 16)
        wait_until(lambda: cluster.get_status()["full_meta_nodes"], "the disk is full")
        cluster.run("rm", "ridge:/kept", "ridge:/expiring/file")
        wait_until(lambda: not list_trash(cluster, "ridge:/expiring"), "the purger has run")
        assert cluster.get_status()["full_meta_nodes"]
        (disk / "filler").unlink()
        wait_until(lambda: cluster.run("mkdir", "ridge:/new", exit_code=None).returncode == 0, "mkdir works")
        cluster.run("trash", "restore", "ridge:/kept")
        assert cluster.read_file("/kept") == b"results"


@requires_loop_devices
def test_large_removal_on_a_full_metadata_disk_skips_the_trash(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1, meta_count=1, has_trash=True)
    with restart_on_disk_image(cluster, tmp_path, 400 << 20) as disk:
        (tmp_path / "links").mkdir()
        for index in range(1200):
            (tmp_path / "links" / str(index)).symlink_to("x" * 4000)
        cluster.run("cp", "-r", tmp_path / "links", "ridge:/links")
        limit_free_space(disk, free_fraction=1 / 8)
        wait_until(lambda: cluster.get_status()["full_meta_nodes"], "the disk is full")
        cluster.run("rm", "-r", "ridge:/links")
        # All links are on the shard of their directory, which accepts 1 MiB of them.
        assert 0 < len(list_trash(cluster, "ridge:/")) <= (1 << 20) // 4000


@requires_loop_devices
def test_trash_of_many_shards_fits_a_small_full_metadata_disk(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1, shard_count=64, has_trash=True)
    (tmp_path / "links").mkdir()
    for index in range(200):
        (tmp_path / "links" / str(index)).symlink_to("x" * 4000)
    cluster.run("mkdir", "ridge:/data")
    for index in range(64):
        cluster.run("cp", "-r", tmp_path / "links", f"ridge:/data/{index}")
    with restart_on_disk_image(cluster, tmp_path, 400 << 20) as disk:
        limit_free_space(disk, free_fraction=1 / 16)
        wait_until(lambda: cluster.get_status()["full_meta_nodes"], "the disk is full")
        cluster.run("rm", "-r", "ridge:/data")
        # The trash takes an eighth of the free bytes. The disk counts as full only below 100 MiB of them.
        assert 0 < len(list_trash(cluster, "ridge:/")) <= (16 << 20) // 4000


@requires_loop_devices
def test_metadata_disk_without_a_size_limit_keeps_the_trash(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1, has_trash=True)
    (tmp_path / "links").mkdir()
    for index in range(20):
        (tmp_path / "links" / str(index)).symlink_to("target")
    cluster.run("cp", "-r", tmp_path / "links", "ridge:/links")
    cluster.run_local("kill", "meta-0")
    disk = cluster.directory / "meta-0"
    (disk / "reserve").unlink(missing_ok=True)
    shutil.copytree(disk, tmp_path / "copy")
    # statvfs reports 0 blocks for it, and 0 available ones.
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=0", "tmpfs", disk], check=True)
    try:
        shutil.copytree(tmp_path / "copy", disk, dirs_exist_ok=True)
        cluster.run_local("start", "meta-0")
        cluster.run("rm", "-r", "ridge:/links")
        assert len(list_trash(cluster, "ridge:/")) == 21
    finally:
        subprocess.run(["umount", "--lazy", "--no-canonicalize", disk], check=True)


def fill_disk(disk):
    with contextlib.suppress(OSError), open(disk / "filler", "ab", buffering=0) as filler:
        while filler.write(bytes(1024)):
            pass


def start_on_full_disk(cluster):
    fill_disk(cluster.directory / "meta-0")
    start = cluster.spawn("local", "start", cluster.directory, "meta-0")
    log_path = cluster.directory / "logs/meta-0.log"
    wait_until(lambda: start.poll() is not None or log_path.read_text().count("stops and recovers") > 4,
               "the node has tried to open its stores")
    return start


@requires_loop_devices
def test_node_starts_on_a_disk_without_a_free_block(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1)
    cluster.write_file("/saved", b"saved contents")
    cluster.run_local("kill", "meta-0")
    disk = cluster.directory / "meta-0"
    for path in disk.rglob("*reserve"):
        path.unlink()
    with move_to_disk_image(disk, tmp_path / "image", 64 << 20):
        start = start_on_full_disk(cluster)
        (disk / "filler").unlink()
        assert start.wait() == 0
        assert cluster.read_file("/saved") == b"saved contents"


@requires_loop_devices
@pytest.mark.parametrize("log_entry_count", [0, 200])
def test_node_serves_after_a_restart_on_a_full_disk(start_cluster, tmp_path, log_entry_count):
    cluster = start_cluster(storage_count=1)
    cluster.write_file("/saved", b"saved contents")
    mount_point = cluster.mount()
    for _ in range(log_entry_count):
        os.setxattr(mount_point, "user.note", os.urandom(60_000))
    cluster.run_local("kill", "meta-0")
    disk = cluster.directory / "meta-0"
    # A running node releases its reserve when the disk fills, and another program can take that space too.
    (disk / "reserve").unlink(missing_ok=True)
    with move_to_disk_image(disk, tmp_path / "image", 64 << 20):
        for _ in range(2):
            assert start_on_full_disk(cluster).poll() == 0
            assert cluster.read_file("/saved") == b"saved contents"
            cluster.run_local("kill", "meta-0")
        (disk / "filler").unlink()
        cluster.run_local("start", "meta-0")
        cluster.run("fsck")


@requires_loop_devices
@mark_known_issue("an open needs a log write", is_deterministic=False)
def test_files_open_on_a_full_metadata_disk(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1)
    names = [str(index) for index in range(1000)]
    source_directory = tmp_path / "source"
    source_directory.mkdir()
    for name in names:
        (source_directory / name).write_text(name)
    cluster.run("cp", "-r", source_directory, "ridge:/data")
    with restart_on_disk_image(cluster, tmp_path, 64 << 20) as disk, ThreadPoolExecutor(1) as executor:
        directory = cluster.mount() / "data"
        try:
            for name in names:
                fill_disk(disk)  # Also takes the reserve that the node releases.
                read = executor.submit((directory / name).read_text)
                wait([read], timeout=10)
                check_outcome(read.done(), True)
                assert read.result() == name
        finally:
            (disk / "filler").unlink()


@pytest.mark.slow
@requires_loop_devices
@mark_known_issue("a deletion needs free bytes for the log, the flush and the compaction")
def test_trash_is_purged_from_a_metadata_disk_without_free_bytes(start_cluster, tmp_path):
    """A fast `rm -r` into the trash can cause this state. The filler does so at any speed."""
    cluster = start_cluster(storage_count=1, has_trash=True)
    (tmp_path / "links").mkdir()
    for index in range(1800):
        (tmp_path / "links" / str(index)).symlink_to(os.urandom(2000).hex())
    cluster.run("cp", "-r", tmp_path / "links", "ridge:/links")
    cluster.run("rm", "-r", "ridge:/links")
    cluster.write_file("/saved", b"saved contents")
    cluster.run_local("kill", "meta-0")
    disk = cluster.directory / "meta-0"
    (disk / "reserve").unlink(missing_ok=True)

    def get_free_bytes():
        space = os.statvfs(disk)
        return space.f_bavail * space.f_frsize

    with move_to_disk_image(disk, tmp_path / "image", 64 << 20):
        # A node that starts on a full disk allocates no reserve, and cannot flush its replayed log.
        assert start_on_full_disk(cluster).wait() == 0
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline and get_free_bytes() < 4 << 20:
            time.sleep(0.2)
        has_freed_space = get_free_bytes() >= 4 << 20
        (disk / "filler").unlink()
        wait_until(lambda: cluster.run("mkdir", "ridge:/new", exit_code=None).returncode == 0, "mkdir works")
        assert cluster.read_file("/saved") == b"saved contents"
        cluster.run("fsck")
        check_outcome(has_freed_space, True)
