"""A mount that outlives `backup restore` must report the restored files, and the undone writes."""

import contextlib
import os
import time
from pathlib import Path

import pytest
from harness import Cluster, wait_until
from mount_support import open_descriptor, start_python

pytestmark = [pytest.mark.slow, pytest.mark.parametrize("mode", ["noleases", "leases"])]

LEASE_EXPIRY_TIME_S = 4
# Each subprocess of the test would close its copy of a writable descriptor, which waits for the cluster.
WRITER_SCRIPT = """
import errno, os, sys
appended, unchanged = (os.open(f"{sys.argv[1]}/{name}", os.O_RDWR) for name in ("appended", "unchanged"))
copy = os.open(f"{sys.argv[2]}/copy", os.O_WRONLY | os.O_CREAT)
for expression in sys.stdin:
    try:
        print(eval(expression))
    except OSError as error:
        print(errno.errorcode[error.errno])
"""


def restore_backup(cluster: Cluster, backup_path: Path) -> None:
    cluster.restore_backup(backup_path)
    time.sleep(LEASE_EXPIRY_TIME_S)


@pytest.mark.parametrize("is_open", [True, False])
def test_stat_returns_the_restored_size(start_cluster, tmp_path, mode: str, is_open: bool) -> None:
    cluster = start_cluster(storage_count=2)
    path = cluster.mount("-o", mode) / "file"
    path.write_bytes(b"a" * 100)
    cluster.wait_for_resync()
    cluster.run("backup", "create", tmp_path / "backup")
    with open(path, "ab") as file:
        file.write(b"b" * 200)
    with open_descriptor(path, os.O_RDONLY) if is_open else contextlib.nullcontext():
        assert path.stat().st_size == 300
        restore_backup(cluster, tmp_path / "backup")
        assert cluster.read_file("/file") == b"a" * 100
        assert path.stat().st_size == 100


def test_descriptors_follow_a_restore(start_cluster, tmp_path, mode: str) -> None:
    cluster = start_cluster(storage_count=2)
    root = cluster.mount("-o", mode)
    for name in ("appended", "unchanged"):
        (root / name).write_bytes(b"a" * 100)
    with start_python(WRITER_SCRIPT, root, tmp_path) as writer:
        def evaluate(expression: str) -> str:
            print(expression, file=writer.stdin, flush=True)
            return writer.stdout.readline().strip()

        assert evaluate("os.pwrite(unchanged, b'b' * 200, 100)") == "200"
        wait_until(lambda: len(cluster.read_file("/unchanged")) == 300, "the save before the backup")
        cluster.wait_for_resync()
        cluster.run("backup", "create", tmp_path / "backup")
        assert evaluate("os.pwrite(appended, b'b' * 200, 100)") == "200"
        wait_until(lambda: len(cluster.read_file("/appended")) == 300, "the save after the backup")
        assert evaluate("os.sendfile(copy, appended, 0, 1000)") == "300"
        restore_backup(cluster, tmp_path / "backup")
        # No call has asked the mount for the size.
        assert evaluate("os.sendfile(copy, appended, 0, 1000)") == "100"
        assert evaluate("os.lseek(appended, 0, os.SEEK_END)") == "100"
        assert evaluate("os.fsync(appended)") == "EIO"
        assert evaluate("os.fsync(unchanged)") == "None"
        assert evaluate("os.pwrite(appended, b'c' * 200, 100)") == "200"
        assert evaluate("os.fsync(appended)") == "None"
    assert cluster.read_file("/appended") == b"a" * 100 + b"c" * 200
