import os
import shutil
import socket
import stat
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import Cluster, make_command, run_ridge, wait_until


def get_states(cluster: Cluster) -> dict[str, str]:
    return {name: node["state"] for name, node in cluster.list_nodes().items()}


def test_node_life_cycle(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--targets", 2, storage_count=3)
    nodes = cluster.list_nodes()
    assert {name: node["role"] for name, node in nodes.items()} == {
        "meta-0": "meta",
        "storage-0": "storage",
        "storage-1": "storage",
        "storage-2": "storage",
    }
    assert len(cluster.run_json("server", "list", "--targets")) == 6
    cluster.run_local("up")
    assert cluster.list_nodes() == nodes

    assert (
        b"no node 'storage-9'"
        in cluster.run("local", "kill", cluster.directory, "meta-0", "storage-9", exit_code=1).stderr
    )
    cluster.run_local("kill", "storage-0")
    cluster.run_local("pause", "storage-1")
    cluster.run_local("wipe", "storage-2")
    assert get_states(cluster) == {
        "meta-0": "running",
        "storage-0": "stopped",
        "storage-1": "paused",
        "storage-2": "stopped",
    }
    assert os.listdir(nodes["storage-0"]["data_directory"]) and not os.listdir(
        nodes["storage-2"]["data_directory"]
    )
    cluster.run_local("resume", "storage-1")
    cluster.run_local("start", "storage-0", "storage-2")
    assert {server["state"] for server in cluster.run_json("server", "list")} == {"up"}

    cluster.run_local("pause", "storage-1")
    cluster.run_local("down")
    assert [node["pid"] for node in cluster.list_nodes().values()] == [None] * 4


def test_restart_keeps_data_and_grows(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=2)
    cluster.write_file("/file", b"contents")
    cluster.run_local("down")
    assert (
        b"can only grow" in cluster.run("local", "up", cluster.directory, "--storage", 1, exit_code=1).stderr
    )
    cluster.run_local("up", "--storage", 4, "--meta", 3)
    assert len(cluster.run_json("server", "list")) == 4
    cluster.run("metadata", "wait", "--timeout", "2m")
    cluster.run_local("kill", "meta-0")
    assert cluster.read_file("/file") == b"contents"


@pytest.mark.parametrize(
    "storage_count, mirror_count, geometry", [(1, 1, None), (6, 2, None), (7, 1, "4+2"), (11, 1, "8+2")]
)
def test_default_policy_follows_domain_count(
    start_cluster: Callable[..., Cluster], storage_count: int, mirror_count: int, geometry: str | None
) -> None:
    cluster = start_cluster(storage_count=storage_count)
    [policy] = cluster.run_json("policy", "get", "ridge:/")
    assert (policy["mirror_count"], policy["ec"]) == (mirror_count, geometry)
    cluster.write_file("/file", b"contents")
    cluster.run("resync", "wait", exit_code=None if storage_count == 1 else 0)
    assert cluster.get_status()["unprotected_file_count"] == (storage_count == 1)


def test_clusters_start_concurrently(start_cluster: Callable[..., Cluster]) -> None:
    clusters = [start_cluster(storage_count=1) for _ in range(2)]
    for cluster in clusters:
        cluster.run_local("down")
        shutil.rmtree(cluster.directory)
    starts = [cluster.spawn("local", "up", cluster.directory, "--storage", 2) for cluster in clusters * 2]
    assert [start.wait(200) for start in starts] == [0] * 4
    clusters[0].write_file("/file", b"contents")
    assert clusters[1].run("ls", "ridge:/").stdout == b""


def test_copy_of_directory_does_not_control_original(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(storage_count=1)
    shutil.copytree(
        cluster.directory, tmp_path / "copy", ignore=shutil.ignore_patterns("meta-0", "storage-0")
    )
    run_ridge("local", "down", tmp_path / "copy")
    assert set(get_states(cluster).values()) == {"running"}


def test_failed_start_names_cause_and_leaves_no_process(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=2)
    cluster.run_local("down")
    host, port = cluster.list_nodes()["storage-1"]["address"].split(":")
    with socket.create_server((host, int(port))):
        errors = cluster.run("local", "up", cluster.directory, exit_code=1).stderr
    assert b"storage-1 exited" in errors and b"in use" in errors
    assert set(get_states(cluster).values()) == {"stopped"}


def test_cluster_from_init_with_user_key(tmp_path: Path) -> None:
    host = f"127.{os.getpid() >> 16 & 255}.{os.getpid() >> 8 & 255}.{os.getpid() % 254 + 1}"
    run_ridge(
        "init",
        tmp_path / "etc",
        "--meta",
        f"{host}:19000",
        "--domains",
        1,
        "--meta-threads",
        1,
        "--shards",
        2,
    )
    run_ridge("init", tmp_path / "etc", "--meta", host, "--domains", 1, exit_code=1)
    assert {stat.S_IMODE(path.stat().st_mode) for path in (tmp_path / "etc").iterdir()} == {0o600}
    node_config = ["--config", tmp_path / "etc/node.toml"]
    meta = ["meta", *node_config, "--name", "meta-0", "--data", tmp_path / "meta"]
    storage = [
        "storage",
        *node_config,
        "--name",
        "host-a",
        "--address",
        f"{host}:19100",
        "--target",
        tmp_path / "disk",
    ]
    run_ridge(*meta, "--format")
    run_ridge(*meta, "--format", exit_code=1)
    run_ridge(
        "key", "create", *node_config, "--role", "user", "--uid", 1234, "--gid", 1234, tmp_path / "user.toml"
    )

    admin = Cluster(tmp_path / "etc")
    nodes = [subprocess.Popen(make_command(*arguments)) for arguments in (meta, storage)]
    try:
        wait_until(
            lambda: b'"up"' in admin.run("server", "list", "--json", exit_code=None).stdout,
            "the server is up",
        )
        admin.write_file("/public", b"contents")
        (tmp_path / "private").touch(0o600)
        admin.run("cp", tmp_path / "private", "ridge:/")
        user_config = tmp_path / "user.toml"
        assert run_ridge("cat", "ridge:/public", config_path=user_config).stdout == b"contents"
        run_ridge("cat", "ridge:/private", config_path=user_config, exit_code=3)
        run_ridge(
            "mirror",
            "set",
            "--mirror-id",
            1,
            "--flags",
            "prefer",
            "ridge:/public",
            config_path=user_config,
            exit_code=3,
        )
        run_ridge("resync", "pause", config_path=user_config, exit_code=1)
    finally:
        for node in nodes:
            node.terminate()
        exit_codes = [node.wait(120) for node in nodes]
    assert exit_codes == [0, 0]


def test_wiped_metadata_nodes_are_replaced(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=2, meta_count=3)
    for index in range(3):
        cluster.write_file(f"/file-{index}", b"%d" % index)
        cluster.run_local("wipe", f"meta-{index}")
        cluster.run_local("start", f"meta-{index}")
        cluster.run("metadata", "wait", "--timeout", "2m")
    assert [cluster.read_file(f"/file-{index}") for index in range(3)] == [b"0", b"1", b"2"]


def test_metadata_node_is_removed_online(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=2, meta_count=4)
    cluster.write_file("/file", b"contents")
    cluster.run("metadata", "remove", "meta-1", "--timeout", "2m")
    nodes = {node["name"]: node for node in cluster.run_json("metadata", "list")}
    assert (nodes["meta-1"]["state"], nodes["meta-1"]["replica_count"]) == ("removed", 0)
    cluster.run_local("kill", "meta-1", "meta-2")
    assert cluster.read_file("/file") == b"contents"


def test_backup_succeeds_while_a_removal_waits(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster("--failure-delay", "10m", storage_count=1, meta_count=5)
    cluster.run("metadata", "wait", "--timeout", "2m")
    cluster.run_local("kill", "meta-1")
    # Unless the root group has already noticed the failure, meta-4 stays a voter and leads its groups.
    cluster.spawn("metadata", "remove", "meta-4")
    wait_until(lambda: any(node["state"] == "removed" for node in cluster.run_json("metadata", "list")),
               "the removal has started")
    cluster.run("backup", "create", tmp_path / "backup")


def test_override_recovers_from_destroyed_majority(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=2, meta_count=3)
    cluster.write_file("/file", b"contents")
    cluster.run("metadata", "wait", "--timeout", "2m")
    override = ["metadata", "override", "meta-0", "--config", cluster.directory / "node.toml",
                "--sole-voter", "--accept-data-loss"]
    assert b"without a leader" in cluster.run(*override, exit_code=1).stderr
    cluster.run_local("kill", "meta-0")
    cluster.run_local("wipe", "meta-1", "meta-2")
    cluster.run_local("start", "meta-0")
    wait_until(lambda: cluster.run("metadata", "replicas", exit_code=None).returncode == 0, "meta-0 answers")
    replicas = cluster.run_json("metadata", "replicas")
    assert len(replicas) == 9 and all(
        replica["role"] == "recovering" and replica["waiting_for"] for replica in replicas
    )
    cluster.run(*override[:-1], exit_code=2)
    cluster.run(*override)
    cluster.run_local("up")
    assert cluster.read_file("/file") == b"contents"
