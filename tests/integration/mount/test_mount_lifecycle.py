"""Starting and ending a mount, and a mount under faults."""

import errno
import fcntl
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import (BUILD_DIRECTORY, COMMAND_TIMEOUT_S, IS_SANITIZED, Cluster, make_command, run_ridge,
                     wait_until)
from mount_support import (expect_error, is_mounted, mount_in_foreground, open_descriptor, run_program,
                           start_python, wait_for_blocked_request)

StartCluster = Callable[..., Cluster]


def test_unmount_ends_the_process(shared_cluster: Cluster, mount_point: Path) -> None:
    process = mount_in_foreground(shared_cluster, mount_point)
    assert mount_point.is_dir()
    run_program("fusermount3", "-u", mount_point)
    assert process.wait(COMMAND_TIMEOUT_S) == 0


def test_mount_keeps_its_scheduling_policy(shared_cluster: Cluster, mount_point: Path) -> None:
    """Under SCHED_BATCH, each request beside a spinning process would wait for the scheduler's tick."""
    process = mount_in_foreground(shared_cluster, mount_point)
    assert os.sched_getscheduler(process.pid) == os.sched_getscheduler(0)


def test_sigterm_saves_buffered_writes_and_unmounts(shared_cluster: Cluster, store_directory: str,
                                                    mount_point: Path) -> None:
    process = mount_in_foreground(shared_cluster, mount_point)
    descriptor = os.open(f"{mount_point}{store_directory}/file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"buffered")
    process.terminate()
    assert process.wait(COMMAND_TIMEOUT_S) == 0
    with expect_error(errno.ENOTCONN):
        os.close(descriptor)
    assert not is_mounted(mount_point)
    assert shared_cluster.read_file(f"{store_directory}/file") == b"buffered"


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2])
def test_reload_signal_ends_no_mount_or_server(start_cluster, mount_point: Path, signal_number: int) -> None:
    cluster = start_cluster(storage_count=1)
    process = mount_in_foreground(cluster, mount_point)
    pids = [node["pid"] for node in cluster.list_nodes().values()]
    with open(mount_point / "file", "wb", buffering=0) as file:
        file.write(b"buffered")
        for pid in (process.pid, *pids):
            os.kill(pid, signal_number)
        file.write(b" and later")
    assert cluster.read_file("/file") == b"buffered and later"
    assert process.poll() is None and [node["pid"] for node in cluster.list_nodes().values()] == pids


def test_sigterm_of_a_detached_mount_keeps_its_successor(shared_cluster: Cluster, mount_point: Path) -> None:
    process = mount_in_foreground(shared_cluster, mount_point)
    with open_descriptor(mount_point, os.O_RDONLY):
        run_program("fusermount3", "-uz", mount_point)
        mount_in_foreground(shared_cluster, mount_point)
        process.terminate()
        assert process.wait(COMMAND_TIMEOUT_S) == 0
    assert is_mounted(mount_point)


def test_mount_helper_accepts_fstab_options(shared_cluster: Cluster, mount_point: Path) -> None:
    run_program(BUILD_DIRECTORY / "mount.fuse.ridge", shared_cluster.config_path, mount_point, "-n", "-o",
                "ro,_netdev,nofail,x-systemd.after=network.target", "-t", "fuse.ridge", env={})
    source_and_type = run_program("findmnt", "--noheadings", "--output", "SOURCE,FSTYPE", mount_point)
    assert source_and_type.split() == [bytes(shared_cluster.config_path), b"fuse.ridge"]
    with expect_error(errno.EROFS):
        (mount_point / "file").touch()


def test_bad_arguments_mount_nothing(shared_cluster: Cluster, mount_point: Path) -> None:
    assert b"No such file" in shared_cluster.run("mount", mount_point / "missing", exit_code=1).stderr
    assert b"Not a directory" in shared_cluster.run("mount", shared_cluster.config_path, exit_code=1).stderr
    assert b"'fast'" in shared_cluster.run("mount", "-o", "ro,fast", mount_point, exit_code=2).stderr
    assert not is_mounted(mount_point)


def test_user_key_limits_the_mount_to_its_user(shared_cluster: Cluster, directories: tuple[Path, Path],
                                               mount_point: Path, tmp_path: Path) -> None:
    key_path = tmp_path / "user.toml"
    shared_cluster.run("key", "create", "--config", shared_cluster.directory / "node.toml", "--role", "user",
                       "--uid", 54321, "--gid", 54321, key_path)
    refusal = run_ridge("mount", "-o", "allow_other", mount_point, config_path=key_path, exit_code=2)
    assert b"role mount" in refusal.stderr
    run_ridge("mount", mount_point, config_path=key_path)
    directories[0].chmod(0o777)
    (directories[0] / "private").touch(0o600)
    directory = mount_point / directories[0].name
    with expect_error(errno.EACCES):
        (directory / "private").read_bytes()
    with open_descriptor(directory / "own", os.O_RDWR | os.O_CREAT, 0o400) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, b"contents")
    assert sorted(os.listdir(directory)) == ["own", "private"]
    assert (directory / "own").read_bytes() == b"contents"
    assert (directories[0] / "own").stat().st_uid == 54321


def test_stopped_cluster_mounts_nothing(start_cluster: StartCluster, mount_point: Path) -> None:
    cluster = start_cluster(storage_count=1)
    cluster.run_local("kill", "meta-0")
    assert b"refused" in cluster.run("mount", mount_point, exit_code=1).stderr
    assert not is_mounted(mount_point)


def test_paused_mount_reads_what_was_saved_meanwhile(shared_cluster: Cluster, directories: tuple[Path, Path],
                                                     mount_point: Path) -> None:
    process = mount_in_foreground(shared_cluster, mount_point)
    paused_directory = mount_point / directories[0].name
    (directories[0] / "file").write_bytes(b"old")
    with open_descriptor(paused_directory / "file", os.O_RDONLY) as reader, ThreadPoolExecutor(1) as pool:
        assert os.pread(reader, 100, 0) == b"old"
        process.send_signal(signal.SIGSTOP)
        try:
            (directories[0] / "file").write_bytes(b"newer")
            (directories[0] / "file").rename(directories[0] / "renamed")
            contents = pool.submit(os.pread, reader, 100, 0)
        finally:
            process.send_signal(signal.SIGCONT)
        assert contents.result() == b"newer"
    assert os.listdir(paused_directory) == ["renamed"]


def test_programs_get_no_error_while_nodes_restart(start_cluster: StartCluster) -> None:
    cluster = start_cluster(storage_count=4, meta_count=3)
    first, second = cluster.mount(), cluster.mount()
    stopped = threading.Event()
    saved_files: dict[str, bytes] = {}

    def write_files(rank: int) -> None:
        (first / str(rank)).mkdir()
        while not stopped.wait(0.01):
            name, contents = f"{rank}/{random.randbytes(8).hex()}", random.randbytes(20_000)
            (first / name).write_bytes(contents)
            saved_files[name] = contents

    with ThreadPoolExecutor(4) as pool:
        writers = [pool.submit(write_files, rank) for rank in range(4)]
        try:
            for node in ("meta-0", "storage-0", "meta-1", "storage-1", "meta-2"):
                for action in ("kill", "start"):
                    cluster.run_local(action, node)
                    minimum_count = len(saved_files) + 20
                    wait_until(lambda: len(saved_files) >= minimum_count or any(w.done() for w in writers),
                               f"writes continue after '{action} {node}'")
        finally:
            stopped.set()
        for writer in writers:
            writer.result()
    for name, contents in saved_files.items():
        assert (second / name).read_bytes() == contents


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_signal_ends_a_wait_for_a_paused_cluster(start_cluster: StartCluster, signal_number: int) -> None:
    cluster = start_cluster(storage_count=1)
    path = cluster.mount() / "file"
    cluster.run_local("pause", "meta-0")
    # A background job of a shell inherits an ignored SIGINT.
    source = ("import os, signal, sys\nsignal.signal(signal.SIGINT, signal.default_int_handler)\n"
              "os.stat(sys.argv[1])")
    with start_python(source, path) as process:
        wait_for_blocked_request(process)
        process.send_signal(signal_number)
        # Without the interruption the call would fail only after the shard timeout of 60 s.
        assert process.wait(45) == -signal_number
    cluster.run_local("resume", "meta-0")
    assert not path.exists()


def test_terminated_writer_exits_while_the_cluster_is_paused(start_cluster: StartCluster) -> None:
    source = ("import os, sys\nos.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b'buffered')\n"
              "print()\ninput()")
    cluster = start_cluster(storage_count=1)
    with start_python(source, cluster.mount() / "file") as process:
        process.stdout.readline()
        cluster.run_local("pause", "meta-0")
        process.terminate()
        assert process.wait(45) == -signal.SIGTERM
    cluster.run_local("resume", "meta-0")
    wait_until(lambda: cluster.read_file("/file") == b"buffered", "the write is saved")


def test_stop_signal_does_not_end_a_wait(start_cluster: StartCluster) -> None:
    cluster = start_cluster(storage_count=1)
    path = cluster.mount() / "file"
    cluster.write_file("/file", b"")
    cluster.run_local("pause", "meta-0")
    with start_python("import os, sys; os.stat(sys.argv[1])", path) as process:
        wait_for_blocked_request(process)
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        process.send_signal(signal.SIGCONT)
        time.sleep(11)  # A handled signal would end the wait after 10 s.
        cluster.run_local("resume", "meta-0")
        assert process.wait(COMMAND_TIMEOUT_S) == 0


APPEND_SCRIPT = """
import os, signal, sys
signal.signal(signal.SIGINT, lambda *_: None)
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC)
print("opened")
input()
os.write(descriptor, b"record")
os.close(descriptor)
"""


def test_handled_signal_does_not_repeat_an_append(start_cluster: StartCluster) -> None:
    cluster = start_cluster(storage_count=1)
    path = cluster.mount() / "file"
    with start_python(APPEND_SCRIPT, path) as process:
        assert process.stdout.readline() == "opened\n"
        cluster.run_local("pause", "meta-0")
        print(file=process.stdin, flush=True)
        wait_for_blocked_request(process)
        process.send_signal(signal.SIGINT)
        time.sleep(0.5)  # Python would repeat the write after EINTR.
        cluster.run_local("resume", "meta-0")
        assert process.wait(COMMAND_TIMEOUT_S) == 0
    assert path.read_bytes() == b"record"


def test_close_reports_a_full_cluster(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--capacity", "128M", storage_count=2)
    mount_point = cluster.mount()
    contents = random.randbytes(4 << 20)
    saved_paths = []
    with expect_error(errno.ENOSPC):
        for index in range(100):
            (mount_point / str(index)).write_bytes(contents)
            saved_paths.append(mount_point / str(index))
    assert saved_paths and all(path.read_bytes() == contents for path in saved_paths)


def test_read_waits_for_its_server_to_restart(start_cluster: StartCluster) -> None:
    cluster = start_cluster(storage_count=1)
    cluster.write_file("/file", b"contents")
    path = cluster.mount() / "file"
    cluster.run_local("kill", "storage-0")
    with ThreadPoolExecutor(1) as pool:
        contents = pool.submit(path.read_bytes)
        time.sleep(6)  # Longer than the commands wait.
        cluster.run_local("start", "storage-0")
        assert contents.result() == b"contents"


def test_unavailable_file_gives_eio_and_logs_the_cause(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(storage_count=1)
    cluster.write_file("/file", b"contents")
    mount_point = cluster.mount("--log-file", tmp_path / "log", "--unavailable-timeout", "1s")
    cluster.run_local("kill", "storage-0")
    with expect_error(errno.EIO):
        (mount_point / "file").read_bytes()
    assert "storage-0" in (tmp_path / "log").read_text()
    cluster.run_local("start", "storage-0")
    assert (mount_point / "file").read_bytes() == b"contents"


@pytest.mark.skipif(IS_SANITIZED, reason="shadow memory exceeds the address space limit")
def test_mount_is_refused_if_its_threads_cannot_start(shared_cluster, mount_point) -> None:
    limits = ["prlimit", f"--stack={16 << 30}", f"--as={15 << 30}"]
    result = subprocess.run([*limits, *make_command("mount", "--foreground", mount_point)],
                            env=shared_cluster.environment, capture_output=True, timeout=30)
    assert result.returncode > 0
    assert b"a mount needs 24 threads" in result.stderr
