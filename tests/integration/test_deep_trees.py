"""The memory that a metadata node needs for paths of hundreds of kilobytes."""

import contextlib
import os
import re
from pathlib import Path

import pytest
from file_trees import MIB
from test_security import create_user

NAME = "d" * 255
DEPTH = 1000


def read_peak_memory(cluster):
    status = Path(f"/proc/{cluster.list_nodes()['meta-0']['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024


@contextlib.contextmanager
def open_deep_directory(cluster):
    descriptor = os.open(cluster.mount(), os.O_PATH)
    try:
        for _ in range(DEPTH):
            os.mkdir(NAME, dir_fd=descriptor)
            parent, descriptor = descriptor, os.open(NAME, os.O_PATH, dir_fd=descriptor)
            os.close(parent)
        yield descriptor
    finally:
        os.close(descriptor)


@pytest.mark.slow
def test_removal_of_a_deep_tree_takes_bounded_memory(start_cluster):
    cluster = start_cluster(storage_count=2, has_trash=True)
    with open_deep_directory(cluster) as descriptor:
        for index in range(500):
            os.mkdir(str(index), dir_fd=descriptor)
    initial_bytes = read_peak_memory(cluster)
    cluster.run("rm", "-r", f"ridge:/{NAME}")
    assert read_peak_memory(cluster) - initial_bytes < 64 * MIB


@pytest.mark.slow
def test_list_of_deep_lost_files_takes_bounded_memory(start_cluster):
    cluster = start_cluster(storage_count=2)
    names = {str(index) for index in range(300)}
    with open_deep_directory(cluster) as descriptor:
        for name in names:
            with open(os.open(name, os.O_WRONLY | os.O_CREAT, dir_fd=descriptor), "wb") as file:
                file.write(b"x" * 100_000)
    for name in ("storage-0", "storage-1"):
        cluster.run_local("kill", name)
    initial_bytes = read_peak_memory(cluster)
    with contextlib.closing(create_user(cluster, os.getuid() + 1001)) as user:
        paths = [row["path"].rpartition("/") for row in user.run_json("lost", "list")]
    assert read_peak_memory(cluster) - initial_bytes < 64 * MIB
    assert {name for _, _, name in paths} == names
    assert {directory for directory, _, _ in paths} == {f"/{NAME}" * DEPTH, "..." + f"/{NAME}" * 16}
