"""Random calls through open directories that another client moves, compared with a local file system."""

import subprocess
import sys
import time
from pathlib import Path

import pytest
from mount_support import mount_in_foreground, pause_processes

EXERCISER_PATH = Path(__file__).with_name("moved_directory_exerciser.py")


@pytest.mark.slow
@pytest.mark.parametrize("pause_s", [0, 2.2])
def test_calls_through_moved_directories(start_cluster, mount_point, tmp_path, pause_s: float) -> None:
    cluster = start_cluster(storage_count=2)
    mount_process, other_root = mount_in_foreground(cluster, mount_point, "-o", "leases"), cluster.mount()
    end_time = time.time() + 45
    command = [sys.executable, EXERCISER_PATH, mount_point, other_root, tmp_path / "local"]
    with open(tmp_path / "output", "a") as output:
        workers = [subprocess.Popen([*command, str(seed), str(end_time)], stdout=output) for seed in range(6)]
    while any(worker.poll() is None for worker in workers):
        time.sleep(0.5)
        with pause_processes(mount_process.pid):
            time.sleep(pause_s)
    assert all(worker.returncode == 0 for worker in workers)
    assert set((tmp_path / "output").read_text().split()) == {"same"}
