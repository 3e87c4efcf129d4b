"""Files keep their redundancy through unfinished conversions, maintenance, full pools and resync backlogs."""

import contextlib
import os

import pytest
from file_trees import MIB, make_bytes, write_files
from harness import manage_cluster, wait_until
from test_maintenance import has_redundancy, list_layouts, list_names, write_tree
from test_security import create_user, make_public_directory

CONTENTS = make_bytes(300_000, "protection")


@pytest.fixture
def start_pools(tmp_path_factory):
    """Starts a cluster with the pools flash and disk. The servers of flash have the lowest numbers."""
    with contextlib.ExitStack() as stack:

        def start(flash_count, disk_count, *options):
            cluster = stack.enter_context(manage_cluster(tmp_path_factory.mktemp("cluster")))
            cluster.run_local("up", "--pool", f"flash:{flash_count}", "--pool", f"disk:{disk_count}",
                              "--meta", 1, "--meta-threads", 1, "--shards", 1, *options)
            return cluster

        yield start


def list_mirror_ids(cluster, path):
    return [mirror["id"] for mirror in cluster.get_layout(path)["mirrors"]]


def fill_directory(cluster, path, local_directory, file_size):
    """Copies files to `path` until the cluster has no space."""
    local_directory.mkdir()
    for index in range(16):
        (local_directory / str(index)).write_bytes(make_bytes(file_size, index))
    for index in range(1000):
        result = cluster.run("cp", "-r", local_directory, f"ridge:{path}/{index}", exit_code=None)
        if result.returncode != 0:
            assert b"space" in result.stderr + result.stdout
            return
    raise AssertionError(f"{path} did not fill the cluster")


def stop_for_maintenance(cluster, server_name):
    cluster.run("maintenance", "start", server_name, "--duration", "4h")
    cluster.run_local("kill", server_name)
    wait_until(lambda: cluster.run_json("server", "list", server_name)[0]["state"] != "up",
               f"{server_name} is down")


@pytest.mark.parametrize("is_kept_by_conversion", [True, False])
@pytest.mark.parametrize("is_moved_by_rule", [True, False])
def test_mirrors_kept_after_a_killed_conversion_both_move(start_pools, is_kept_by_conversion,
                                                          is_moved_by_rule):
    cluster = start_pools(2, 2)
    cluster.run("mkdir", "ridge:/run")
    cluster.run("policy", "set", "ridge:/run", "-N", 2, "--pool", "flash")
    cluster.write_file("/run/a", CONTENTS)
    cluster.wait_for_resync()
    cluster.run_local("pause", "storage-0", "storage-1")
    conversion = cluster.spawn("mirror", "convert", "--pool", "disk", "ridge:/run/a")
    wait_until(lambda: list_mirror_ids(cluster, "/run/a") == [1, 2, 3, 4], "the new mirrors exist")
    conversion.kill()
    conversion.wait()
    cluster.run_local("resume", "storage-0", "storage-1")
    cluster.run("repair", "wait", "--timeout", "2m")
    cluster.wait_for_resync()
    if is_kept_by_conversion:
        cluster.run("mirror", "convert", "-N", 2, "--pool", "flash,disk", "ridge:/run/a")
    else:
        for mirror_id in (2, 4):
            cluster.run("mirror", "delete", "--mirror-id", mirror_id, "ridge:/run/a")

    if is_moved_by_rule:
        cluster.run("lifecycle", "set", "ridge:/run", "--convert-after", "1s", "--pool", "disk")
        wait_until(lambda: 1 not in list_mirror_ids(cluster, "/run/a"), "the rule has converted the file")
    else:
        cluster.run("mirror", "convert", "--pool", "disk", "ridge:/run/a")
    layout = cluster.get_layout("/run/a")
    assert ([mirror["pool"] for mirror in layout["mirrors"]], layout["fault_tolerance"]) == (["disk"] * 2, 1)


@pytest.mark.slow
@pytest.mark.parametrize("policy", [("-N", 2), ("--ec", "2+2")], ids=["exposed", "redundant"])
def test_degraded_files_are_repaired_before_a_backlog_of_stale_ones(start_pools, tmp_path, policy):
    backlog_count = 30_000
    cluster = start_pools(5, 2)
    write_tree(cluster, tmp_path / "old", *policy, "--pool", "flash")
    server_name = cluster.get_layout("/old/file-0")["mirrors"][0]["servers"][0]
    cluster.run("resync", "pause")
    cluster.run("policy", "set", "ridge:/", "-N", 2, "--pool", "disk")
    write_files(tmp_path / "burst", backlog_count, max_size=100)
    cluster.run("cp", "-r", tmp_path / "burst", "ridge:/burst")
    assert cluster.get_status()["stale_file_count"] == backlog_count

    # Repair also runs during a pause, so the server fails only afterwards. The stopped workers keep the
    # backlog until then.
    cluster.run_local("pause", "storage-5", "storage-6")
    cluster.run("resync", "resume")
    cluster.run("server", "fail", server_name)
    cluster.run_local("resume", "storage-5", "storage-6")
    while (status := cluster.get_status())["stale_file_count"] > 0:
        assert status["degraded_file_count"] == 0 or status["stale_file_count"] > backlog_count // 2
    cluster.run("repair", "wait", "--timeout", "2m")
    assert cluster.get_status()["degraded_file_count"] == 0


@pytest.mark.slow
def test_maintenance_rebuilds_files_of_a_full_pool(start_pools, tmp_path):
    cluster = start_pools(4, 4, "--capacity", "32M")
    cluster.run("policy", "set", "ridge:/", "-N", 2, "--pool", "flash")
    fill_directory(cluster, "", tmp_path / "files", MIB // 2)
    cluster.wait_for_resync()
    stop_for_maintenance(cluster, "storage-0")
    wait_until(lambda: has_redundancy(cluster, "/"), "all files have redundancy", timeout_s=120, interval_s=1)


def test_drain_moves_the_parity_of_a_lost_stripe(start_cluster):
    cluster = start_cluster(storage_count=7, has_trash=True)
    cluster.run("policy", "set", "ridge:/", "--ec", "3+1")
    cluster.write_file("/a", make_bytes(900_000, "stripe"))
    cluster.wait_for_resync()
    data_names, [parity_name] = (mirror["servers"] for mirror in cluster.get_layout("/a")["mirrors"])
    cluster.run_local("wipe", *data_names[:2])
    cluster.run("server", "fail", *data_names[:2])
    cluster.run("rm", "ridge:/a")
    cluster.run("server", "remove", parity_name, "--timeout", "1m")
    cluster.wait_for_resync()


def test_maintenance_rewrites_a_striped_mirror(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=5, has_trash=True)
    write_tree(cluster, tmp_path / "tree", "--ec", "4+1")
    cluster.run("mirror", "convert", "-r", "-N", 2, "ridge:/tree")
    stop_for_maintenance(cluster, "storage-0")
    wait_until(lambda: has_redundancy(cluster, "/tree"), "all files have redundancy", interval_s=0.5)


def test_maintenance_rebuilds_the_contents_before_o_trunc(start_cluster):
    cluster = start_cluster(storage_count=3, has_trash=True)
    cluster.run("policy", "set", "ridge:/", "-N", 2)
    cluster.write_file("/a", CONTENTS)
    cluster.wait_for_resync()
    holder_names = [mirror["servers"][0] for mirror in cluster.get_layout("/a")["mirrors"]]
    [spare_name] = {f"storage-{index}" for index in range(3)} - set(holder_names)
    with open(cluster.mount() / "a", "wb"):
        stop_for_maintenance(cluster, holder_names[0])
        wait_until(lambda: cluster.run_json("server", "list", spare_name)[0]["blob_count"] == 1,
                   f"{spare_name} has a copy", interval_s=0.5)


@pytest.mark.slow
def test_accepted_writes_fit_in_a_second_pool_on_the_same_hosts(start_pools, tmp_path):
    cluster = start_pools(3, 3, "--domains", 3, "--capacity", "32M")
    cluster.run_local("kill", *list_names(cluster, "server", "list", "--domain", "rack-0"))
    cluster.run_local("up", "--capacity", "512M")
    cluster.run("policy", "set", "ridge:/", "-N", 2, "--pool", "flash,disk")
    cluster.run("resync", "pause")
    fill_directory(cluster, "", tmp_path / "files", MIB // 16)
    cluster.run("resync", "resume")
    cluster.wait_for_resync()
    assert all(layout["protected"] for layout in list_layouts(cluster, "/").values())


def test_loss_probability_covers_stripes_beyond_a_placement_group(start_cluster):
    cluster = start_cluster("--group-size", 7, "--capacity", "64M", storage_count=26)
    cluster.run("policy", "set", "ridge:/", "--ec", "22+3")
    assert cluster.get_status()["six_server_loss_probability"] == 1


def test_conversion_over_a_quota_deletes_the_mirror_that_it_added(start_pools):
    cluster = start_pools(3, 3)
    cluster.run("mkdir", "ridge:/run")
    cluster.run("policy", "set", "ridge:/run", "-N", 1, "--pool", "flash")
    cluster.write_file("/run/a", bytes(4 * MIB))
    cluster.run("quota", "set", "ridge:/run", "--stored-bytes", "9M")
    result = cluster.run("mirror", "convert", "-N", 2, "--ec", "2+1", "--pool", "flash,disk", "ridge:/run/a",
                         exit_code=3)
    assert b"quota" in result.stdout + result.stderr
    assert list_mirror_ids(cluster, "/run/a") == [1]


def test_conversion_deletes_a_surplus_mirror_before_parity(start_cluster):
    cluster = start_cluster(storage_count=4, has_trash=True)
    cluster.run("mirror", "create", "-N", 3, "--ec", "3+1", "ridge:/a")
    cluster.write_file("/a", CONTENTS)
    cluster.run("mirror", "convert", "-N", 2, "ridge:/a")
    assert list_mirror_ids(cluster, "/a") == [1, 2]


def test_refused_conversion_deletes_a_mirror_together_with_its_parity(start_pools):
    cluster = start_pools(4, 4, "--domains", 4)
    cluster.run("mirror", "create", "-N", 3, "ridge:/a")
    cluster.run("mirror", "extend", "--mirror-id", 2, "--ec", "2+1", "ridge:/a")
    cluster.write_file("/a", CONTENTS)
    cluster.run("mirror", "convert", "--pool", "flash,disk,disk", "ridge:/a", exit_code=3)
    assert list_mirror_ids(cluster, "/a") == [1, 2, 3, 4]


@pytest.mark.parametrize("has_quota", [False, True])
def test_du_counts_a_file_on_a_stopped_server_as_unprotected(start_cluster, has_quota):
    cluster = start_cluster("--failure-delay", "10m", storage_count=3, has_trash=True)
    for name, mirror_count in (("a", 2), ("other", 2), ("a/three", 3), ("a/one", 1)):
        cluster.run("mkdir", f"ridge:/{name}")
        cluster.run("policy", "set", f"ridge:/{name}", "-N", mirror_count)
        for index in range(8):
            cluster.write_file(f"/{name}/{index}", CONTENTS)
    if has_quota:
        cluster.run("quota", "set", "ridge:/a", "--bytes", "1G")
    cluster.wait_for_resync()
    paths = [f"/a/{index}" for index in range(8)]
    servers = [{name for mirror in cluster.get_layout(path)["mirrors"] for name in mirror["servers"]}
               for path in paths]
    stopped_server = min(servers[0])
    expected_counts = {path: int(stopped_server in names) for path, names in zip(paths, servers, strict=True)}
    expected_counts |= {"/a": 8 + sum(expected_counts.values()), "/a/three": 0, "/a/one": 8}
    cluster.run_local("kill", stopped_server)
    rows = cluster.run_json("du", *(f"ridge:{path}" for path in expected_counts))
    assert {row["path"]: row["unprotected_file_count"] for row in rows} == expected_counts
    cluster.run_local("start", stopped_server)
    wait_until(lambda: cluster.run_json("du", "ridge:/a")[0]["unprotected_file_count"] == 8,
               "only the files with one mirror are unprotected")


@pytest.mark.parametrize("has_quota", [False, True])
def test_du_omits_an_unreadable_subdirectory_in_an_outage(start_cluster, has_quota):
    cluster = start_cluster("--failure-delay", "10m", storage_count=2)
    cluster.run("policy", "set", "ridge:/", "-N", 2)
    make_public_directory(cluster, "/tree")
    root = cluster.mount() / "tree"
    (root / "empty").touch()
    for name, mode in (("private", 0o711), ("private/public", 0o755)):
        (root / name).mkdir()
        (root / name).chmod(mode)
        (root / name / "file").write_bytes(b"contents")
    (root / "private/linked").write_bytes(b"contents")
    if has_quota:
        cluster.run("quota", "set", "ridge:/tree", "--bytes", "1G")
    else:
        os.link(root / "private/linked", root / "linked")
    cluster.wait_for_resync()
    with contextlib.closing(create_user(cluster, os.getuid() + 1001)) as user:
        cluster.run_local("kill", "storage-0")
        rows = user.run_json("du", "ridge:/tree", "ridge:/tree/private/public",
                             exit_code=0 if has_quota else 3)
    counts = {row["path"]: (row["file_count"], row["unprotected_file_count"])
              for row in rows if "file_count" in row}
    assert counts == {"/tree": (4, 3) if has_quota else (2, 1), "/tree/private/public": (1, 1)}


@pytest.mark.slow
def test_overwrites_of_one_file_fit_in_an_empty_cluster(start_cluster):
    cluster = start_cluster("--capacity", "64M", storage_count=6)
    contents = make_bytes(32 * MIB)
    with open(cluster.mount() / "a", "wb", buffering=0) as file:
        for _ in range(100):
            os.pwrite(file.fileno(), contents, 0)
    assert cluster.read_file("/a") == contents


@pytest.mark.slow
def test_deletions_free_space_after_the_capacity_is_lowered(start_cluster, tmp_path):
    cluster = start_cluster("--capacity", "256M", storage_count=1)
    cluster.run("policy", "set", "ridge:/", "-N", 1)
    names = list(write_files(tmp_path / "tree", 1000, max_size=100_000))
    cluster.run("cp", "-r", tmp_path / "tree", "ridge:/tree")
    cluster.run_local("kill", "storage-0")
    cluster.run_local("up", "--capacity", "32M")
    cluster.run("rm", *(f"ridge:/tree/{name}" for index, name in enumerate(names) if index % 10 != 0))
    wait_until(lambda: cluster.get_status()["pending_deletion_count"] == 0, "the blobs are deleted")
    cluster.write_file("/new", CONTENTS)
