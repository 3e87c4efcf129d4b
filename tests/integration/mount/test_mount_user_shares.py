"""One user's lost lock or waiting save spares the other users of a mount."""

import errno
import fcntl
import os
import subprocess
from pathlib import Path

import pytest
from harness import COMMAND_TIMEOUT_S, Cluster, wait_until
from mount_support import expect_error, mount_in_foreground, pause_processes, requires_root

pytestmark = [requires_root, pytest.mark.slow]

MIB = 1 << 20


def run_as_user(user_id: int, directory: Path, script: str,
                *descriptors: int) -> subprocess.CompletedProcess[bytes]:
    return subprocess.run(["sh", "-ec", script], user=user_id, group=user_id, extra_groups=[], cwd=directory,
                          pass_fds=descriptors, capture_output=True, timeout=COMMAND_TIMEOUT_S)


def test_lost_lock_spares_other_users(shared_cluster: Cluster, directories: tuple[Path, Path],
                                      mount_point: Path) -> None:
    process = mount_in_foreground(shared_cluster, mount_point)
    directory, paused_directory = directories[0], mount_point / directories[0].name
    directory.chmod(0o777)
    (directory / "lock").touch(0o644)
    with open(paused_directory / "lock") as held, open(directory / "lock") as successor:
        fcntl.flock(held, fcntl.LOCK_EX)
        with pause_processes(process.pid):
            fcntl.flock(successor, fcntl.LOCK_EX)
        script = "cat lock; flock own-lock sh -c 'echo saved > file'; mv file renamed; sync renamed"
        assert run_as_user(1001, paused_directory, script).stderr == b""
        with expect_error(errno.EIO):
            (paused_directory / "holder").touch()
        # A child that keeps the descriptor holds the lock too, whatever its uid is.
        child = run_as_user(1002, paused_directory, "touch child", held.fileno())
        assert b"Input/output error" in child.stderr
    assert sorted(os.listdir(directory)) == ["lock", "own-lock", "renamed"]
    assert (directory / "renamed").read_bytes() == b"saved\n"


def test_waiting_save_spares_other_users(start_cluster) -> None:
    cluster = start_cluster(storage_count=3)
    cluster.run("mkdir", "ridge:/stalled")
    cluster.run("policy", "set", "ridge:/stalled", "-N", 3, "--sync", "immediate")
    root = cluster.mount("--write-buffer", "4M")
    root.chmod(0o777)
    cluster.run_local("kill", "storage-2")
    wait_until(lambda: cluster.get_status()["down_servers"] == ["storage-2"], "storage-2 is down")
    path = root / "stalled/file"
    path.touch()
    writer = subprocess.Popen(["dd", "if=/dev/zero", f"of={path}", "bs=1M", "count=16", "conv=fsync"])
    try:
        wait_until(lambda: path.stat().st_size >= 4 * MIB, "the write buffer is full")
        script = "exec 3> lock; flock 3; flock -u 3; head -c 8M /dev/zero > file; sync file"
        assert run_as_user(1001, root, script).stderr == b""
    finally:
        cluster.run_local("start", "storage-2")
    # The other user has not waited for this save to fail.
    assert writer.wait(COMMAND_TIMEOUT_S) == 0
    assert (root / "file").stat().st_size == 8 * MIB
