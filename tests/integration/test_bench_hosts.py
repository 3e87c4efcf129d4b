"""`ridge bench checkpoint` from several coordinators on an existing cluster."""

import json
import subprocess
from collections.abc import Callable

from harness import COMMAND_TIMEOUT_S, Cluster, JsonObject

HOST_COUNT = 3


def run_coordinators(cluster: Cluster, *options: str, exit_code: int = 0) -> list[JsonObject]:
    arguments = ["bench", "checkpoint", "--config", str(cluster.config_path), "--workload", "small"]
    arguments += ["--scale", "0.001", "--seed", "7", "--analyst-rate", "30", "--hosts", str(HOST_COUNT)]
    processes = [
        cluster.spawn(*arguments, *options, "--host-index", index, stdout=subprocess.PIPE)
        for index in range(HOST_COUNT)
    ]
    outputs = [process.communicate(timeout=COMMAND_TIMEOUT_S)[0] for process in processes]
    assert [process.returncode for process in processes] == [exit_code] * HOST_COUNT
    return [json.loads(output) for output in outputs]


def test_hosts_agree_and_remove_their_files(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=4)
    results = run_coordinators(cluster)
    assert {(result["file_count"], result["wrong_read_count"]) for result in results} == {(500, 0)}
    assert len({result["time_to_durable_s"] for result in results}) == 1
    assert cluster.run("ls", "ridge:/").stdout == b""
    assert cluster.run("quota", "list", "--json").stdout == b""

    # The seed can be used again.
    results = run_coordinators(cluster, "--keep-files", "--analyst-host")
    assert results[-1]["process_count"] == 1
    assert cluster.run("ls", "ridge:/").stdout.split() == [b"bench-7"]
    assert b"/bench-7" in cluster.run("quota", "list", "--json").stdout

    results = run_coordinators(cluster, "--verify-only")
    assert [result["wrong_read_count"] for result in results] == [0] * HOST_COUNT
    directory = "ridge:/bench-7/projects/climate/user/case/burst-1"
    cluster.run("cp", f"{directory}/client-1/file-1", f"{directory}/client-0/file-0")
    results = run_coordinators(cluster, "--verify-only", exit_code=1)
    assert [result["wrong_read_count"] for result in results] == [1] * HOST_COUNT
