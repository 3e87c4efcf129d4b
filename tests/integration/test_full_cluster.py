"""A full cluster protects every write that it accepted, and takes writes again right after a deletion."""

import itertools
import os
from collections.abc import Callable

from harness import Cluster

CONTENTS = os.urandom(1_000_000)


def fill_cluster(cluster: Cluster, directory: str) -> None:
    cluster.run("mkdir", f"ridge:{directory}")
    for index in itertools.count():
        result = cluster.run("cp", "-", f"ridge:{directory}/{index}", stdin=CONTENTS, exit_code=None)
        if result.returncode != 0:
            assert b"no space" in result.stderr
            return


def test_full_cluster_protects_accepted_writes(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--capacity", "24M", storage_count=2)
    cluster.run("resync", "pause")
    fill_cluster(cluster, "/first")
    cluster.run_local("kill", "storage-0", "storage-1")
    cluster.run_local("start", "storage-0", "storage-1")
    fill_cluster(cluster, "/after-restart")
    cluster.run_local("up", "--storage", 3)
    fill_cluster(cluster, "/after-growth")
    cluster.run("resync", "resume")
    cluster.wait_for_resync()

    cluster.run("rm", "-r", "ridge:/first")
    cluster.write_file("/after-deletion", CONTENTS)
    cluster.wait_for_resync()
    assert cluster.get_layout("/after-deletion")["fault_tolerance"] == 1
