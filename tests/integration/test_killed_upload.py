"""The unnamed file of a killed upload must not outlast its session."""

import os
import subprocess

import pytest

from harness import Cluster, wait_until

MIB = 1 << 20
pytestmark = pytest.mark.slow


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    """Has no named file. The upload of an expired session took more than half of its space."""
    cluster = start_cluster("--capacity", "256M", "--failure-delay", "10s", storage_count=3)
    cluster.run("quota", "set", "ridge:/")

    def get_charged_bytes() -> int:
        return cluster.run_json("quota", "get", "ridge:/")[0]["used_bytes"]

    upload = cluster.spawn("cp", "-", "ridge:/upload", stdin=subprocess.PIPE)
    with upload.stdin:
        upload.stdin.write(os.urandom(280 * MIB))
        upload.stdin.flush()
        wait_until(lambda: get_charged_bytes() >= 200 * MIB, "the upload has saved 200 MiB", interval_s=0.5)
        upload.kill()
        upload.wait()
    wait_until(lambda: get_charged_bytes() == 0, "the session has expired", interval_s=0.5)
    return cluster


def test_fallocate_counts_a_killed_upload_as_free_space(cluster):
    allocation = subprocess.run(["fallocate", "--length", "250M", cluster.mount() / "file"], check=False)
    assert allocation.returncode == 0


def test_waits_ignore_a_killed_upload(cluster):
    cluster.run_local("kill", "storage-0")
    cluster.run_local("kill", "storage-1")
    wait_until(lambda: [node["state"] for node in cluster.run_json("server", "list")].count("failed") == 2,
               "both servers have failed", interval_s=0.5)
    waits = [cluster.run(name, "wait", "--timeout", "30s", exit_code=None) for name in ("resync", "repair")]
    assert [wait.returncode for wait in waits] == [0, 0]
