"""Commands on a file of 1 TiB."""

import os
import subprocess

import pytest


@pytest.mark.slow
def test_command_on_a_large_file_causes_no_election(start_cluster):
    cluster = start_cluster("--cache", "8M", meta_count=3)
    cluster.run("policy", "set", "ridge:/", "-N", 4, "--ec", "8+4")
    with open(cluster.mount() / "f", "wb") as file:
        for chunk_index in range(131072):
            os.pwrite(file.fileno(), b"12345678", chunk_index << 23)
    cluster.wait_for_resync()

    def list_terms():
        return {(row["shard"], row["term"]) for row in cluster.run_json("metadata", "replicas")}

    command = ("mirror", "split", "--mirror-id=2", "ridge:/f")
    initial_terms = list_terms()
    assert cluster.spawn(*command, stdout=subprocess.DEVNULL).wait(timeout=45) == 0
    assert list_terms() == initial_terms
