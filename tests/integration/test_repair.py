import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from file_trees import MIB, corrupt_stored_bytes, make_bytes, read_files, write_files
from harness import Cluster, parse_json_lines, wait_until


def upload_protected_files(
    cluster: Cluster, directory: Path, file_count: int, max_size: int
) -> dict[str, bytes]:
    contents = write_files(directory / "source", file_count, max_size)
    cluster.run("cp", "-r", directory / "source", "ridge:/tree")
    cluster.wait_for_resync()
    return contents


def download_files(cluster: Cluster, directory: Path) -> dict[str, bytes]:
    shutil.rmtree(directory / "result", ignore_errors=True)
    cluster.run("cp", "-r", "ridge:/tree", directory / "result")
    return read_files(directory / "result")


def destroy_servers(cluster: Cluster, *names: str) -> None:
    cluster.run_local("wipe", *names)
    cluster.run("server", "fail", *names)


def test_losing_a_third_of_the_servers_in_pairs_loses_nothing(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(storage_count=18)
    contents = upload_protected_files(cluster, tmp_path, 100, 2 * MIB)
    for _ in range(3):
        servers = sorted(cluster.run_json("server", "list"), key=lambda server: server["stored_bytes"])
        start_time = time.monotonic()
        destroy_servers(cluster, *(server["name"] for server in servers[-2:]))
        cluster.run("repair", "wait", "--timeout", "2m")
        repair_time_s = time.monotonic() - start_time
        status = cluster.get_status()
        print(f"repair: {repair_time_s:.2f} s, {status['repaired_bytes']} bytes so far")
        assert [status[f"{state}_file_count"] for state in ("lost", "degraded", "unprotected")] == [0, 0, 0]
        assert {layout["fault_tolerance"] for layout in cluster.run_json("layout", "-r", "ridge:/tree")} == {
            2
        }
    assert len(status["failed_servers"]) == 6 and status["repaired_bytes"] > 0
    assert download_files(cluster, tmp_path) == contents
    cluster.run("fsck")


def test_unreachable_server_is_pending_until_failure_delay(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster("--failure-delay", "1h", storage_count=4)
    contents = upload_protected_files(cluster, tmp_path, 50, 20000)
    server = cluster.get_layout("/tree/file-0")["mirrors"][0]["servers"][0]
    cluster.run_local("kill", server)
    layout = cluster.get_layout("/tree/file-0")
    assert (layout["fault_tolerance"], layout["mirrors"][0]["degraded"]) == (0, True)
    assert server.encode() in cluster.run("repair", "wait", "--timeout", "1s", exit_code=1).stderr
    status = cluster.get_status()
    assert (status["down_servers"], status["repaired_bytes"]) == ([server], 0) and status[
        "degraded_file_count"
    ] > 0

    cluster.run_local("kill", "meta-0")
    cluster.run_local("up", "--failure-delay", "1s")
    cluster.run_local("kill", server)
    cluster.run("repair", "wait", "--timeout", "2m")
    assert cluster.get_layout("/tree/file-0")["fault_tolerance"] == 1
    assert download_files(cluster, tmp_path) == contents


def test_server_with_old_disk_is_reconciled(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(storage_count=2)
    cluster.run_local("kill", "storage-0")
    shutil.copytree(cluster.directory / "storage-0", tmp_path / "old-disk")
    cluster.run_local("start", "storage-0")
    contents = upload_protected_files(cluster, tmp_path, 50, 20000)
    cluster.run_local("wipe", "storage-0")
    shutil.copytree(tmp_path / "old-disk", cluster.directory / "storage-0", dirs_exist_ok=True)
    cluster.run_local("start", "storage-0")
    cluster.run("repair", "wait", "--timeout", "2m")
    cluster.run_local("wipe", "storage-1")
    assert download_files(cluster, tmp_path) == contents


def test_lost_file_is_listed_and_restored_on_request(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=4)
    old_contents = make_bytes(50000, "old")
    cluster.write_file("/file", old_contents)
    cluster.wait_for_resync()
    assert cluster.run_json("lost", "restore", "ridge:/file", exit_code=3)[0]["result"] == "refused"
    cluster.run("resync", "pause")
    cluster.write_file("/file", make_bytes(30000, "new"))
    layout = cluster.get_layout("/file")
    destroy_servers(cluster, *layout["mirrors"][0]["servers"])

    cluster.run("repair", "wait", "--timeout", "2m", exit_code=3)
    [lost_file] = cluster.run_json("lost", "list")
    assert (lost_file["path"], lost_file["state"], lost_file["ranges"]) == ("/file", "lost", [[0, 30000]])
    assert layout["mirrors"][0]["servers"][0] in lost_file["reason"]
    assert cluster.get_status()["lost_file_count"] == 1 and cluster.get_layout("/file")["lost"]
    assert cluster.run("cat", "ridge:/file", exit_code=3).stdout == b""
    cluster.run("resync", "resume")
    for paths in ([], ["ridge:/file"]):
        cluster.run("resync", "wait", "--timeout", "2m", *paths, exit_code=3)

    [preview] = cluster.run_json("lost", "restore", "--dry-run", "ridge:/file")
    assert preview["restored_generation"] == 1 and preview["age_s"] > 0
    assert preview["discarded_generation_count"] == layout["data_generation"] - 1
    assert cluster.get_layout("/file")["lost"]
    assert b" old (generation 1 of" in cluster.run("lost", "restore", "ridge:/file").stderr
    assert cluster.read_file("/file") == old_contents
    assert cluster.get_layout("/file")["data_generation"] > layout["data_generation"]
    cluster.wait_for_resync()
    assert cluster.run_json("lost", "list") == []


def test_dry_run_of_a_restore_checks_the_retained_contents(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=4)
    cluster.write_file("/file", b"old")
    cluster.wait_for_resync()
    server_names = {name for mirror in cluster.get_layout("/file")["mirrors"] for name in mirror["servers"]}
    cluster.run("resync", "pause")
    cluster.write_file("/file", b"new")
    destroy_servers(cluster, *server_names.union(cluster.get_layout("/file")["mirrors"][0]["servers"]))
    [preview] = cluster.run_json("lost", "restore", "--dry-run", "ridge:/file", exit_code=3)
    assert preview["result"] == "refused" and "retained generation" in preview["reason"]


def test_lost_files_can_be_overwritten_and_removed(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=4)
    cluster.run("resync", "pause")
    for name in ("a", "b"):
        cluster.write_file(f"/{name}", b"contents")
    destroy_servers(
        cluster,
        *{layout["mirrors"][0]["servers"][0] for layout in cluster.run_json("layout", "-r", "ridge:/")},
    )
    assert sorted(file["path"] for file in cluster.run_json("lost", "list")) == ["/a", "/b"]
    cluster.write_file("/a", b"new")
    cluster.run("rm", "ridge:/b")
    cluster.run("resync", "resume")
    cluster.wait_for_resync()
    assert (cluster.read_file("/a"), cluster.run_json("lost", "list")) == (b"new", [])


def test_corrupt_unit_is_never_returned_and_is_repaired_by_scrub(
    start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(storage_count=8)
    contents = {name: make_bytes(2 * MIB, name) for name in ("/read", "/unread")}
    for path, data in contents.items():
        cluster.write_file(path, data)
    cluster.wait_for_resync()
    cluster.run_local("down")  # Empties the caches.
    cluster.run_local("up")
    for data in contents.values():
        assert (
            sum(corrupt_stored_bytes(path, data[9000:9032]) for path in cluster.directory.glob("storage-*"))
            > 0
        )
    assert cluster.read_file("/read") == contents["/read"]

    cluster.run("scrub", "start")
    [scrub] = cluster.run_json("scrub", "wait", "--timeout", "2m")
    assert scrub["damaged_blob_count"] >= 1 and not cluster.run_json("scrub", "status")[0]["running"]
    cluster.run("mirror", "verify", "-r", "ridge:/")
    cluster.run("fsck")
    cluster.run_local("wipe", *cluster.get_layout("/unread")["mirrors"][0]["servers"][-2:])
    assert cluster.read_file("/unread") == contents["/unread"]


def test_fsck_reports_corrupt_only_copy(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=1)
    contents = make_bytes(MIB)
    cluster.write_file("/file", contents)
    assert cluster.run_json("fsck")[0]["file_count"] == 1
    assert corrupt_stored_bytes(cluster.directory / "storage-0", contents[9000:9032]) > 0
    assert cluster.run_json("fsck", exit_code=1)[0]["violations"]


def test_corrupt_file_stays_lost_after_a_restart(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=2)
    contents = make_bytes(MIB)
    cluster.write_file("/file", contents)
    cluster.wait_for_resync()

    def restart_and_corrupt(pattern: bytes) -> None:
        cluster.run_local("down")
        assert all(corrupt_stored_bytes(path, pattern) for path in cluster.directory.glob("storage-*"))
        cluster.run_local("up")

    cluster.run_local("down")
    cluster.run_local("up")  # Seals the segments, whose blobs a later start does not read.
    restart_and_corrupt(contents[9000:9032])
    cluster.run("scrub", "start")
    cluster.run("scrub", "wait", "--timeout", "2m", exit_code=3)
    cluster.run_local("down")
    cluster.run_local("up")
    cluster.run("repair", "wait", "--timeout", "2m", exit_code=3)
    assert [file["path"] for file in cluster.run_json("lost", "list")] == ["/file"]

    restart_and_corrupt(bytes([contents[9000] ^ 0xFF]) + contents[9001:9032])  # Restores the byte.
    cluster.run("repair", "wait", "--timeout", "2m")
    assert cluster.read_file("/file") == contents


def test_drained_server_can_be_removed(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(storage_count=8)
    contents = upload_protected_files(cluster, tmp_path, 50, MIB)
    server = cluster.get_layout("/tree/file-0")["mirrors"][0]["servers"][0]
    cluster.run("server", "drain", server)
    assert cluster.run_json("server", "list", server)[0]["draining"]
    cluster.run("repair", "wait", "--timeout", "2m")
    assert cluster.run("find", "ridge:/", "--server", server).stdout == b""
    cluster.run_local("wipe", server)
    assert {layout["fault_tolerance"] for layout in cluster.run_json("layout", "-r", "ridge:/tree")} == {2}
    assert download_files(cluster, tmp_path) == contents


def test_rebalance_fills_new_servers(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster("--capacity", "512M", storage_count=2)
    contents = upload_protected_files(cluster, tmp_path, 100, MIB)
    cluster.run_local("up", "--storage", 4)
    [plan] = cluster.run_json("rebalance", "--dry-run")
    assert (plan["overfull_target_count"], plan["moved_bytes"]) == (2, 0)
    assert cluster.run_json("rebalance")[0]["moved_bytes"] > 0
    assert all(server["blob_count"] > 0 for server in cluster.run_json("server", "list"))
    assert {layout["fault_tolerance"] for layout in cluster.run_json("layout", "-r", "ridge:/tree")} == {1}
    assert download_files(cluster, tmp_path) == contents


def test_new_servers_fill_by_themselves_while_a_server_is_down(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster("--capacity", "512M", storage_count=4)
    contents = upload_protected_files(cluster, tmp_path, 200, MIB)

    def get_blob_counts() -> dict[str, int]:
        return {server["name"]: server["blob_count"] for server in cluster.run_json("server", "list")}

    cluster.run("resync", "pause")
    cluster.run_local("up", "--storage", 6)
    cluster.run_local("kill", "storage-0")
    wait_until(lambda: cluster.get_status()["down_servers"] == ["storage-0"], "storage-0 is down")
    degraded_file_count = cluster.get_status()["degraded_file_count"]
    cluster.run("resync", "resume")
    wait_until(
        lambda: min(get_blob_counts()[name] for name in ("storage-4", "storage-5")) >= 20,
        "storage-4 and storage-5 each have 20 blobs",
        timeout_s=120,
        interval_s=0.5,
    )
    status = cluster.get_status()
    assert (status["down_servers"], status["degraded_file_count"]) == (["storage-0"], degraded_file_count)
    assert download_files(cluster, tmp_path) == contents
    cluster.run_local("start", "storage-0")
    cluster.run("repair", "wait", "--timeout", "2m")
    assert {layout["fault_tolerance"] for layout in cluster.run_json("layout", "-r", "ridge:/tree")} == {1}
    cluster.run("fsck")


def test_space_returns_after_churn_with_crashes(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(storage_count=4, meta_count=3)
    generator = random.Random(0)
    for round_index in range(3):
        contents = write_files(tmp_path / "source", 200, MIB, seed=round_index)
        crashing_client = cluster.spawn("cp", "-", "ridge:/abandoned", stdin=subprocess.PIPE)
        assert crashing_client.stdin is not None
        crashing_client.stdin.write(make_bytes(64 * MIB))
        crashing_client.send_signal(signal.SIGKILL)
        writer = cluster.spawn("cp", "-rT", tmp_path / "source", "ridge:/tree")
        nodes = [f"storage-{generator.randrange(4)}", f"meta-{generator.randrange(3)}"]
        cluster.run_local("kill", *nodes)
        cluster.run_local("start", *nodes)
        assert writer.wait(240) == 0
        cluster.run("rm", *(f"ridge:/tree/{name}" for name in list(contents)[100:]))
    expected_contents = dict(list(contents.items())[:100])
    required_bytes = 2 * sum(map(len, expected_contents.values()))
    wait_until(
        lambda: required_bytes <= cluster.run_json("df")[0]["stored_bytes"] <= 1.1 * required_bytes,
        f"the disks hold at most 10% more than {required_bytes} bytes",
        timeout_s=240,
        interval_s=0.5,
    )
    assert cluster.get_status()["logical_bytes"] * 2 == required_bytes
    assert download_files(cluster, tmp_path) == expected_contents
    cluster.run("fsck")


def test_removed_lost_file_is_cleared_while_it_is_open(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=4)
    mount_point = cluster.mount()
    cluster.run("resync", "pause")
    cluster.write_file("/file", b"contents")
    with (mount_point / "file").open("rb"):
        destroy_servers(cluster, *cluster.get_layout("/file")["mirrors"][0]["servers"])
        cluster.run("resync", "resume")
        cluster.run("resync", "wait", "--timeout", "2m", exit_code=3)
        cluster.run("rm", "ridge:/file")
        assert cluster.run_json("lost", "list") == []
        status = cluster.get_status()
        assert [status[f"{state}_file_count"] for state in ("lost", "degraded", "unprotected")] == [0, 0, 0]
        cluster.wait_for_resync()
        cluster.run("repair", "wait", "--timeout", "2m")
        cluster.run("fsck")


def test_failure_beside_a_restart_is_repaired(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster()
    contents = upload_protected_files(cluster, tmp_path, 100, MIB)
    restarted_names = [f"storage-{index}" for index in range(1, 12)]
    cluster.run_local("kill", *restarted_names)
    cluster.run_local("start", *restarted_names)
    destroy_servers(cluster, "storage-0")
    cluster.wait_for_resync()
    cluster.run("fsck")
    cluster.run_local("wipe", *restarted_names[:2])
    assert download_files(cluster, tmp_path) == contents


def test_json_of_scrub_wait_has_no_text(start_cluster):
    cluster = start_cluster(storage_count=2, has_trash=True)
    path = cluster.mount() / "file"
    # The open precedes the quota, so the mount buffers the write, and the save at the close fails.
    with pytest.raises(OSError, match="quota exceeded"), path.open("wb", buffering=0) as file:
        cluster.run("quota", "set", "ridge:/", "--bytes", "64K")
        file.write(bytes(100_000))
    wait_until(lambda: cluster.get_status()["failed_save_file_count"] == 1, "the file is flagged")
    cluster.run("scrub", "start")
    assert len(parse_json_lines(cluster.run("--json", "scrub", "wait", "--timeout", "4m").stdout)) == 1
