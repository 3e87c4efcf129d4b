"""Mirror commands on a cluster that lacks the space for all of their files at once."""

import pytest
from file_trees import make_bytes

MIB = 1 << 20


def write_files(cluster, file_count, contents, mirror_count):
    cluster.run("mkdir", "ridge:/run")
    cluster.run("policy", "set", "ridge:/run", "-N", mirror_count)
    paths = [f"/run/{index}" for index in range(file_count)]
    for path in paths:
        cluster.write_file(path, contents)
    cluster.wait_for_resync()
    return paths


def count_mirrors(cluster, paths):
    return sorted(len(cluster.get_layout(path)["mirrors"]) for path in paths)


def test_tree_is_converted_on_a_nearly_full_cluster(start_cluster):
    cluster = start_cluster("--capacity", "64M")
    contents = make_bytes(48 * MIB)
    paths = write_files(cluster, 6, contents, mirror_count=2)
    cluster.run("rebalance")
    cluster.run("mirror", "convert", "--ec", "8+2", "-r", "ridge:/run")
    cluster.write_file("/checkpoint", contents)
    for path in paths:
        assert [mirror["kind"] for mirror in cluster.get_layout(path)["mirrors"]] == ["data", "parity"]
        assert cluster.read_file(path) == contents


@pytest.mark.parametrize("arguments", [("extend", "--total", 2), ("convert", "-N", 2)])
def test_mirrors_that_do_not_fit_are_refused(start_cluster, arguments):
    cluster = start_cluster("--capacity", "32M", storage_count=4)
    paths = write_files(cluster, 80, make_bytes(MIB), mirror_count=1)
    result = cluster.run("mirror", *arguments, "-r", "ridge:/run", exit_code=3)
    assert b"the new mirrors need" in result.stderr
    assert set(count_mirrors(cluster, paths)) == {1, 2}
    cluster.wait_for_resync()


def test_extension_that_does_not_fit_leaves_the_space_to_writers(start_cluster):
    cluster = start_cluster("--capacity", "32M", storage_count=4)
    paths = write_files(cluster, 1, make_bytes(40 * MIB), mirror_count=1)
    cluster.run("mirror", "extend", "-N", 3, "ridge:/run/0", exit_code=3)
    assert count_mirrors(cluster, paths) == [1]
    cluster.write_file("/checkpoint", make_bytes(8 * MIB))


@pytest.mark.parametrize("arguments", [("extend", "--total", 2), ("convert", "-N", 2)])
def test_mirrors_need_space_in_another_failure_domain(start_cluster, arguments):
    cluster = start_cluster("--capacity", "32M", storage_count=2)
    cluster.run_local("up", "--storage", 3, "--capacity", "400M")
    paths = write_files(cluster, 48, make_bytes(2 * MIB), mirror_count=1)
    result = cluster.run("mirror", *arguments, "-r", "ridge:/run", exit_code=3)
    assert b"the new mirrors need" in result.stderr
    assert set(count_mirrors(cluster, paths)) == {1, 2}
    [report] = cluster.run_json("resync", "wait", "--timeout", "4m", exit_code=None)
    # The last free bytes of each small server can be too few for a file.
    assert report["unplaceable_file_count"] <= 2
