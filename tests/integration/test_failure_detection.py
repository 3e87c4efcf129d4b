"""Rack failure domains and slow servers, on real processes."""

import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from file_trees import read_files, write_files
from harness import Cluster, wait_until


def start_rack_server(cluster: Cluster, name: str, port: int) -> subprocess.Popen[bytes]:
    host = cluster.list_nodes()["meta-0"]["address"].split(":")[0]
    return cluster.spawn(
        "storage", "--config", cluster.directory / "node.toml", "--name", name,
        "--failure-domain", get_rack(name), "--address", f"{host}:{port}",
        "--target", cluster.directory / f"storage-{name}", "--capacity", "256M",
    )


def get_rack(server_name: str) -> str:
    return server_name.split("-")[0]


def assert_units_are_in_distinct_racks(cluster: Cluster) -> None:
    for layout in cluster.run_json("layout", "-r", "ridge:/"):
        racks = [get_rack(name) for mirror in layout["mirrors"] for name in mirror["servers"]]
        assert len(racks) == len(set(racks)), layout
        assert layout["size"] == 0 or (len(racks) >= 2 and layout["fault_tolerance"] == 1), layout


def test_destroying_a_rack_loses_nothing(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(storage_count=1)
    cluster.run_local("wipe", "storage-0")
    cluster.run("server", "fail", "storage-0")
    names = [f"rack{rack}-host{host}" for rack in range(4) for host in range(3)]
    processes = {name: start_rack_server(cluster, name, 19500 + index) for index, name in enumerate(names)}

    def list_running_servers() -> list[dict]:
        return [server for server in cluster.run_json("server", "list") if server["state"] == "up"]

    wait_until(lambda: len(list_running_servers()) == len(names), "all servers are up")
    assert all(server["failure_domain"] == get_rack(server["name"]) for server in list_running_servers())
    # Twelve servers could hold 4+2, but four racks cannot.
    refusal = cluster.run("policy", "set", "ridge:/", "--ec", "4+2", exit_code=None)
    assert refusal.returncode != 0 and b"failure domains" in refusal.stderr
    contents = write_files(tmp_path / "source", 60, 200_000)
    policies = {"mirrored": ("-N", 2), "parity": ("--ec", "2+1")}
    for directory, options in policies.items():
        cluster.run("mkdir", f"ridge:/{directory}")
        cluster.run("policy", "set", f"ridge:/{directory}", *options)
        cluster.run("cp", "-r", tmp_path / "source", f"ridge:/{directory}/tree")
    cluster.wait_for_resync()

    def destroy_fullest_rack() -> None:
        rack = max(list_running_servers(), key=lambda server: server["blob_count"])["failure_domain"]
        rack_names = [name for name in names if get_rack(name) == rack]
        for name in rack_names:
            processes[name].kill()
            processes[name].wait()
        for directory in policies:
            cluster.run("cp", "-r", f"ridge:/{directory}/tree", tmp_path / f"{rack}-{directory}")
            assert read_files(tmp_path / f"{rack}-{directory}") == contents
        cluster.run("server", "fail", *rack_names)

    assert_units_are_in_distinct_racks(cluster)
    destroy_fullest_rack()
    cluster.run("repair", "wait", "--timeout", "2m")
    assert cluster.get_status()["repaired_bytes"] > 0
    assert_units_are_in_distinct_racks(cluster)

    # Six servers in two racks cannot protect a stripe of three units.
    destroy_fullest_rack()
    cluster.run("repair", "wait", "--timeout", "2m", exit_code=3)
    status = cluster.get_status()
    assert status["lost_file_count"] == 0 and status["unprotected_file_count"] > 0


def throttle_process(pid: int, stop_event: threading.Event) -> None:
    while not stop_event.wait(0.02):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(1.6)
        os.kill(pid, signal.SIGCONT)


def test_slow_server_is_reported_and_avoided(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=4)
    cluster.run("policy", "set", "ridge:/", "-N", 3, "--sync", "immediate")
    stop_event = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        executor.submit(throttle_process, cluster.list_nodes()["storage-2"]["pid"], stop_event)
        try:
            wait_until(lambda: cluster.get_status()["slow_servers"] == ["storage-2"], "storage-2 is slow")
            for index in range(5):
                cluster.write_file(f"/{index}", b"contents")
        finally:
            stop_event.set()
    layouts = cluster.run_json("layout", "-r", "ridge:/")
    used_servers = {name for layout in layouts for mirror in layout["mirrors"] for name in mirror["servers"]}
    assert used_servers == {"storage-0", "storage-1", "storage-3"}

    # It still takes the blobs that have no other failure domain.
    cluster.run("mirror", "extend", "-N", 1, "ridge:/0")
    cluster.wait_for_resync()
    assert cluster.get_layout("/0")["fault_tolerance"] == 3
