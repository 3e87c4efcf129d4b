"""An interrupted run leaves no processes and no mounts."""

import contextlib
import os
import select
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from deployment import COMMAND_TIMEOUT_S
from supervisor import list_descendants
from test_local_run import BUILD_DIRECTORY, DIRECTORY


def count_mounts(directory: Path) -> int:
    return Path("/proc/self/mounts").read_text(errors="replace").count(f" {directory}/")


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_signal_to_the_process_group_ends_everything(tmp_path: Path, signal_number: int) -> None:
    output_directory = tmp_path / "output"
    command = [DIRECTORY / "blackbox.py", "run", "--build", BUILD_DIRECTORY, "--output", output_directory]
    process = subprocess.Popen(
        [sys.executable, *map(str, command), "--files", "10", "--hold", "1000", "--rate", "20"],
        env={**os.environ, "TMPDIR": str(tmp_path)},
        process_group=0,
    )
    process_descriptors = []
    try:
        deadline = time.monotonic() + COMMAND_TIMEOUT_S
        while count_mounts(tmp_path) < 2:
            assert process.poll() is None and time.monotonic() < deadline
            time.sleep(0.05)
        for pid in list_descendants(process.pid):
            with contextlib.suppress(OSError):
                process_descriptors.append(os.pidfd_open(pid))
    finally:
        os.killpg(process.pid, signal_number)
    assert process.wait(COMMAND_TIMEOUT_S) != 0
    assert len(process_descriptors) > 15 + 8, "expected the nodes and the clients"
    for descriptor in process_descriptors:
        assert select.select([descriptor], [], [], COMMAND_TIMEOUT_S)[0], "a process is still running"
        os.close(descriptor)
    assert count_mounts(tmp_path) == 0
    assert list(tmp_path.iterdir()) == [output_directory]
    shutil.rmtree(output_directory)
