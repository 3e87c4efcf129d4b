import json
import subprocess
from pathlib import Path

import pytest
from harness import make_command, make_environment, run_ridge, wait_until

REQUIRED_FIELDS = {
    "file_count", "logical_bytes", "stored_bytes", "process_count", "time_to_durable_s",
    "time_to_protected_s", "disk_limit_s", "close_p99_ms", "exposure_p99_s", "analyst_idle_p99_ms",
    "analyst_burst_p99_ms", "cpu_us_per_file", "peak_memory_bytes", "write_amplification", "wrong_read_count",
    "lookup_p50_ms", "lookup_p99_ms", "stream_limit_s", "connections_opened",
    "network_bytes_per_logical_byte",
}


def make_arguments(directory: Path, workload: str, scale: float = 0.002) -> list[str]:
    options = ["--workload", *workload.split(), "--scale", str(scale), "--directory", str(directory)]
    return ["bench", "checkpoint", *options]


@pytest.mark.parametrize(
    ("workload", "file_count", "stored_ratio", "destroyed_count"),
    [
        ("small --preload 3000", 1000, 2, 1),
        ("large --tls --bursts 2", 8, 1.25, 2),
        ("small --tls --interface mount", 1000, 2, 1),
        ("large -N 2 --ec 2+1 --sync immediate", 8, 3, 3),
        ("small --rename --interface mount", 1000, 2, 1),
        ("rewrite --rename", 1000, None, 1),
        ("shared", 1, 1.25, 2),
        ("metadata --single-directory", 4000, 0, 1),
        ("rewrite --fault kill-storage --fault-delay 10ms", 1000, None, 1),
        ("steady", 102, None, 2),
    ],
)
def test_workload_verifies_after_server_loss(tmp_path, workload, file_count, stored_ratio, destroyed_count):
    result = json.loads(run_ridge(*make_arguments(tmp_path, workload)).stdout)
    assert result.keys() >= REQUIRED_FIELDS
    assert result["wrong_read_count"] == 0
    assert (result["file_count"], result["destroyed_server_count"]) == (file_count, destroyed_count)
    if stored_ratio is not None:
        assert result["stored_bytes"] == pytest.approx(stored_ratio * result["logical_bytes"], rel=0.01)
    assert not list(tmp_path.iterdir())


def test_killed_benchmark_leaves_no_data(tmp_path):
    command = make_command(*make_arguments(tmp_path, "small"))
    with subprocess.Popen(command, env=make_environment(None)) as process:
        children = Path(f"/proc/{process.pid}/task/{process.pid}/children")
        # The 15 nodes, the process that cleans up, and a first client.
        wait_until(lambda: len(children.read_text().split()) > 16, "the benchmark's clients")
        process.kill()
    wait_until(lambda: not list(tmp_path.iterdir()), "the removal of the benchmark's cluster")


def test_run_that_does_not_fit_the_disk_is_refused(tmp_path):
    command = make_command(*make_arguments(tmp_path, "large -N 8", scale=1000))
    process = subprocess.run(command, env=make_environment(None), capture_output=True)
    assert process.returncode == 1
    assert b"use a smaller --scale" in process.stderr
    assert not list(tmp_path.iterdir())
