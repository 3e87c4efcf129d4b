"""A mount that outlives `backup restore` must report the restored size."""

import contextlib
import os
import time

import pytest
from harness import run_ridge
from known_issues import check_outcome, mark_known_issue
from mount_support import open_descriptor

LEASE_EXPIRY_TIME_S = 4


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["noleases", "leases"])
@pytest.mark.parametrize("is_open", [
    pytest.param(True, marks=mark_known_issue("FileWriter ignores a lower data_generation")), False])
def test_stat_returns_the_restored_size(start_cluster, tmp_path, mode: str, is_open: bool) -> None:
    cluster = start_cluster(storage_count=2)
    path = cluster.mount("-o", mode) / "file"
    path.write_bytes(b"a" * 100)
    cluster.wait_for_resync()
    cluster.run("backup", "create", tmp_path / "backup")
    with open(path, "ab") as file:
        file.write(b"b" * 200)
    with open_descriptor(path, os.O_RDONLY) if is_open else contextlib.nullcontext():
        assert path.stat().st_size == 300
        cluster.run_local("wipe", "meta-0")
        cluster.run_local("down")
        run_ridge("backup", "restore", tmp_path / "backup", "--config", cluster.directory / "node.toml",
                  "--name", "meta-0", "--data", cluster.directory / "meta-0")
        cluster.run_local("up")
        cluster.run("repair", "wait", "--timeout", "2m")
        time.sleep(LEASE_EXPIRY_TIME_S)
        assert cluster.read_file("/file") == b"a" * 100
        size = path.stat().st_size
    check_outcome(size, 100)
