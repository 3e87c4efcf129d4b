"""Known issues of a cluster's limits, and of one user's share of it."""

import contextlib
import fcntl
import os
import signal
import subprocess

import pytest
from file_trees import MIB
from harness import COMMAND_TIMEOUT_S, manage_cluster, wait_until
from known_issues import check_outcome, mark_known_issue
from test_security import create_user, make_public_directory


@pytest.fixture
def single_shard_cluster(tmp_path_factory):
    with manage_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        cluster.run_local("up", "--storage", 2, "--meta", 1, "--shards", 1)
        yield cluster


@mark_known_issue("no quota counts a file that is open and unlinked")
def test_open_unlinked_files_count_towards_a_quota(start_cluster):
    cluster = start_cluster(storage_count=2, has_trash=True)
    cluster.run("quota", "set", "ridge:/", "--bytes", "2M")
    path = cluster.mount() / "file"
    with contextlib.ExitStack() as stack, pytest.raises(OSError, match="quota"):
        for _ in range(4):
            file = stack.enter_context(open(path, "wb", buffering=0))
            file.write(os.urandom(MIB))
            os.fsync(file.fileno())
            path.unlink()


@pytest.mark.slow
@mark_known_issue("all users share the audit log's limit")
def test_audit_records_survive_those_of_another_user(single_shard_cluster, tmp_path):
    cluster = single_shard_cluster
    make_public_directory(cluster, "/public")
    with contextlib.closing(create_user(cluster, 1002)) as other_user:
        other_user.write_file("/public/file", b"")
        other_user.run("mirror", "delete", "--mirror-id", 2, "ridge:/public/file")
    for index in range(2000):
        (tmp_path / f"{index:0250}").touch()
    with contextlib.closing(create_user(cluster, 1001)) as user:
        user.run("cp", "-r", tmp_path, "ridge:/public/tree")
        for _ in range(35):
            user.run("mirror", "set", "-r", "--mirror-id", 1, "--flags", "prefer", "ridge:/public/tree")
    check_outcome(any(record["action"] == "mirror delete" for record in cluster.run_json("audit")), True)


@mark_known_issue("the units of a stale mirror are not rearranged")
def test_stale_mirror_does_not_block_a_drain(start_cluster):
    cluster = start_cluster(storage_count=5, has_trash=True)
    cluster.run("policy", "set", "ridge:/", "-N", 3, "--ec", "3+1")
    root = cluster.mount()
    for index in range(40):
        (root / str(index)).write_bytes(os.urandom(400_000))
    cluster.wait_for_resync()
    cluster.run("mirror", "set", "-r", "--mirror-id", 2, "--flags", "nosync", "ridge:/")
    for path in root.iterdir():
        with open(path, "r+b") as file:
            file.write(b"changed")
    cluster.wait_for_resync()
    removal = cluster.run("server", "remove", "storage-0", "--timeout", "4m", exit_code=None)
    assert removal.returncode == 0 or b"cannot be placed" in removal.stderr
    check_outcome(removal.returncode, 0)


@pytest.mark.slow
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")
@mark_known_issue("a lost lock fences all users of its mount")
def test_lost_lock_spares_other_users(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2, has_trash=True)
    other_root = cluster.mount()
    (other_root / "lock").touch()
    process = cluster.spawn("mount", "-f", tmp_path)
    wait_until((tmp_path / "lock").exists, "the mount has started")
    root = os.open(tmp_path, os.O_PATH)
    try:
        with open(tmp_path / "lock") as held, open(other_root / "lock") as successor:
            fcntl.flock(held, fcntl.LOCK_EX)
            process.send_signal(signal.SIGSTOP)
            fcntl.flock(successor, fcntl.LOCK_EX)
            process.send_signal(signal.SIGCONT)
            creation = subprocess.run(["touch", f"/proc/self/fd/{root}/file"], user=1001, pass_fds=[root],
                                      capture_output=True, timeout=COMMAND_TIMEOUT_S)
        assert creation.returncode == 0 or b"Input/output error" in creation.stderr
        check_outcome(creation.returncode, 0)
    finally:
        os.close(root)
        subprocess.run(["fusermount3", "-uz", tmp_path], check=True)
