"""Recovers the clusters that write_crash_archive.py killed in the middle of their work."""

import json
import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from file_trees import CHUNK_SIZE
from harness import Cluster, wait_until
from metadata_log import LogReader
from stored_files import describe_tree
from test_stored_format import extract_cluster


def select_scenarios(
    *names: str, releases: tuple[str, ...] = ("0.4.0", "0.5.0", "0.6.0")
) -> pytest.MarkDecorator:
    scenarios = [(release, name) for release in releases for name in names]
    return pytest.mark.parametrize("cluster", scenarios, indirect=True, ids="-".join)


@pytest.fixture
def cluster(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Cluster]:
    release, name = request.param
    with extract_cluster(f"{release}-crashes", tmp_path / "cluster", name) as opened_cluster:
        yield opened_cluster


def recover_cluster(cluster: Cluster) -> Path:
    """Returns a mount point."""
    cluster.run_local("up")
    cluster.run("resync", "resume")
    mount_point = cluster.mount("--cache", 0)
    manifest = json.loads((cluster.directory / "manifest.json").read_text())
    assert describe_tree(mount_point / "stable") == manifest
    return mount_point


def list_servers(cluster: Cluster, path: str) -> set[str]:
    return {name for mirror in cluster.get_layout(path)["mirrors"] for name in mirror["servers"]}


def check_cluster(cluster: Cluster) -> None:
    cluster.run("repair", "wait", "--timeout", "2m")
    cluster.wait_for_resync()
    cluster.run("mirror", "verify", "-r", "ridge:/")
    cluster.run("fsck")


def test_archive_of_format_4_has_the_kinds_of_key(tmp_path: Path) -> None:
    archive = Path(__file__).with_name("0.4.0-crashes.tar.xz")
    subprocess.run(["tar", "--extract", "--file", archive, "-C", tmp_path], check=True)
    prefixes = set()
    for directory in tmp_path.iterdir():
        reader = LogReader(directory)
        reader.read_all_batches()
        prefixes |= reader.list_key_prefixes()
    assert "".join(sorted(prefixes)) == "BCDFGHIKMNOPQRSTUVWXYabcdefghijklmnopqrsuvwxyz\xff"


@select_scenarios("backlog")
def test_backlog_is_completed(cluster: Cluster) -> None:
    recover_cluster(cluster)
    check_cluster(cluster)


@select_scenarios("reservation", "purged_sessions")
def test_files_are_intact(cluster: Cluster) -> None:
    recover_cluster(cluster)
    check_cluster(cluster)


@pytest.mark.slow
@select_scenarios("sessions")
def test_files_of_dead_clients_become_usable(cluster: Cluster) -> None:
    mount_point = recover_cluster(cluster)
    subprocess.run(["flock", mount_point / "stable/file", "true"], check=True)
    with (mount_point / "stable/shared").open("a") as file:
        file.write("new")
    assert cluster.read_file("/stable/shared") == b"sharedmoremorenew"
    assert (cluster.read_file("/expired"), cluster.read_file("/truncated")) == (b"expired", b"")
    check_cluster(cluster)


@select_scenarios("colocation")
def test_colocated_blobs_are_separated(cluster: Cluster) -> None:
    recover_cluster(cluster)
    cluster.run("server", "enable", "storage-3")
    wait_until(lambda: cluster.get_layout("/stable/colocated")["fault_tolerance"] == 3, "the blob has moved")
    check_cluster(cluster)


@select_scenarios("rename")
def test_each_renamed_file_has_one_name(cluster: Cluster) -> None:
    paths = recover_cluster(cluster).glob("renamed-*/*")
    assert sorted((path.name, path.read_text()) for path in paths) == [(name, name) for name in "abcd"]
    check_cluster(cluster)


@select_scenarios("split")
def test_split_is_completed(cluster: Cluster) -> None:
    mount_point = recover_cluster(cluster)
    for name in ("split", "split.mirror~2"):
        with (mount_point / name).open("rb") as file:
            assert {os.pread(file.fileno(), 5, index * CHUNK_SIZE) for index in range(1000)} == {b"chunk"}
    cluster.run("fsck")


@select_scenarios("deletion")
def test_deletions_are_completed(cluster: Cluster) -> None:
    assert os.listdir(recover_cluster(cluster)) == ["stable"]
    wait_until(lambda: (status := cluster.get_status())["pending_deletion_count"] == 0
               and status["referenced_bytes"] == 10000, "the blobs are deleted")
    check_cluster(cluster)


@select_scenarios("override")
def test_override_is_completed(cluster: Cluster) -> None:
    for name in ("logs", "run"):
        (cluster.directory / name).mkdir()
    cluster.run_local("start", "meta-0")
    wait_until(lambda: cluster.run("metadata", "replicas", exit_code=None).returncode == 0, "meta-0 answers")
    cluster.run("--config", cluster.directory / "node.toml", "metadata", "override", "meta-0", "--sole-voter",
                "--accept-data-loss")
    recover_cluster(cluster)
    check_cluster(cluster)


@select_scenarios("displacement", releases=("0.5.0", "0.6.0"))
def test_displaced_blob_returns_to_its_pool(cluster: Cluster) -> None:
    recover_cluster(cluster)
    wait_until(lambda: "storage-3" not in list_servers(cluster, "/stable/displaced"), "the blob has returned")
    assert cluster.get_status()["displaced_chunk_count"] == 0
    check_cluster(cluster)


@select_scenarios("tree_job", releases=("0.5.0", "0.6.0"))
def test_tree_job_stays_stopped_and_can_be_repeated(cluster: Cluster) -> None:
    mount_point = recover_cluster(cluster)
    (mount_point / "tree/later").touch()
    expected_paths = sorted(mount_point.glob("tree/**/*"))
    check_cluster(cluster)
    assert sorted(mount_point.glob("tree/**/*")) == expected_paths
    cluster.run("rm", "-r", "ridge:/tree")
    assert os.listdir(mount_point) == ["stable"]
    check_cluster(cluster)


@select_scenarios("quota_count", releases=("0.5.0", "0.6.0"))
def test_moved_tree_is_counted(cluster: Cluster) -> None:
    mount_point = recover_cluster(cluster)
    assert len(list(mount_point.glob("limited/**/*"))) == 17
    wait_until(lambda: cluster.run_json("quota", "list")[0]["file_count"] == 17, "the tree is counted")
    check_cluster(cluster)


@select_scenarios("lifecycle", releases=("0.5.0", "0.6.0"))
def test_lifecycle_walk_is_completed(cluster: Cluster) -> None:
    recover_cluster(cluster)
    for path in (f"/tree/{index}/file" for index in range(8)):
        wait_until(lambda: len(cluster.get_layout(path)["mirrors"]) == 3, f"{path} is converted")
    check_cluster(cluster)


@select_scenarios("restore", releases=("0.5.0", "0.6.0"))
def test_restored_node_starts_an_incarnation(cluster: Cluster) -> None:
    recover_cluster(cluster)
    reader = LogReader(cluster.directory)
    reader.read_all_batches()
    assert "\xffincarnation" in reader.list_key_kinds()
    check_cluster(cluster)


@select_scenarios("damaged_blob", releases=("0.5.0", "0.6.0"))
def test_damaged_blob_is_repaired(cluster: Cluster) -> None:
    recover_cluster(cluster)
    check_cluster(cluster)
    for mirror_id in (1, 2):
        result = cluster.run("mirror", "read", "--mirror-id", mirror_id, "ridge:/stable/corrupt")
        assert result.stdout == b"corrupt blob"


@select_scenarios("damaged_log", "damaged_store", releases=("0.5.0", "0.6.0"))
def test_all_metadata_nodes_recover(cluster: Cluster) -> None:
    recover_cluster(cluster)
    cluster.run("metadata", "wait")
    markers = [cluster.directory / "meta-0/thread-0" / name for name in ("damaged", "rebuilding")]
    wait_until(lambda: not any(map(Path.exists, markers)), "the damaged data is discarded")
    check_cluster(cluster)


@select_scenarios("failed_save", releases=("0.5.0", "0.6.0"))
def test_flagged_file_stays_listed_until_it_is_dismissed(cluster: Cluster) -> None:
    recover_cluster(cluster)
    [row] = cluster.run_json("lost", "list")
    assert (row["path"], row["state"]) == ("/limited/log", "failed-save")
    assert cluster.read_file("/limited/log") == b"saved"
    cluster.run("lost", "dismiss", "ridge:/limited/log")
    assert cluster.run_json("lost", "list") == []
    check_cluster(cluster)


@select_scenarios("failed_save", releases=("0.4.0",))
def test_marked_file_stays_listed_until_it_is_replaced(cluster: Cluster) -> None:
    mount_point = recover_cluster(cluster)
    assert [row["path"] for row in cluster.run_json("lost", "list", exit_code=None)] == ["/limited/log"]
    with (mount_point / "limited/log").open("rb", buffering=0) as file:
        assert file.read(5) == b"saved"
        with pytest.raises(OSError, match=re.escape("Input/output error")):
            file.read(1)
    cluster.write_file("/limited/log", b"new")
    check_cluster(cluster)


@select_scenarios("failed_save", releases=("0.4.0",))
def test_marked_file_blocks_no_maintenance(cluster: Cluster) -> None:
    mount_point = recover_cluster(cluster)
    server = cluster.get_layout("/limited/log")["mirrors"][0]["servers"][0]
    cluster.run("wait-to-stop", server, "--timeout", "2m")
    cluster.run_local("up", "--storage", len(cluster.run_json("server", "list")) + 1)
    cluster.run("server", "remove", server, "--timeout", "2m")
    assert all(server not in mirror["servers"] for mirror in cluster.get_layout("/limited/log")["mirrors"])
    cluster.run_local("kill", server)
    with (mount_point / "limited/log").open("rb", buffering=0) as file:
        assert file.read(5) == b"saved"
    assert [row["path"] for row in cluster.run_json("lost", "list", exit_code=None)] == ["/limited/log"]


@select_scenarios("failed_save", releases=("0.4.0",))
def test_marked_file_without_redundancy_blocks_only_the_stop_of_its_servers(cluster: Cluster) -> None:
    mount_point = recover_cluster(cluster)
    # The chunk retains its earlier copy, which the layout no longer lists after the write.
    file_servers = list_servers(cluster, "/limited/log")
    # Resync does not copy the new bytes of a marked chunk.
    cluster.run("resync", "pause")
    with (mount_point / "limited/log").open("r+b", buffering=0) as file:
        file.write(b"SAVED")
    cluster.run("resync", "resume")
    cluster.run_local("up", "--storage", len(cluster.run_json("server", "list")) + 1)
    exit_codes = {name: cluster.run("wait-to-stop", name, "--timeout", "2m", exit_code=None).returncode
                  for name in (row["name"] for row in cluster.run_json("server", "list"))}
    file_servers |= list_servers(cluster, "/limited/log")
    assert len(file_servers) < len(exit_codes)
    assert exit_codes == {name: 3 if name in file_servers else 0 for name in exit_codes}


@select_scenarios("failed_save", releases=("0.4.0",))
def test_marked_file_blocks_maintenance_if_its_saved_bytes_are_lost(cluster: Cluster) -> None:
    recover_cluster(cluster)
    servers = list_servers(cluster, "/limited/log")
    cluster.run_local("wipe", *servers)
    cluster.run_local("up")
    cluster.run("repair", "wait", "--timeout", "2m", exit_code=3)
    [report] = cluster.run_json("wait-to-stop", min(servers), "--timeout", "2m", exit_code=3)
    assert report["lost_file_count"] == cluster.get_status()["lost_file_count"]
