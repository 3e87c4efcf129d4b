"""One failed system call at the start of a node discards none of its files."""

import os
import signal
import subprocess

import pytest
from harness import STRACE, make_command, wait_until


@pytest.mark.parametrize(("pattern", "fault"), [
    ("store/*.sst", "newfstatat:error=EIO:when=2"),
    ("store/CURRENT", "openat:error=EMFILE:when=1..8"),
    ("store/CURRENT", "read:poke_exit=@arg2=00:when=1"),
])
def test_metadata_store_survives(start_cluster, tmp_path, pattern, fault):
    cluster = start_cluster(storage_count=1, has_trash=True)
    cluster.write_file("/file", b"contents")
    cluster.run_local("kill", "meta-0")
    thread_directory = cluster.directory / "meta-0/thread-0"
    log_path, trace_path = tmp_path / "log", tmp_path / "trace"
    command = make_command("meta", "--config", cluster.directory / "node.toml", "--name", "meta-0",
                           "--data", thread_directory.parent)
    with log_path.open("w") as log, subprocess.Popen(
        [*STRACE, "-f", "-o", trace_path, "-P", max(thread_directory.glob(pattern)),
         "-e", f"inject={fault}", *command], stderr=log, start_new_session=True,
    ) as process:
        try:
            wait_until(lambda: process.poll() is not None or "group 0: leading" in log_path.read_text(),
                       "meta-0 has exited or leads")
            assert not (thread_directory / "damaged").exists()
            assert cluster.read_file("/file") == b"contents"
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
    assert "INJECTED" in trace_path.read_text()
