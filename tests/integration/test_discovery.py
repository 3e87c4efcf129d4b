"""One configured metadata node leads every process to the root group, wherever its replicas are."""

import pytest
from harness import manage_cluster, wait_until

INITIAL_NAMES = ["meta-0", "meta-1", "meta-2", "meta-3", "meta-4"]
JOINED_NAMES = [f"meta-{index}" for index in range(5, 15)]


@pytest.fixture
def empty_cluster(tmp_path_factory):
    with manage_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


def spawn_joined_nodes(cluster, host):
    """Unlike `ridge local up --meta`, this leaves the `meta` lists unchanged."""
    processes = []
    for index, name in enumerate(JOINED_NAMES):
        with open(cluster.directory / f"logs/{name}.log", "ab") as log_file:
            processes.append(cluster.spawn(
                "meta", "--config", cluster.directory / "node.toml", "--name", name,
                "--address", f"{host}:{21000 + 10 * index}", "--data", cluster.directory / name,
                stderr=log_file))
    return processes


def list_replicas(cluster):
    return {(row["shard"], row["node"]) for row in cluster.run_json("metadata", "replicas")}


@pytest.mark.slow
@pytest.mark.parametrize("shard_count, removed_names", [(16, []), (1, INITIAL_NAMES[1:])])
def test_cluster_serves_after_a_restart_without_a_configured_root_replica(
    empty_cluster, shard_count, removed_names
):
    cluster = empty_cluster
    cluster.run_local("up", "--storage", 3, "--meta", 5, "--meta-threads", 2, "--shards", shard_count)
    mount_point = cluster.mount()
    (mount_point / "before").write_bytes(b"old contents")
    host = cluster.run_json("metadata", "list")[0]["address"].split(":")[0]
    processes = spawn_joined_nodes(cluster, host)
    wait_until(lambda: len(cluster.run_json("metadata", "list")) == 15, "all metadata nodes have joined")
    cluster.run("metadata", "wait")
    for name in removed_names:
        cluster.run("metadata", "remove", name)
    wait_until(lambda: len(list_replicas(cluster)) == 5 * (shard_count + 1),
               "the survey has exactly five replicas of each group", timeout_s=60)
    replicas = list_replicas(cluster)
    assert replicas.isdisjoint((0, name) for name in INITIAL_NAMES), "a configured node has a root replica"

    local_names = list(cluster.list_nodes())
    cluster.run_local("kill", *local_names)
    for process in processes:
        process.kill()
        process.wait()
    spawn_joined_nodes(cluster, host)
    cluster.run_local("start", *(name for name in local_names if name not in removed_names))

    wait_until(lambda: cluster.run("metadata", "list", exit_code=None).returncode == 0,
               "a command finds the root group", timeout_s=60)
    cluster.run("metadata", "wait")
    assert list_replicas(cluster) >= replicas
    assert cluster.read_file("/before") == b"old contents"
    (mount_point / "after").write_bytes(b"new contents")
    assert cluster.read_file("/after") == b"new contents"
