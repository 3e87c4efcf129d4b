"""`df`, `ridge df` and the metrics report what can be written."""

import os
import re
import shutil
from collections.abc import Callable

import pytest
from file_trees import MIB
from harness import Cluster, wait_until
from test_monitoring import get_http_address, scrape_metrics


def test_df_follows_the_tightest_quota(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=2)
    outer = cluster.mount() / "outer"
    (outer / "inner/deep").mkdir(parents=True)
    cluster.run("quota", "set", "ridge:/outer", "--bytes", "10M", "--files", 100)
    cluster.run("quota", "set", "ridge:/outer/inner", "--bytes", "8M")
    (outer / "inner/deep/file").write_bytes(bytes(MIB))
    for name in ("inner", "inner/deep", "inner/deep/file"):
        assert shutil.disk_usage(outer / name) == (8 * MIB, MIB, 7 * MIB)
    (outer / "file").write_bytes(bytes(4 * MIB))
    space = os.statvfs(outer / "inner/deep")
    assert (space.f_bavail * space.f_frsize, space.f_files, space.f_ffree) == (5 * MIB, 100, 96)
    assert shutil.disk_usage(outer.parent).free > 10 * MIB


def test_df_follows_the_policy(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--capacity", "1G", storage_count=3)
    root = cluster.mount()
    free_bytes = {}
    for name, policy in {"one": ("-N", 1), "three": ("-N", 3), "parity": ("--ec", "2+1")}.items():
        (root / name).mkdir()
        cluster.run("policy", "set", f"ridge:/{name}", *policy)
        free_bytes[name] = shutil.disk_usage(root / name).free
    assert 2048 * MIB < free_bytes["one"] < 3072 * MIB
    assert free_bytes["three"] == pytest.approx(free_bytes["one"] / 3, rel=0.01)
    assert free_bytes["parity"] == pytest.approx(free_bytes["one"] * 2 / 3, rel=0.01)


def test_space_without_a_second_domain_is_not_available(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--capacity", "64M", storage_count=2)
    cluster.run_local("kill", "storage-1")
    config_path = cluster.directory / "node.toml"
    config_path.write_text(re.sub(r"target_capacity = .*", 'target_capacity = "1G"', config_path.read_text()))
    cluster.run_local("start", "storage-1")
    wait_until(lambda: cluster.run_json("df")[0]["capacity_bytes"] > 1024 * MIB, "storage-1 has grown")
    [space] = cluster.run_json("df")
    assert 0 < space["available_bytes"] <= 128 * MIB
    assert space["writable_bytes"] == space["available_bytes"] // 2
    assert 0 < shutil.disk_usage(cluster.mount()).free <= 64 * MIB
    address = get_http_address(cluster, "meta-0")
    wait_until(lambda: scrape_metrics(address, "/metrics/cluster")["ridge_cluster_capacity_bytes"] > 1 << 30,
               "the metrics are current")
    assert scrape_metrics(address, "/metrics/cluster")["ridge_cluster_available_bytes"] <= 128 * MIB
