"""The rolling restart of docs/deployment.md, and the errors of a node that cannot start."""

import contextlib
import json
import os
import pty
import re
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import COMMAND_TIMEOUT_S, Cluster, run_ridge, wait_until


def test_rolling_restart_keeps_files_available(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=3, meta_count=3)
    names = list(cluster.list_nodes())
    for index, name in enumerate(names):
        cluster.run("wait-to-stop", name, "--timeout", "2m")
        cluster.run_local("kill", name)
        cluster.write_file(f"/{name}", name.encode())
        for written_name in names[:index + 1]:
            assert cluster.read_file(f"/{written_name}") == written_name.encode()
        cluster.run_local("start", name)


@pytest.mark.parametrize("role", ["meta", "storage"])
def test_wait_to_stop_waits_for_stopped_peer(start_cluster: Callable[..., Cluster], role: str) -> None:
    cluster = start_cluster(storage_count=3, meta_count=3)
    cluster.run_local("kill", f"{role}-1")
    assert b"timeout" in cluster.run("wait-to-stop", f"{role}-0", "--timeout", "1s", exit_code=1).stderr
    cluster.run_local("start", f"{role}-1")
    cluster.run("wait-to-stop", f"{role}-0", "--timeout", "2m")


def test_wait_to_stop_notices_a_later_metadata_failure(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2, meta_count=3)
    host = cluster.list_nodes()["meta-0"]["address"].split(":")[0]
    cluster.spawn("storage", "--config", cluster.directory / "node.toml", "--name", "meta-0",
                  "--address", f"{host}:19500", "--target", tmp_path)
    wait_until(lambda: len(cluster.run_json("server", "list")) == 3, "the storage server meta-0 has joined")
    cluster.run("resync", "pause")
    cluster.write_file("/file", b"contents")
    terminal, stderr = pty.openpty()
    waiter = cluster.spawn("wait-to-stop", "meta-0", "--timeout", "4m", stderr=stderr)
    os.close(stderr)

    def wait_for_progress(expected_text):
        text = b""
        with contextlib.suppress(OSError):  # The command has ended.
            while expected_text not in text:
                text += screen.read(100)
        assert expected_text in text

    with open(terminal, "rb", buffering=0) as screen:
        wait_for_progress(b"1 files pending")
        cluster.run_local("kill", "meta-1")
        cluster.run("resync", "resume")
        wait_for_progress(b"meta-1")
        assert waiter.poll() is None
        cluster.run_local("start", "meta-1")
        with contextlib.suppress(OSError):
            screen.readall()
    assert waiter.wait(COMMAND_TIMEOUT_S) == 0


def test_wait_commands_outlast_the_connect_timeout(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=2)
    cluster.run_local("kill", "meta-0")
    with cluster.config_path.open("a") as file:
        file.write("connect_timeout = '1s'\n")
    processes = [cluster.spawn(*command_line.split(), "--timeout", "2m")
                 for command_line in ("metadata wait", "resync wait ridge:/")]
    for _ in range(3):
        cluster.run("status", exit_code=1)
    cluster.run_local("start", "meta-0")
    assert [process.wait(COMMAND_TIMEOUT_S) for process in processes] == [0, 0]


def test_wait_to_stop_protects_only_copies(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=2)
    assert b"unavailable while meta-0" in cluster.run("wait-to-stop", "meta-0", exit_code=1).stderr
    assert b"no node is named" in cluster.run("wait-to-stop", "storage-9", exit_code=1).stderr
    cluster.run("resync", "pause")
    cluster.write_file("/file", b"contents")
    assert b"timeout" in cluster.run("wait-to-stop", "storage-0", "--timeout", "1s", exit_code=1).stderr


def test_start_errors_name_their_cause(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(storage_count=1)
    directory = cluster.directory
    address = cluster.list_nodes()["meta-0"]["address"]
    free_address = f"{address.split(':')[0]}:19500"
    meta = ["meta", "--name", "meta-0", "--data", directory / "meta-0"]
    storage = ["storage", "--name", "storage-0", "--target", directory / "storage-0/target-0"]

    def check_error(node: list, config_directory: Path, expected: bytes) -> None:
        options = ["--address", free_address, "--config", config_directory / "node.toml"]
        assert expected in run_ridge(*node, *options, exit_code=1).stderr

    for node in (meta, storage):
        check_error(node, directory, b"in use by another process")
    cluster.run_local("down")
    run_ridge("init", tmp_path, "--meta", address, "--domains", 1)
    for node in (meta, storage):
        check_error(node, tmp_path, b"belongs to cluster")
    with (tmp_path / "node.toml").open("a") as file:
        file.write("tragets = []\n")
    check_error(storage, tmp_path, b"tragets")
    identity_path = directory / "meta-0/node"
    version_field = b"metadata node\x10"
    identity_path.write_bytes(identity_path.read_bytes().replace(version_field + b"\5", version_field + b"c"))
    check_error(meta, directory, b"has format version 99")


def start_unnamed_node(cluster, config_path, address, disk_name, log_directory) -> None:
    log_path = log_directory / f"{disk_name}.log"
    with log_path.open("w") as log:
        process = cluster.spawn("meta", "--config", config_path, "--address", address,
                                "--data", cluster.directory / disk_name, stderr=log)
    wait_until(lambda: process.poll() is not None or " serves " in log_path.read_text(),
               f"the node of {disk_name} has exited or registered")
    assert process.poll() is None, log_path.read_text()


@pytest.mark.parametrize("has_empty_disk", [False, True])
def test_default_names_survive_the_removal_of_a_meta_entry(start_cluster, tmp_path, has_empty_disk):
    cluster = start_cluster(storage_count=1, meta_count=4, has_trash=True)
    addresses = {node["name"]: node["address"] for node in cluster.run_json("metadata", "list")}
    config_path = cluster.directory / "node.toml"

    def start_without_name(name: str) -> None:
        """Starts the node as the packaged service does, with `addresses` as the setting `meta`."""
        setting = f"meta = {json.dumps(list(addresses.values()))}"
        unnamed_path = config_path.with_name("unnamed.toml")
        unnamed_path.write_text(re.sub(r"(?m)^meta = .*$", setting, config_path.read_text()))
        start_unnamed_node(cluster, unnamed_path, addresses[name], name, tmp_path)
        cluster.run("metadata", "wait")
        nodes = cluster.run_json("metadata", "list")
        assert {node["name"]: node["address"] for node in nodes if node["state"] != "removed"} == addresses
        assert {replica["node"] for replica in cluster.run_json("metadata", "replicas")} == addresses.keys()

    cluster.run("metadata", "remove", "meta-0")
    cluster.run_local("kill", "meta-0")
    free_address = addresses.pop("meta-0")
    cluster.run_local("wipe" if has_empty_disk else "kill", "meta-3")
    start_without_name("meta-3")
    addresses["meta-4"] = free_address
    start_without_name("meta-4")


def test_nodes_with_default_names_exchange_their_disks(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1, meta_count=5, has_trash=True)
    addresses = {node["name"]: node["address"] for node in cluster.run_json("metadata", "list")}
    cluster.run_local("kill", "meta-3", "meta-4")
    for name, disk_name in (("meta-3", "meta-4"), ("meta-4", "meta-3")):
        start_unnamed_node(cluster, cluster.directory / "node.toml", addresses[name], disk_name, tmp_path)
    cluster.run("metadata", "wait")
    nodes = cluster.run_json("metadata", "list")
    assert {node["name"]: node["address"] for node in nodes if node["state"] != "removed"} == addresses
    # The first registration has displaced the other node, which is down until the root group's next probe.
    wait_until(lambda: {node["name"]: node["address"] for node in cluster.run_json("metadata", "list")
                        if node["state"] == "up"} == addresses, "all nodes are up")
