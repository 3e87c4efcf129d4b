"""`ridge limit`, and the sharing of a metadata thread. Durations have only lower bounds, from the caps."""

import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import RIDGE, repeat_in_background, wait_until
from test_backup import restore_node
from test_security import create_user, make_public_directory

MIB = 1 << 20


def measure_seconds(action):
    start_time = time.monotonic()
    action()
    return time.monotonic() - start_time


def test_limits_are_listed_audited_and_restored(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2)
    cluster.run("limit", "set", "--user", 4001, "--operations", 100)
    cluster.run("limit", "set", "--user", 4001, "--bandwidth", "2M")
    cluster.run("limit", "set", "--job", "71", "--operations", 5)
    cluster.run("limit", "set", "--job", "72", "--operations", 5)
    cluster.run("limit", "remove", "--job", "72")
    expected_rows = [
        {"user_id": None, "job_id": "71", "operations_per_second": 5, "bytes_per_second": None},
        {"user_id": 4001, "job_id": None, "operations_per_second": 100, "bytes_per_second": 2 * MIB}]
    assert cluster.run_json("limit", "list") == expected_rows
    user = create_user(cluster, 4001)
    user.run("limit", "remove", "--user", 4001, exit_code=1)
    assert b"limit remove" in cluster.run("audit").stdout

    cluster.run("backup", "create", tmp_path / "backup")
    cluster.run_local("wipe", "meta-0")
    restore_node(cluster, "meta-0", tmp_path / "backup")
    cluster.run_local("start", "meta-0")
    assert cluster.run_json("limit", "list") == expected_rows
    cluster.run("limit", "remove", "--job", "71")
    assert cluster.run_json("limit", "list") == expected_rows[1:]


@pytest.mark.parametrize("arguments", [
    ["--operations", "5"], ["--user", "1"], ["--user", "1", "--job", "2", "--operations", "5"],
    ["--job", "", "--operations", "5"], ["--user", "1", "--operations", "-5"],
    ["--user", "1", "--bandwidth", "x"]])
def test_invalid_limit_is_a_usage_error(shared_cluster, arguments):
    shared_cluster.run("limit", "set", *arguments, exit_code=2)


def test_bandwidth_cap_covers_all_processes_of_a_user(start_cluster):
    cluster = start_cluster(storage_count=2)
    make_public_directory(cluster, "/public")
    user = create_user(cluster, 4001)
    cluster.run("limit", "set", "--user", 4001, "--bandwidth", "1M")
    contents = os.urandom(MIB // 2)

    def copy_and_read(index):
        user.run("cp", "-", f"ridge:/public/{index}", stdin=contents)
        assert user.run("cat", f"ridge:/public/{index}").stdout == contents

    with ThreadPoolExecutor() as executor:
        assert measure_seconds(lambda: list(executor.map(copy_and_read, range(4)))) > 3.5


COPY_SOURCE = """
import os
source, destination = os.open("source", os.O_RDONLY), os.open("copy", os.O_WRONLY | os.O_CREAT)
while os.copy_file_range(source, destination, 1 << 20):
    pass
"""


@pytest.mark.parametrize(("command", "uses_mount_before_execve"), [
    pytest.param(["dd", "if=source", "of=copy", "bs=1M", "status=none"], True, id="execve"),
    pytest.param(["cp", "source", "copy"], False, id="cp"),
    pytest.param([sys.executable, "-c", COPY_SOURCE], False, id="copy_file_range"),
    pytest.param([RIDGE, "mirror", "read", "--mirror-id", "1", "ridge:/source"], False, id="mirror read")])
def test_bandwidth_cap_of_a_job_delays_each_transfer(start_cluster, command, uses_mount_before_execve):
    cluster = start_cluster(storage_count=2)
    cluster.write_file("/source", os.urandom(32 * MIB))
    cluster.run("limit", "set", "--job", "71", "--bandwidth", "64K")
    mount_point = cluster.mount()
    # Popen calls chdir(2) before execve(2), without SLURM_JOB_ID. env(1) calls it with the variable.
    with subprocess.Popen(
        ["env", "-C", mount_point, *command], cwd=mount_point if uses_mount_before_execve else None,
        env=cluster.environment | {"SLURM_JOB_ID": "71"}, stdout=subprocess.DEVNULL
    ) as process:
        try:
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(3)
        finally:
            cluster.run("limit", "remove", "--job", "71")
        assert process.wait(120) == 0


def test_operation_cap_of_a_job_applies_on_a_mount(start_cluster):
    cluster = start_cluster(storage_count=2)
    cluster.run("limit", "set", "--job", "71", "--operations", 50)
    mount_point = cluster.mount()
    command = ["mkdir", *(mount_point / str(index) for index in range(100))]
    environment = cluster.environment | {"SLURM_JOB_ID": "71"}
    assert measure_seconds(lambda: subprocess.run(command, env=environment, check=True)) > 1.5
    assert len(os.listdir(mount_point)) == 100
    command = [RIDGE, "stat", *(f"ridge:/{index}" for index in range(100))]
    assert measure_seconds(lambda: subprocess.run(command, env=environment, check=True)) > 1.5


def test_capped_reader_blocks_no_writer_and_can_be_killed(start_cluster):
    cluster = start_cluster(storage_count=2)
    cluster.write_file("/file", bytes(8 * MIB))
    # At this rate the readers would need months.
    cluster.run("limit", "set", "--job", "71", "--bandwidth", 1)
    reader_mount, writer_mount = cluster.mount(), cluster.mount()
    command = ["dd", f"if={reader_mount}/file", "of=/dev/null", "bs=64k", "status=none"]
    readers = [subprocess.Popen(command, env=cluster.environment | {"SLURM_JOB_ID": "71"}) for _ in range(2)]
    try:
        wait_until(lambda: any(row["read_bytes"] > 0 for row in cluster.run_json("top")[0]["jobs"]),
                   "the readers have started")
        readers[0].kill()
        readers[0].wait(timeout=120)
        assert readers[1].poll() is None
        with open(writer_mount / "file", "r+b") as file:
            file.write(b"x" * (8 * MIB))
            file.flush()
            os.fsync(file.fileno())
        assert (reader_mount / "file").read_bytes() == b"x" * (8 * MIB)
        cluster.run("limit", "remove", "--job", "71")
        assert readers[1].wait(timeout=120) == 0
    finally:
        for reader in readers:
            reader.kill()


def test_scans_and_requests_both_progress(start_cluster):
    cluster = start_cluster(storage_count=2)
    mount_point = cluster.mount()
    (mount_point / "tree").mkdir()
    for index in range(600):
        (mount_point / "tree" / str(index)).write_bytes(b"x")
    has_created = threading.Event()

    def create_and_remove():
        (mount_point / "file").write_bytes(b"contents")
        assert (mount_point / "file").read_bytes() == b"contents"
        (mount_point / "file").unlink()
        has_created.set()

    with repeat_in_background(create_and_remove), repeat_in_background(mount_point.stat):
        assert has_created.wait(120)
        cluster.run("fsck")
        cluster.run("rm", "-r", "ridge:/tree")
    assert os.listdir(mount_point) == []
