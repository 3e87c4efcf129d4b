"""The byte counts of `ridge status` with huge sparse files."""

import os

import pytest

FILE_SIZE = 2**60


# The files of one directory are on one shard, so either a shard's count or the sum of all overflows.
@pytest.mark.parametrize("directory_count", [1, 4])
def test_logical_bytes_saturate(start_cluster, directory_count):
    cluster = start_cluster(storage_count=2, has_trash=True)
    root = cluster.mount()
    paths = [root / str(index % directory_count) / str(index) for index in range(17)]
    for path in paths:
        path.parent.mkdir(exist_ok=True)
        path.touch()
        os.truncate(path, FILE_SIZE)
    assert cluster.get_status()["logical_bytes"] == 2**64 - 1
    cluster.run_local("kill", "meta-0")
    cluster.run_local("start", "meta-0")
    os.truncate(paths[0], 0)
    assert cluster.get_status()["logical_bytes"] == 2**64 - 1
    os.truncate(paths[1], 0)
    assert cluster.get_status()["logical_bytes"] == 15 * FILE_SIZE
    cluster.run("fsck")
