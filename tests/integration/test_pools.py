"""Pools and placement groups on real processes."""

import os

import pytest
from file_trees import make_bytes
from harness import manage_cluster, wait_until
from test_maintenance import run_load, write_tree
from test_monitoring import get_http_address, scrape_metrics
from test_power_cut import follow_runbook

FLASH_SERVERS = {f"storage-{index}" for index in range(4)}
DISK_SERVERS = {f"storage-{index}" for index in range(4, 11)}
SERVERS_BY_POOL = {"flash": FLASH_SERVERS, "disk": DISK_SERVERS}
CONTENTS = make_bytes(400_000, "pools")


@pytest.fixture
def cluster(tmp_path_factory):
    with manage_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        cluster.run_local("up", "--pool", "flash:4", "--pool", "disk:7", "--meta", 1, "--meta-threads", 1,
                          "--shards", 2, "--capacity", "32M")
        yield cluster


def list_mirror_pools(cluster, path):
    """Also asserts that each mirror's blobs are in its pool."""
    cluster.wait_for_resync()
    mirrors = cluster.get_layout(path)["mirrors"]
    for mirror in mirrors:
        assert mirror["servers"] and set(mirror["servers"]) <= SERVERS_BY_POOL[mirror["pool"]], mirror
    return [mirror["pool"] for mirror in mirrors]


def get_pools(cluster):
    return {row["name"]: row for row in cluster.run_json("pool", "list")}


def get_refusal(cluster, *command):
    (row,) = cluster.run_json(*command, exit_code=3)
    assert row["result"] == "refused"
    return row["reason"]


def test_mirrors_follow_their_pools(cluster):
    cluster.write_file("/a", CONTENTS)
    assert list_mirror_pools(cluster, "/a") == ["flash", "flash"]
    cluster.run("mirror", "extend", "--ec", "4+2", "--pool", "disk", "ridge:/a")
    assert list_mirror_pools(cluster, "/a") == ["flash", "flash", "disk", "disk"]
    cluster.run("mirror", "split", "--mirror-id", 3, "-f", "ridge:/split", "ridge:/a")
    assert list_mirror_pools(cluster, "/split") == ["disk", "disk"]
    cluster.run("mirror", "convert", "--pool", "disk", "ridge:/a")
    assert list_mirror_pools(cluster, "/a") == ["disk", "disk"]
    cluster.run("mirror", "convert", "--ec", "4+2", "ridge:/a")
    cluster.run("mirror", "extend", "ridge:/a")
    assert list_mirror_pools(cluster, "/a") == ["disk"] * 3
    assert cluster.read_file("/a") == cluster.read_file("/split") == CONTENTS

    cluster.run("mkdir", "ridge:/both")
    cluster.run("policy", "set", "ridge:/both", "-N", 2, "--pool", "disk,flash")
    (policy,) = cluster.run_json("policy", "set", "ridge:/both", "--sync", "immediate")
    assert policy["pools"] == ["disk", "flash"]
    cluster.write_file("/both/b", CONTENTS)
    assert list_mirror_pools(cluster, "/both/b") == ["disk", "flash"]
    cluster.run("mirror", "create", "--ec", "4+2", "--pool", "disk", "ridge:/c")
    cluster.write_file("/c", CONTENTS)
    assert list_mirror_pools(cluster, "/c") == ["disk", "disk"]
    assert b"-N 2 --pool disk,flash" in cluster.run("audit").stdout
    cluster.run("fsck")


def test_refusals_name_their_cause(cluster):
    cluster.write_file("/a", CONTENTS)
    for command in (("policy", "set", "ridge:/"), ("mirror", "create", "ridge:/b"),
                    ("mirror", "extend", "ridge:/a"), ("mirror", "convert", "ridge:/a")):
        assert 'unknown pool "tape"' in get_refusal(cluster, *command, "--pool", "tape")
        assert "6 failure domains in pool flash, which has 4" in get_refusal(
            cluster, *command, "--ec", "4+2", "--pool", "flash")
    assert "2 pools and -N 3" in get_refusal(
        cluster, "policy", "set", "ridge:/", "-N", 3, "--pool", "flash,disk")
    cluster.run("policy", "set", "ridge:/", "--pool", "a b", exit_code=2)
    assert list_mirror_pools(cluster, "/a") == ["flash", "flash"]

    cluster.run_local("kill", "storage-4")
    node = cluster.list_nodes()["storage-4"]
    directory = node["data_directory"]
    result = cluster.run("storage", "--config", f"{directory}/../node.toml", "--name", "storage-4",
                         "--address", node["address"], "--http", node["http_address"],
                         "--target", f"{directory}/target-0", "--pool", "flash", exit_code=1)
    assert b"a target cannot change its pool" in result.stderr


def test_full_pool_refuses_writes_and_leaves_the_other_usable(cluster, tmp_path):
    cluster.run("mkdir", "ridge:/archive")
    cluster.run("policy", "set", "ridge:/archive", "--ec", "4+2", "--pool", "disk")
    mount = cluster.mount()
    assert os.statvfs(mount).f_blocks * 2 < os.statvfs(mount / "archive").f_blocks

    (tmp_path / "source").write_bytes(make_bytes(4_000_000, "source"))
    for index in range(40):
        result = cluster.run("cp", tmp_path / "source", f"ridge:/{index}", exit_code=None)
        if result.returncode != 0:
            break
    assert b"space" in result.stderr or b"full" in result.stderr
    pools = get_pools(cluster)
    assert (pools["flash"]["target_count"], pools["disk"]["target_count"]) == (4, 7)
    assert pools["disk"]["stored_bytes"] < 1_000_000 < pools["flash"]["stored_bytes"]
    assert cluster.run_json("rebalance", "--dry-run", "--tolerance", 50)[0]["excess_bytes"] == 0
    follow_runbook(cluster, "A pool is full", 0)
    cluster.write_file("/archive/a", CONTENTS)
    assert list_mirror_pools(cluster, "/archive/a") == ["disk", "disk"]

    paths = [f"ridge:/{name}" for name in range(5)]
    cluster.run("mirror", "convert", "--ec", "4+2", "--pool", "disk", *paths)
    cluster.write_file("/after", CONTENTS)
    assert list_mirror_pools(cluster, "/after") == ["flash", "flash"]
    metrics = scrape_metrics(get_http_address(cluster, "meta-0"), "/metrics/cluster")
    assert metrics["ridge_pool_targets"] == 11


def test_repair_leaves_a_pool_without_spare_domains_and_returns(cluster):
    cluster.run("policy", "set", "ridge:/", "--ec", "2+2")
    cluster.write_file("/a", CONTENTS)
    cluster.wait_for_resync()
    cluster.run_local("wipe", "storage-0")
    cluster.run("server", "fail", "storage-0")
    cluster.run("repair", "wait", "--timeout", "2m")
    assert cluster.get_layout("/a")["fault_tolerance"] == 2
    assert cluster.get_status()["displaced_chunk_count"] == 1
    cluster.run_local("start", "storage-0")
    wait_until(lambda: cluster.get_status()["displaced_chunk_count"] == 0, "the blob has returned")
    assert list_mirror_pools(cluster, "/a") == ["flash", "flash"]
    assert cluster.read_file("/a") == CONTENTS


def list_data_mirrors(cluster, path):
    """Returns the sorted pool and parity of each data mirror."""
    mirrors = cluster.get_layout(path)["mirrors"]
    geometries = {mirror["source_mirror_id"]: f"{mirror['k']}+{mirror['p']}"
                  for mirror in mirrors if mirror["kind"] == "parity"}
    return sorted((mirror["pool"], geometries.get(mirror["id"], ""))
                  for mirror in mirrors if mirror["kind"] == "data")


def test_conversion_keeps_the_parity_of_each_mirror(cluster):
    cluster.run("policy", "set", "ridge:/", "--ec", "2+1")
    cluster.write_file("/a", CONTENTS)
    cluster.run("mirror", "extend", "--pool", "disk", "--ec", "4+3", "ridge:/a")
    for pools in ("flash,disk", "disk,flash"):
        cluster.run("mirror", "convert", "--pool", pools, "ridge:/a")
        assert list_data_mirrors(cluster, "/a") == [("disk", "4+3"), ("flash", "2+1")]
    assert "7 failure domains in pool flash" in get_refusal(
        cluster, "mirror", "convert", "--pool", "flash", "ridge:/a")
    cluster.run("mirror", "extend", "ridge:/a")
    cluster.run("mirror", "convert", "--pool", "disk", "ridge:/a")
    assert list_data_mirrors(cluster, "/a") == [("disk", ""), ("disk", "2+1"), ("disk", "4+3")]
    assert cluster.read_file("/a") == CONTENTS


def test_mirrors_move_one_at_a_time_on_three_hosts(tmp_path_factory):
    with manage_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        cluster.run_local("up", "--pool", "flash:3", "--pool", "disk:3", "--domains", 3, "--meta", 1,
                          "--meta-threads", 1, "--shards", 2)
        cluster.write_file("/a", CONTENTS)
        cluster.run("mirror", "convert", "--dry-run", "--pool", "disk", "ridge:/a")
        assert list_data_mirrors(cluster, "/a") == [("flash", "")] * 2
        cluster.run("mirror", "convert", "--pool", "disk", "ridge:/a")
        assert list_data_mirrors(cluster, "/a") == [("disk", "")] * 2
        assert cluster.get_layout("/a")["fault_tolerance"] == 1

        # To move one of three mirrors, the file would have only two for a time.
        cluster.run("mirror", "extend", "ridge:/a")
        assert "failure domains" in get_refusal(cluster, "mirror", "convert", "--pool", "flash", "ridge:/a")
        assert list_data_mirrors(cluster, "/a") == [("disk", "")] * 3
        cluster.run("mirror", "convert", "-N", 2, "--pool", "flash", "ridge:/a")
        assert list_data_mirrors(cluster, "/a") == [("flash", "")] * 2
        assert cluster.get_layout("/a")["fault_tolerance"] == 1
        assert cluster.read_file("/a") == CONTENTS


@pytest.mark.parametrize("pools, action, server_count",
                         [("flash,disk", "fail", 4), ("flash", "drain", 4), ("flash", "fail", 3)])
def test_free_space_includes_the_pools_that_replace_lost_domains(cluster, pools, action, server_count):
    cluster.run("policy", "set", "ridge:/", "-N", 2, "--pool", pools)
    for name in sorted(FLASH_SERVERS)[:server_count]:
        if action == "fail":
            cluster.run_local("kill", name)
        cluster.run("server", action, name)
    mount = cluster.mount()
    # The two copies exceed the capacity of one server.
    byte_count = 20_000_000
    with open(mount / "a", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, byte_count)
        with pytest.raises(OSError, match="No space"):
            os.posix_fallocate(file.fileno(), 0, 200_000_000)
    space = os.statvfs(mount)
    assert byte_count < space.f_bavail * space.f_frsize <= space.f_blocks * space.f_frsize
    assert cluster.get_status()["writable_bytes"] > byte_count


def test_existing_cluster_gets_a_second_pool(start_cluster):
    cluster = start_cluster(storage_count=2)
    cluster.write_file("/a", CONTENTS)
    cluster.run_local("up", "--pool", "disk:2")
    assert [(name, pool["media"]) for name, pool in get_pools(cluster).items()] == [
        ("default", "flash"), ("disk", "disk")]
    cluster.run("mirror", "convert", "--pool", "disk", "ridge:/a")
    cluster.run_local("down")
    cluster.run_local("up")
    assert {name for mirror in cluster.get_layout("/a")["mirrors"] for name in mirror["servers"]} == {
        "storage-2", "storage-3"}
    assert cluster.read_file("/a") == CONTENTS


def list_file_groups(cluster, directory):
    """Returns the set of placement groups of each file."""
    groups = {row["name"]: row["placement_group"] for row in cluster.run_json("server", "list")}
    return [{groups[name] for mirror in layout["mirrors"] for name in mirror["servers"]}
            for layout in cluster.run_json("layout", "-r", f"ridge:{directory}")]


def test_stripes_stay_in_one_placement_group(start_cluster, tmp_path):
    cluster = start_cluster("--group-size", 4, storage_count=7)
    files = write_tree(cluster, tmp_path / "tree", "--ec", "2+1")

    def are_stripes_grouped():
        return all(len(groups) == 1 for groups in list_file_groups(cluster, "/tree"))

    cluster.run("mkdir", "ridge:/load")
    cluster.run("policy", "set", "ridge:/load", "--ec", "2+1")
    with run_load(cluster):
        # Some of the old servers join the new groups, which divides most stripes.
        cluster.run_local("up", "--storage", 12)
        wait_until(are_stripes_grouped, "each stripe is in one group")
    cluster.run("rm", "-r", "ridge:/load")
    follow_runbook(cluster, "Chunks stay displaced", 0)
    assert cluster.get_status()["pools"][0]["placement_group_count"] == 3

    # One server of each group dies at the same time.
    names = {row["placement_group"]: row["name"] for row in cluster.run_json("server", "list")}.values()
    cluster.run("resync", "pause")
    cluster.run_local("wipe", *names)
    cluster.run("server", "fail", *names)
    cluster.run("repair", "wait", "--timeout", "2m")
    assert are_stripes_grouped()
    assert all(cluster.read_file(f"/tree/{name}") == contents for name, contents in files.items())


def test_status_bounds_the_chance_of_a_loss(start_cluster):
    cluster = start_cluster("--group-size", 4, storage_count=12)
    cluster.run("policy", "set", "ridge:/", "--ec", "2+2")
    # Of the 924 sets of 6 servers, 6 * 6 * 6 have two in each group.
    assert cluster.get_status()["six_server_loss_probability"] == pytest.approx(1 - 216 / 924)


def test_repeated_conversion_keeps_the_mirror_count(cluster):
    cluster.write_file("/a", CONTENTS)
    cluster.wait_for_resync()
    # The conversion cannot finish while it cannot read the file.
    cluster.run_local("pause", *FLASH_SERVERS)
    conversion = cluster.spawn("mirror", "convert", "--pool", "disk", "ridge:/a")
    wait_until(lambda: len(cluster.get_layout("/a")["mirrors"]) == 4, "the new mirrors exist")
    conversion.kill()
    cluster.run_local("resume", *FLASH_SERVERS)
    assert list_mirror_pools(cluster, "/a") == ["flash", "flash", "disk", "disk"]
    cluster.run("mirror", "convert", "--pool", "disk", "ridge:/a")
    assert list_mirror_pools(cluster, "/a") == ["disk", "disk"]
