"""Writers with user keys store their own redundancy, on real processes."""

from file_trees import MIB, write_files
from harness import COMMAND_TIMEOUT_S, wait_until
from test_monitoring import get_http_address, scrape_metrics
from test_security import create_user, make_public_directory

FILE_COUNT = 100
WRITTEN_BYTES_METRIC = "ridge_user_written_bytes_total"


def start_bursts(cluster, source_directory):
    """Starts a copy by each of two users to /public/UID, and returns the processes."""
    make_public_directory(cluster, "/public")
    cluster.run("policy", "set", "ridge:/public", "--ec", "4+1")
    users = {user_id: create_user(cluster, user_id) for user_id in (1001, 1002)}
    return [user.spawn("cp", "-r", source_directory, f"ridge:/public/{user_id}")
            for user_id, user in users.items()]


def test_user_keys_store_parity(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=7)
    files = write_files(tmp_path / "tree", FILE_COUNT, max_size=MIB)
    assert [process.wait(COMMAND_TIMEOUT_S) for process in start_bursts(cluster, tmp_path / "tree")] == [0, 0]
    address = get_http_address(cluster, "meta-0")
    data_bytes = 2 * sum(map(len, files.values()))
    wait_until(
        lambda: scrape_metrics(address, "/metrics/cluster").get(WRITTEN_BYTES_METRIC, 0) > 1.1 * data_bytes,
        "the users have reported the bytes of their data and parity", timeout_s=30)
    cluster.wait_for_resync()
    cluster.run("mirror", "verify", "-r", "ridge:/public")


def test_server_loss_during_user_bursts_hides_no_damage(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=7)
    files = write_files(tmp_path / "tree", FILE_COUNT, max_size=MIB)
    processes = start_bursts(cluster, tmp_path / "tree")
    wait_until(lambda: cluster.get_status()["file_count"] > 0, "the bursts have begun")
    cluster.run_local("wipe", "storage-1")
    cluster.run("server", "fail", "storage-1")
    assert [process.wait(COMMAND_TIMEOUT_S) for process in processes] == [0, 0]
    assert cluster.run("repair", "wait", "--timeout", "4m", exit_code=None).returncode in (0, 3)
    lost_paths = {row["path"] for row in cluster.run_json("lost", "list", exit_code=None)}
    expected = {f"/public/{user_id}/{name}": data for user_id in (1001, 1002) for name, data in files.items()}
    paths = [path for path in expected if path not in lost_paths]
    assert paths
    result = cluster.run("cat", *(f"ridge:{path}" for path in paths))
    assert result.stdout == b"".join(expected[path] for path in paths)
