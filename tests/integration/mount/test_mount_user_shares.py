"""One user's lost lock or waiting save spares the other users of a mount."""

import errno
import fcntl
import os
import subprocess
from pathlib import Path

import pytest
from harness import COMMAND_TIMEOUT_S, Cluster, wait_until
from mount_support import expect_error, mount_in_foreground, open_descriptor, pause_processes, requires_root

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
    # The holder is not root, whose locks cover all users. It runs each line of its input.
    with (subprocess.Popen(["sh"], user=1000, group=1000, extra_groups=[], cwd=paused_directory, bufsize=0,
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as holder,
          open(directory / "lock") as successor):
        assert holder.stdin is not None and holder.stdout is not None
        holder.stdin.write(b"exec 3< lock; flock 3; echo locked\n")
        assert holder.stdout.readline() == b"locked\n"
        with pause_processes(process.pid):
            fcntl.flock(successor, fcntl.LOCK_EX)
        script = "cat lock; flock own-lock sh -c 'echo saved > file'; mv file renamed; sync renamed"
        assert run_as_user(1001, paused_directory, script).stderr == b""
        holder.stdin.write(b"touch holder; echo\n")
        assert b"Input/output error" in holder.stdout.readline()
        with expect_error(errno.EIO):
            (paused_directory / "root").touch()
        # A child that keeps the descriptor holds the lock too, whatever its uid is.
        with open_descriptor(paused_directory / "lock", os.O_RDONLY) as descriptor:
            child = run_as_user(1002, paused_directory, "touch child", descriptor)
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
    path.chmod(0o666)
    # The writer is not root, whose writes each unlock saves.
    writer = subprocess.Popen(["dd", "if=/dev/zero", "of=file", "bs=1M", "count=16", "conv=fsync"], user=1000,
                              cwd=path.parent)
    try:
        wait_until(lambda: path.stat().st_size >= 4 * MIB, "the write buffer is full")
        script = "exec 3> lock; flock 3; flock -u 3; head -c 8M /dev/zero > file; sync file"
        assert run_as_user(1001, root, script).stderr == b""
        assert writer.poll() is None
    finally:
        cluster.run_local("start", "storage-2")
    # The other user has not waited for this save to fail.
    assert writer.wait(COMMAND_TIMEOUT_S) == 0
    assert (root / "file").stat().st_size == 8 * MIB
