"""Writers with user keys store their own redundancy, on real processes."""

from file_trees import MIB, make_bytes, write_files
from harness import COMMAND_TIMEOUT_S, repeat_in_background, wait_until
from test_monitoring import get_http_address, scrape_metrics
from test_power_cut import follow_runbook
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


def test_runbook_repairs_four_destroyed_servers_while_a_user_writes(start_cluster):
    cluster = start_cluster("--group-size", 6, storage_count=12)
    make_public_directory(cluster, "/public")
    cluster.run("policy", "set", "ridge:/public", "--ec", "2+2", "--sync", "immediate")
    user = create_user(cluster, 1001)
    names_by_group = {}
    for row in cluster.run_json("server", "list"):
        names_by_group.setdefault(row["placement_group"], []).append(row["name"])
    destroyed_names = [name for names in names_by_group.values() for name in names[:2]]
    assert len(destroyed_names) == 4
    files = {}

    def write_file():
        path = f"/public/{len(files)}"
        contents = make_bytes(100_000, path)
        user.write_file(path, contents)
        files[path] = contents

    with repeat_in_background(write_file):
        wait_until(lambda: len(files) >= 20, "the user has saved files")
        cluster.run_local("wipe", *destroyed_names)
        file_count = len(files)
        follow_runbook(cluster, "A server is destroyed", 0, destroyed_names)
        wait_until(lambda: len(files) >= file_count + 5, "the user has saved more files")
    assert cluster.run_json("lost", "list") == []
    assert {layout["fault_tolerance"] for layout in cluster.run_json("layout", "-r", "ridge:/public")} == {2}
    assert user.run("cat", *(f"ridge:{path}" for path in files)).stdout == b"".join(files.values())
