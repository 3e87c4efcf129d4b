"""Mirror states and degraded reads after each kind of change."""

import mmap
import os
import subprocess
from collections.abc import Callable
from pathlib import Path

from file_trees import MIB, make_bytes
from harness import Cluster


def write_mapping(path: Path) -> None:
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[5000:5003] = b"new"
        mapping.flush()


def punch_hole(path: Path) -> None:
    subprocess.run(["fallocate", "--punch-hole", "--offset=5000", "--length=300001", path], check=True)


def truncate_file(path: Path) -> None:
    os.truncate(path, 300001)


def write_hard_link(path: Path) -> None:
    link_path = path.with_suffix(".link")
    link_path.hardlink_to(path)
    with link_path.open("r+b") as file:
        file.write(b"new")


def test_each_kind_of_write_makes_mirrors_stale_and_parity_follows(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster()
    cluster.run("policy", "set", "ridge:/", "-N", 2, "--ec", "2+1")
    mount_point = cluster.mount()
    changes = (write_mapping, punch_hole, truncate_file, write_hard_link)
    for change in changes:
        for directory in (tmp_path, mount_point):
            (directory / change.__name__).write_bytes(make_bytes(MIB))
    cluster.wait_for_resync()
    cluster.run("resync", "pause")
    for change in changes:
        for directory in (tmp_path, mount_point):
            change(directory / change.__name__)
        mirrors = cluster.get_layout(f"/{change.__name__}")["mirrors"]
        assert [mirror["state"] for mirror in mirrors] == ["in-sync", "stale", "stale", "stale"], change

    cluster.run("resync", "resume")
    cluster.wait_for_resync()
    cluster.run("mirror", "delete", "--mirror-id", 1, *(f"ridge:/{change.__name__}" for change in changes))
    for change in changes:
        server = cluster.get_layout(f"/{change.__name__}")["mirrors"][0]["servers"][0]
        cluster.run_local("kill", server)
        assert cluster.read_file(f"/{change.__name__}") == (tmp_path / change.__name__).read_bytes()
        cluster.run_local("start", server)


def test_parity_is_decoded_with_its_own_geometry_after_the_size_changed(
    start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster()
    mount_point = cluster.mount()
    contents = make_bytes(MIB + 1)
    cluster.write_file("/file", contents)
    cluster.wait_for_resync()
    cluster.run("resync", "pause")
    servers = cluster.get_layout("/file")["mirrors"][0]["servers"]
    os.truncate(mount_point / "file", MIB - 5000)
    os.truncate(mount_point / "file", 3 * MIB)
    cluster.run_local("wipe", *servers[:2])
    assert cluster.read_file("/file") == contents[: MIB - 5000].ljust(3 * MIB, b"\0")


def test_resync_with_a_destination_down_finishes_without_a_new_write(
    start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(storage_count=3)
    cluster.run("policy", "set", "ridge:/", "-N", 3)
    cluster.run("resync", "pause")
    cluster.write_file("/file", b"contents")
    primary_server = cluster.get_layout("/file")["mirrors"][0]["servers"][0]
    server = "storage-1" if primary_server == "storage-0" else "storage-0"
    cluster.run_local("kill", server)
    cluster.run("mirror", "resync", "ridge:/file", exit_code=3)
    assert cluster.get_layout("/file")["fault_tolerance"] < 2
    cluster.run("resync", "resume")
    cluster.run_local("start", server)
    cluster.wait_for_resync()
    assert cluster.get_layout("/file")["fault_tolerance"] == 2
