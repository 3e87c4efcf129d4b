"""Open bugs of the unnamed file that a killed upload leaves. The README lists them."""

import os
import subprocess

import pytest

from harness import Cluster, wait_until
from known_issues import check_outcome, mark_known_issue

MIB = 1 << 20
pytestmark = pytest.mark.slow


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    """Has no named file, and the upload of an expired session in more than half of its space."""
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


@mark_known_issue("the space check counts the trash as free, but not the uploads of expired sessions")
def test_fallocate_counts_a_killed_upload_as_free_space(cluster):
    allocation = subprocess.run(["fallocate", "--length", "250M", cluster.mount() / "file"], check=False)
    check_outcome(allocation.returncode, 0)


@mark_known_issue("the upload of an expired session is resynced and repaired like a named file")
def test_waits_ignore_a_killed_upload(cluster):
    cluster.run_local("kill", "storage-0")
    cluster.run_local("kill", "storage-1")
    wait_until(lambda: [node["state"] for node in cluster.run_json("server", "list")].count("failed") == 2,
               "both servers have failed", interval_s=0.5)
    waits = [cluster.run(name, "wait", "--timeout", "30s", exit_code=None) for name in ("resync", "repair")]
    check_outcome([wait.returncode for wait in waits], [0, 0])
