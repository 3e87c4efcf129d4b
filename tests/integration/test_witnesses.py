"""Witnesses find old disks also if only some groups of a thread had recovered when they were copied."""

import os
import shutil
import time

import pytest
from harness import wait_until
from stored_format.metadata_log import list_field_values

SHARD_SHIFT = 54
GROUP_COUNT = 9
OLD_NAMES = ["meta-1", "meta-2"]
# promises.md allows a loss only for disks that were copied in the last 2 s before the cut.
MIN_COPY_AGE_S = 15


def read_log(cluster, name):
    return (cluster.directory / f"logs/{name}.log").read_text()


def wait_for_witness_records(cluster):
    """Waits until each metadata thread has written three more records. It writes one each second."""
    def read_sequence(directory):
        path = directory / "disk-sequence"
        return next(list_field_values(path.read_bytes()[4:], 1)) if path.exists() else 0

    sequences = {path: read_sequence(path) for path in cluster.directory.glob("meta-*/thread-*")}
    assert sequences
    wait_until(lambda: all(read_sequence(directory) >= start + 3 for directory, start in sequences.items()),
               "the metadata threads have recorded their witnesses")


def create_file_in_shards(mount_point, shard_ids):
    for index in range(200):
        path = mount_point / f"directory-{index}/file"
        path.parent.mkdir()
        path.write_bytes(b"old contents")
        if path.stat().st_ino >> SHARD_SHIFT in shard_ids:
            return path
    raise AssertionError(f"none of 200 files is in one of the shards {shard_ids}")


@pytest.mark.slow
def test_two_old_disks_wait_after_a_second_power_cut(start_cluster, tmp_path):
    late_names = ["meta-5"]
    cluster = start_cluster(storage_count=3, meta_count=6)
    replicas = cluster.run_json("metadata", "replicas")
    shard_ids = {row["shard"] for row in replicas}
    shard_ids -= {row["shard"] for row in replicas if row["node"] == "meta-5"}
    assert 0 in shard_ids, "meta-5 is a voter of the root group"
    mount_point = cluster.mount()
    path = create_file_in_shards(mount_point, shard_ids)
    store_path = f"/{path.relative_to(mount_point)}"
    cluster.wait_for_resync()
    node_names = list(cluster.list_nodes())

    with open(path, "r+b", buffering=0) as file:
        cluster.run_local("kill", *node_names)
        for name in OLD_NAMES:
            shutil.copytree(cluster.directory / name, tmp_path / name)
        cluster.run_local("start", *(name for name in node_names if name not in late_names))
        start_time = time.monotonic()
        wait_until(lambda: sum(row["shard"] in shard_ids and row["role"] in ("leader", "follower")
                               for row in cluster.run_json("metadata", "replicas", exit_code=None))
                   == 5 * len(shard_ids), "the groups without meta-5 have recovered")
        time.sleep(3)
        cluster.run_local("kill", "meta-3", "meta-4")
        file.write(b"new contents")
        os.fsync(file.fileno())
    time.sleep(max(5, start_time + MIN_COPY_AGE_S - time.monotonic()))

    cluster.run_local("kill", *(name for name in node_names if name not in ["meta-3", "meta-4", *late_names]))
    for name in OLD_NAMES:
        shutil.rmtree(cluster.directory / name)
        shutil.move(tmp_path / name, cluster.directory / name)
    log_offsets = {name: len(read_log(cluster, name)) for name in OLD_NAMES}
    cluster.run_local("start", *(name for name in node_names if name != "meta-0"))
    wait_until(lambda: all("its disk is" in read_log(cluster, name)[offset:]
                           for name, offset in log_offsets.items()), "the witnesses have answered")
    time.sleep(6)
    cluster.run_local("start", "meta-0")
    cluster.run("metadata", "wait")
    result = cluster.run("cat", f"ridge:{store_path}", exit_code=None)
    assert result.stdout == b"new contents"


@pytest.mark.slow
def test_draining_server_is_a_witness_if_there_is_no_other(start_cluster):
    cluster = start_cluster(storage_count=9, meta_count=5)
    cluster.run("mkdir", "ridge:/directory")
    cluster.run("server", "drain", "storage-0")
    wait_for_witness_records(cluster)
    node_names = list(cluster.list_nodes())
    dead_names = ["meta-0", "storage-1", "storage-2", "storage-3", "storage-4"]
    cluster.run_local("kill", *node_names)
    cluster.run_local("start", *(name for name in node_names if name not in dead_names))
    wait_until(lambda: cluster.run("stat", "ridge:/directory", exit_code=None).returncode == 0,
               "the cluster serves")


def restart_without(cluster, dead_names):
    """Cuts the power, and starts the other nodes. It does not wait for a leader."""
    node_names = list(cluster.list_nodes())
    cluster.run_local("kill", *node_names)
    return cluster.spawn("local", "start", cluster.directory,
                         *(name for name in node_names if name not in dead_names))


def wait_for_leaders(cluster, timeout_s):
    """Returns false if a group has no leader after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        replicas = cluster.run_json("metadata", "replicas", exit_code=None)
        if len({row["shard"] for row in replicas if row["role"] == "leader"}) == GROUP_COUNT:
            return True
        time.sleep(1)
    return False


@pytest.mark.slow
def test_witnesses_confirm_logs_after_a_second_power_cut(start_cluster):
    cluster = start_cluster("--failure-delay", "10m", storage_count=3, meta_count=6, has_trash=True)
    wait_for_witness_records(cluster)
    restart_without(cluster, ["meta-4"])
    time.sleep(10)  # The groups without meta-4 recover, and their threads record new sequences.
    restart_without(cluster, ["meta-4"])
    assert wait_for_leaders(cluster, 120)


@pytest.mark.slow
def test_witnesses_answer_after_a_reorder_of_their_disks(start_cluster):
    cluster = start_cluster("--targets", 2, "--failure-delay", "10m", storage_count=3, meta_count=5,
                            has_trash=True)
    cluster.run_local("down")
    config_path = cluster.directory / "node.toml"
    lines = [line for line in config_path.read_text().splitlines() if "storage_thread_count" not in line]
    config_path.write_text("\n".join(["storage_thread_count = 2", *lines, ""]))
    cluster.run_local("up")
    wait_for_witness_records(cluster)
    cluster.run_local("kill", *cluster.list_nodes())
    for server_directory in cluster.directory.glob("storage-*"):
        for source, destination in ("02", "10", "21"):
            (server_directory / f"target-{source}").rename(server_directory / f"target-{destination}")
    restart_without(cluster, ["meta-4"])
    assert wait_for_leaders(cluster, 70)


@pytest.mark.slow
def test_witnesses_survive_servers_that_fail_one_after_another(start_cluster):
    cluster = start_cluster("--failure-delay", "1s", storage_count=3, meta_count=5, has_trash=True)
    for failed_count, name in enumerate(["storage-0", "storage-1", "storage-2"], 1):
        wait_for_witness_records(cluster)
        cluster.run_local("kill", name)
        wait_until(lambda: [row["state"] for row in cluster.run_json("server", "list")].count("failed")
                   == failed_count, f"{name} has failed")
    restart_without(cluster, ["meta-4", "storage-2"])
    assert wait_for_leaders(cluster, 70)


@pytest.mark.slow
def test_servers_that_failed_earlier_do_not_outvote_the_others(start_cluster):
    cluster = start_cluster("--failure-delay", "3s", storage_count=4, meta_count=5, has_trash=True)
    for failed_count, names in ((2, ["storage-0", "storage-1"]), (4, ["storage-2", "storage-3"])):
        wait_for_witness_records(cluster)
        cluster.run_local("kill", *names)
        wait_until(lambda: [row["state"] for row in cluster.run_json("server", "list")].count("failed")
                   == failed_count, f"{names} have failed")
    restart_without(cluster, ["meta-4", "storage-0", "storage-1"])
    assert wait_for_leaders(cluster, 70)
