"""A write with `--sync immediate` has all of its copies, whichever conversions preceded it."""

import os

import pytest
from harness import manage_cluster, wait_until
from known_issues import check_outcome, mark_known_issue


@pytest.fixture
def cluster(tmp_path):
    """Pool flash has storage-0 and storage-1, and pool cold has storage-2 and storage-3."""
    with manage_cluster(tmp_path / "cluster") as cluster:
        cluster.run_local("up", "--pool", "flash:2", "--pool", "cold:2", "--meta", 1, "--shards", 1,
                          "--meta-threads", 1)
        cluster.run("policy", "set", "ridge:/", "-N", 1, "--pool", "flash", "--sync", "immediate")
        yield cluster


def list_mirror_states(cluster):
    return [mirror["state"] for mirror in cluster.get_layout("/file")["mirrors"]]


def interrupt_conversion(cluster, *options):
    """Leaves the new mirrors of a conversion in sync, beside the old ones."""
    mirror_count = len(list_mirror_states(cluster))
    cluster.run_local("pause", "storage-2", "storage-3")
    process = cluster.spawn("mirror", "convert", *options, "ridge:/file")
    wait_until(lambda: len(list_mirror_states(cluster)) > mirror_count, "the conversion has added a mirror")
    process.kill()
    process.wait()
    cluster.run_local("resume", "storage-2", "storage-3")
    cluster.wait_for_resync()


def wait_for_servers(cluster, up_count):
    def count_up_servers():
        return sum(server["state"] == "up" for server in cluster.run_json("server", "list"))

    wait_until(lambda: count_up_servers() == up_count, f"{up_count} servers are up")


@pytest.mark.parametrize("pools", ["flash", "flash,cold"])
@pytest.mark.parametrize("is_interrupted", [True, False])
def test_immediate_write_is_protected_after_a_second_conversion(cluster, is_interrupted, pools):
    cluster.write_file("/file", b"old contents")
    if is_interrupted:
        interrupt_conversion(cluster, "--pool", "cold")
        wait_for_servers(cluster, 4)
    cluster.run("mirror", "convert", "-N", 2, "--pool", pools, "ridge:/file")
    first_mirror, second_mirror = cluster.get_layout("/file")["mirrors"]
    killed_servers = second_mirror["servers"] if pools == "flash" else ["storage-2", "storage-3"]
    cluster.run_local("kill", *killed_servers)
    wait_for_servers(cluster, 4 - len(killed_servers))

    cluster.run("resync", "pause")  # Stands for a resync backlog. Immediate sync does not depend on resync.
    contents = os.urandom(100_000)
    cluster.write_file("/file", contents)
    first_mirror = cluster.get_layout("/file")["mirrors"][0]
    assert list_mirror_states(cluster) == ["in-sync", "in-sync"]
    cluster.run_local("wipe", *first_mirror["servers"])
    cluster.run_local("start", *first_mirror["servers"], *second_mirror["servers"])
    assert cluster.run("cat", "ridge:/file").stdout == contents


@pytest.mark.slow
@mark_known_issue("an immediate write needs the new mirrors of an unfinished conversion")
def test_immediate_write_does_not_need_the_pool_of_an_unfinished_conversion(cluster):
    cluster.write_file("/file", b"old contents")
    interrupt_conversion(cluster, "-N", 2, "--pool", "cold")
    cluster.run_local("kill", "storage-2", "storage-3")
    wait_for_servers(cluster, 2)
    result = cluster.run("cp", "-", "ridge:/file", stdin=b"new contents", exit_code=None)
    assert result.returncode == 0 or b"immediate sync waited" in result.stderr
    check_outcome(result.returncode, 0)
