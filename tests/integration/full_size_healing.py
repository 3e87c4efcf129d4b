"""Healing at full size. `make test` does not collect it; docs/repair.md has the command and the results."""

import random
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from file_trees import MIB, corrupt_stored_bytes, make_bytes, write_files
from harness import Cluster, wait_until
from test_repair import destroy_servers, upload_protected_files

TREE_FILE_COUNT = 20_000


def assert_contents(cluster: Cluster, directory: str, contents: dict[str, bytes]) -> None:
    paths = "".join(f"ridge:{directory}/{name}\n" for name in contents).encode()
    is_equal = cluster.run("cat", "--files-from", "-", stdin=paths).stdout == b"".join(contents.values())
    assert is_equal, f"{directory} has wrong bytes"


def list_fullest_servers(cluster: Cluster, count: int) -> list[dict]:
    return sorted(cluster.run_json("server", "list"), key=lambda server: server["stored_bytes"])[-count:]


def test_server_is_destroyed_with_500000_stale_files(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster("--capacity", "2G", storage_count=16, meta_count=3)
    cluster.run("policy", "set", "ridge:/", "-N", 2)
    contents = upload_protected_files(cluster, tmp_path, TREE_FILE_COUNT, 2000)
    cluster.run("resync", "pause")
    stale_directories = [f"/stale-{index}" for index in range(25)]
    for directory in stale_directories:
        cluster.run("cp", "-r", tmp_path / "source", f"ridge:{directory}")
    assert cluster.get_status()["stale_file_count"] == 500_000
    server_name = list_fullest_servers(cluster, 1)[0]["name"]
    server_paths = cluster.run("find", "ridge:/", "--server", server_name).stdout.decode().split()
    expected_lost_paths = {path.removeprefix("ridge:") for path in server_paths if "/stale-" in path}

    burst_directories = ["/burst-0", "/burst-1"]
    writers = [cluster.spawn("cp", "-r", tmp_path / "source", f"ridge:{path}") for path in burst_directories]
    wait_until(lambda: cluster.run_json("df")[0]["file_count"] > 521_000, "the next burst is running")
    destroy_servers(cluster, server_name)
    start_time = time.monotonic()
    cluster.run("resync", "resume")
    assert [writer.wait() for writer in writers] == [0, 0]
    for command in ("resync", "repair"):
        cluster.run(command, "wait", "--timeout", "4m", exit_code=3)
    drain_time_s = time.monotonic() - start_time

    lost_paths = {file["path"] for file in cluster.run_json("lost", "list")}
    assert {path for path in lost_paths if not path.startswith("/burst-")} == expected_lost_paths
    status = cluster.get_status()
    assert (status["lost_file_count"], status["queued_file_count"]) == (len(lost_paths), 0)
    assert_contents(cluster, "/tree", contents)
    for directory in stale_directories + burst_directories:
        intact = {name: data for name, data in contents.items() if f"{directory}/{name}" not in lost_paths}
        assert_contents(cluster, directory, intact)
    print(f"result: drained in {drain_time_s:.1f} s; {len(lost_paths)} of {status['file_count']} files lost")


def test_old_parity_and_corrupt_units_give_no_wrong_bytes(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(storage_count=12)
    contents = {f"file-{index}": make_bytes(MIB, index) for index in range(16)}
    cluster.run("mkdir", "ridge:/tree")
    for name, data in contents.items():
        cluster.write_file(f"/tree/{name}", data)
    cluster.wait_for_resync()
    cluster.run("resync", "pause")
    new_contents = {name: make_bytes(MIB, name) for name in list(contents)[:8]}
    for name, data in new_contents.items():
        cluster.write_file(f"/tree/{name}", data)
    cluster.run_local("down")  # Empties the caches.
    cluster.run_local("up")
    for data in (contents | new_contents).values():
        directories = cluster.directory.glob("storage-*")
        assert sum(corrupt_stored_bytes(path, data[9000:9032]) for path in directories) > 0

    assert_contents(cluster, "/tree", {name: contents[name] for name in contents.keys() - new_contents})
    for name, data in new_contents.items():
        assert data.startswith(cluster.run("cat", f"ridge:/tree/{name}", exit_code=3).stdout)
    cluster.run("resync", "resume")
    cluster.run("scrub", "start")
    cluster.run("scrub", "wait", "--timeout", "2m", exit_code=3)
    lost_paths = {file["path"] for file in cluster.run_json("lost", "list")}
    assert lost_paths == {f"/tree/{name}" for name in new_contents}
    cluster.run("lost", "restore", *(f"ridge:{path}" for path in lost_paths))
    cluster.wait_for_resync()
    assert_contents(cluster, "/tree", contents)
    cluster.run("fsck")


def test_a_third_of_the_servers_is_destroyed_in_pairs(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster("--capacity", "1G", storage_count=24, meta_count=3)
    contents = upload_protected_files(cluster, tmp_path, TREE_FILE_COUNT, 128_000)
    repaired_bytes = 0
    for _ in range(4):
        servers = list_fullest_servers(cluster, 2)
        start_time = time.monotonic()
        destroy_servers(cluster, *(server["name"] for server in servers))
        cluster.run("repair", "wait", "--timeout", "2m")
        repair_time_s = time.monotonic() - start_time
        status = cluster.get_status()
        assert [status[f"{state}_file_count"] for state in ("lost", "degraded", "unprotected")] == [0, 0, 0]
        moved_bytes, repaired_bytes = status["repaired_bytes"] - repaired_bytes, status["repaired_bytes"]
        stored_bytes = sum(server["stored_bytes"] for server in servers)
        print(f"result: {repair_time_s:.1f} s, {moved_bytes} bytes moved; the pair stored {stored_bytes}")
    assert {layout["fault_tolerance"] for layout in cluster.run_json("layout", "-r", "ridge:/tree")} == {2}
    assert_contents(cluster, "/tree", contents)
    cluster.run("fsck")


def test_space_returns_after_churn(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster("--capacity", "2G", storage_count=12, meta_count=3)
    generator = random.Random()
    for round_index in range(8):
        contents = write_files(tmp_path / "source", 500, MIB, seed=round_index)
        crashing_client = cluster.spawn("cp", "-", "ridge:/abandoned", stdin=subprocess.PIPE)
        crashing_client.stdin.write(make_bytes(64 * MIB))
        crashing_client.kill()
        writer = cluster.spawn("cp", "-rT", tmp_path / "source", "ridge:/tree")
        nodes = [f"storage-{generator.randrange(12)}", f"meta-{generator.randrange(3)}"]
        cluster.run_local("kill", *nodes)
        cluster.run_local("start", *nodes)
        assert writer.wait() == 0
        cluster.run("rm", *(f"ridge:/tree/{name}" for name in list(contents)[300:]))
    start_time = time.monotonic()

    def get_overhead_ratio() -> float:
        # The blobs that layouts reference, without retained generations once resync has finished.
        [space] = cluster.run_json("df")
        assert space["referenced_bytes"] < 1.27 * space["logical_bytes"]
        return space["stored_bytes"] / space["referenced_bytes"] - 1

    cluster.wait_for_resync()
    wait_until(lambda: get_overhead_ratio() <= 0.1, "space has returned", timeout_s=240, interval_s=0.5)
    print(f"result: {get_overhead_ratio():.1%} over the layouts after {time.monotonic() - start_time:.0f} s")
    assert_contents(cluster, "/tree", dict(list(contents.items())[:300]))
    cluster.run("fsck")
