"""A running client follows a change of its directory's pools."""

import errno
import itertools

import pytest

from api_environment import connect_file_system
from file_trees import MIB
from harness import manage_cluster


@pytest.mark.parametrize("is_former_pool_full", [False, True])
def test_running_client_puts_into_the_new_pool(tmp_path, is_former_pool_full):
    with manage_cluster(tmp_path / "cluster") as cluster:
        cluster.run_local("up", "--pool", "flash:1", "--pool", "bulk:1", "--meta", 1, "--meta-threads", 1,
                          "--shards", 1, "--capacity", "32M")
        cluster.run("policy", "set", "ridge:/", "-N", 1, "--pool", "flash")
        cluster.run("resync", "pause")  # No blob moves to its pool afterwards.
        fs = connect_file_system(cluster, skip_instance_cache=True)
        contents = bytes(2 * MIB)
        fs.pipe("/first", contents)
        if is_former_pool_full:
            with pytest.raises(OSError) as error:
                for index in itertools.count():
                    fs.pipe(f"/{index}", contents)
            assert error.value.errno == errno.ENOSPC
        cluster.run("policy", "set", "ridge:/", "--pool", "bulk")
        fs.pipe("/second", contents)
        fs.pipe("/third", contents)
        assert cluster.get_layout("/third")["mirrors"][0]["servers"] == ["storage-1"]
