"""Disks that return late, or at other mount points. A bind mount stands for a disk."""

import contextlib
import fcntl
import os
import subprocess
import threading
import time

import pytest
from harness import COMMAND_TIMEOUT_S, wait_until

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="mount needs root")


class Disk:
    """Takes over the contents of a stopped node's directory, which stays behind empty."""

    def __init__(self, directory):
        self.directory = directory
        self.source_directory = directory.rename(directory.with_name(directory.name + "-disk"))
        directory.mkdir()

    def mount(self):
        subprocess.run(["mount", "--bind", self.source_directory, self.directory], check=True)

    def unmount(self):
        subprocess.run(["umount", "--lazy", "--quiet", self.directory])


@pytest.fixture
def make_disk(start_cluster):
    with contextlib.ExitStack() as stack:

        def make(directory):
            disk = Disk(directory)
            stack.callback(disk.unmount)
            return disk

        yield make


def list_states(cluster):
    return sorted(target["state"] for target in cluster.run_json("server", "list", "--targets"))


def read_log(cluster, name):
    return (cluster.directory / f"logs/{name}.log").read_text()


def start_and_unmount(cluster, name, disk):
    """Lets the node register with its disk mounted, and stops it."""
    registration_count = read_log(cluster, name).count(" serves ")
    disk.mount()
    cluster.run_local("start", name)
    wait_until(lambda: read_log(cluster, name).count(" serves ") > registration_count, "the node serves")
    cluster.run("metadata", "wait")
    assert cluster.read_file("/file") == b"contents"
    wait_until(lambda: set(list_states(cluster)) == {"up"}, "all targets are up")
    cluster.run_local("kill", name)
    disk.unmount()


def test_rotated_disks_are_not_declared_failed(start_cluster):
    cluster = start_cluster("--targets", 4, storage_count=1)
    cluster.write_file("/file", b"contents")
    cluster.run_local("kill", "storage-0")
    prefix = f"{cluster.directory}/storage-0/target-"
    for index in reversed(range(4)):
        os.rename(f"{prefix}{index}", f"{prefix}{index + 1}")
    os.rename(f"{prefix}4", f"{prefix}0")
    with open(f"{prefix}0/lock") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        threading.Timer(1, lock_file.close).start()
        cluster.run_local("start", "storage-0")
    wait_until(lambda: list_states(cluster) == ["up"] * 4, "all targets are up")
    assert "is failed" not in read_log(cluster, "meta-0")
    assert cluster.read_file("/file") == b"contents"


@requires_root
def test_bare_mount_point_does_not_replace_a_storage_disk(start_cluster, make_disk):
    cluster = start_cluster("--targets", 2, storage_count=1)
    cluster.write_file("/file", b"contents")
    cluster.run_local("kill", "storage-0")
    disk = make_disk(cluster.directory / "storage-0/target-0")
    start_and_unmount(cluster, "storage-0", disk)
    starter = cluster.spawn("local", "start", cluster.directory, "storage-0")
    wait_until(lambda: "mount the disk" in read_log(cluster, "storage-0") or "failed" in list_states(cluster),
               "the empty directory has registered")
    wait_until(lambda: list_states(cluster).count("up") > 0, "the other target is up")
    assert len(list_states(cluster)) == 2
    disk.mount()
    wait_until(lambda: list_states(cluster) == ["up", "up"], "both targets are up")
    starter.wait(COMMAND_TIMEOUT_S)
    assert "is failed" not in read_log(cluster, "meta-0")
    assert cluster.read_file("/file") == b"contents"


@requires_root
def test_bare_mount_point_becomes_a_target_after_server_fail(start_cluster, make_disk):
    cluster = start_cluster(storage_count=1)
    cluster.write_file("/file", b"contents")
    cluster.run_local("kill", "storage-0")
    start_and_unmount(cluster, "storage-0", make_disk(cluster.directory / "storage-0/target-0"))
    assert b"server fail" in cluster.run("local", "start", cluster.directory, "storage-0", exit_code=1).stderr
    cluster.run("server", "fail", "storage-0", "--target", 1)
    cluster.run_local("start", "storage-0")
    wait_until(lambda: "up" in list_states(cluster), "the new target is up")


@requires_root
def test_bare_mount_point_does_not_replace_a_metadata_disk(start_cluster, make_disk):
    cluster = start_cluster(storage_count=1, meta_count=3)
    cluster.write_file("/file", b"contents")
    cluster.run_local("kill", "meta-0")
    disk = make_disk(cluster.directory / "meta-0")
    start_and_unmount(cluster, "meta-0", disk)
    cluster.run("local", "start", cluster.directory, "meta-0", exit_code=None)
    wait_until(lambda: "mount that disk" in read_log(cluster, "meta-0") or (disk.directory / "node").exists(),
               "the empty directory has registered")
    assert not (disk.directory / "node").exists()
    wait_until(lambda: not cluster.list_nodes()["meta-0"]["pid"], "the node has stopped")
    disk.mount()
    cluster.run_local("start", "meta-0")
    cluster.run("metadata", "wait")


@requires_root
def test_metadata_node_returns_to_a_disk_that_covers_its_directory(start_cluster, make_disk):
    cluster = start_cluster(storage_count=1, meta_count=3)
    cluster.write_file("/file", b"contents")
    cluster.run_local("kill", "meta-0")
    disk = make_disk(cluster.directory / "meta-0")
    cluster.run_local("start", "meta-0")
    cluster.run("metadata", "wait")
    disk.mount()
    wait_until(lambda: not cluster.list_nodes()["meta-0"]["pid"], "the node has stopped", timeout_s=30)
    cluster.run_local("start", "meta-0")
    cluster.run("metadata", "wait")
    cluster.run_local("down")
    cluster.run_local("up")
    assert cluster.read_file("/file") == b"contents"


@requires_root
def test_late_metadata_disk_ends_the_outage_after_a_full_stop(start_cluster, make_disk):
    cluster = start_cluster(storage_count=1, meta_count=3)
    cluster.write_file("/file", b"contents")
    cluster.run_local("down")
    disk = make_disk(cluster.directory / "meta-0")
    cluster.spawn("local", "up", cluster.directory)
    wait_until(lambda: "as a new node" in read_log(cluster, "meta-0"), "the node waits for the cluster")
    disk.mount()
    cluster.run("metadata", "wait", "--timeout", "1m")
    assert cluster.read_file("/file") == b"contents"


def test_read_waits_for_a_detached_disk(start_cluster):
    cluster = start_cluster(storage_count=1)
    cluster.write_file("/file", b"contents")
    directory = cluster.directory / "storage-0/target-0"
    mount_point = cluster.mount()
    cluster.run("disk", "detach", "storage-0", directory)
    reader = subprocess.Popen(["cat", mount_point / "file"], stdout=subprocess.PIPE)
    time.sleep(6)  # Twice the timeout for a disk that was declared lost.
    cluster.run("disk", "attach", "storage-0", directory)
    assert reader.communicate(timeout=COMMAND_TIMEOUT_S)[0] == b"contents"
