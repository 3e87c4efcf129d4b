"""Each interface shows the times of all partitions of a directory."""

import os
import subprocess
import sys

import pytest
from harness import BUILD_DIRECTORY, wait_until

LIBRARY_SOURCE = """
import ridgefs
fs = ridgefs.RidgeFileSystem()
print(fs.info("/large")["mtime"], fs.ls("/", detail=True)[0]["mtime"])
"""


@pytest.mark.slow
def test_partitioned_directory_has_the_time_of_its_last_change(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2)
    directories = [cluster.mount() / "large" for _ in range(2)]
    directories[0].mkdir()
    for index in range(2100):
        os.mkfifo(directories[index % 2] / f"fifo-{index}")
    wait_until(lambda: directories[0].stat().st_nlink == 1, "the directory is partitioned")
    for index in range(20):
        assigned_time_ns = (4_000_000_000 if index % 2 else 1_000_000_000) * 10**9
        os.utime(directories[0], ns=(0, assigned_time_ns))
        assert directories[1].stat().st_mtime_ns == assigned_time_ns
        os.mkfifo(directories[0] / str(index))
        if index % 4 < 2:
            directories[0].chmod(0o755)
        assert directories[1].stat().st_mtime_ns == (directories[1] / str(index)).stat().st_mtime_ns

    environment = {**cluster.environment, "PYTHONPATH": str(BUILD_DIRECTORY / "python")}
    for index in range(3):
        os.mkfifo(directories[0] / f"last-{index}")
        [entry] = cluster.run_json("stat", f"ridge:/large/last-{index}")
        for command in ("stat", "ridge:/large"), ("ls", "-d", "ridge:/large"), ("ls", "ridge:/"):
            assert cluster.run_json(*command)[0]["mtime"] == entry["mtime"]
        expected_time_ns = (directories[0] / f"last-{index}").stat().st_mtime_ns
        output = subprocess.check_output([sys.executable, "-c", LIBRARY_SOURCE], env=environment)
        assert list(map(float, output.split())) == [expected_time_ns / 1e9] * 2
    cluster.run("cp", "-a", "ridge:/large", tmp_path / "copy")
    assert (tmp_path / "copy").stat().st_mtime_ns == expected_time_ns
