"""Calls whose requests wait for `ridge limit` between two steps of the kernel."""

import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from mount_support import open_descriptor, requires_root

pytestmark = [requires_root, pytest.mark.slow]

USER_ID = 2001
# argv: mount point, directory, thread count, statement. The threads keep the user's account in debt. After a
# line on stdin, it runs the statement in the directory and prints "ok" or the name of the errno.
JOB_SCRIPT = """
import errno, os, sys, threading
mount_point, directory, thread_count, statement = sys.argv[1:]
def send_requests():
    while True:
        os.listxattr(f"{mount_point}/load")
os.chdir(directory)
print("ready", flush=True)
sys.stdin.readline()
for _ in range(int(thread_count)):
    threading.Thread(target=send_requests, daemon=True).start()
sys.stdin.readline()
try:
    exec(statement)
    print("ok", flush=True)
except OSError as error:
    print(errno.errorcode[error.errno], flush=True)
os._exit(0)
"""


def start_job(mount_point, directory, thread_count, statement, *descriptors):
    # USER_ID may not search pytest's directories.
    descriptor = os.open(mount_point, os.O_PATH)
    root = f"/proc/self/fd/{descriptor}"
    arguments = [root, f"{root}/{directory}", str(thread_count), statement]
    job = subprocess.Popen([sys.executable, "-c", JOB_SCRIPT, *arguments],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1, cwd="/",
                           user=USER_ID, group=USER_ID, extra_groups=[], pass_fds=[descriptor, *descriptors])
    os.close(descriptor)
    assert job.stdout.readline() == "ready\n"
    return job


def race_renames(cluster, capped_mount, other_mount, name):
    """Renames one file on both mounts, and returns the number of successful calls."""
    (other_mount / name).mkdir()
    (other_mount / name / "new").touch()
    # The mount assumes that a target is absent unless it has used the name.
    (capped_mount / name / "claimed").touch()
    (capped_mount / name / "claimed").unlink()
    os.chown(other_mount / name, USER_ID, USER_ID)
    job = start_job(capped_mount, name, 30, "os.rename('new', 'claimed')")
    cluster.run("limit", "set", "--user", USER_ID, "--operations", 10)
    job.stdin.write("\n")
    # An uncapped reader keeps the source's name in the kernel's cache.
    with ThreadPoolExecutor() as executor:
        is_stopping = threading.Event()

        def poll_source():
            while not is_stopping.wait(0.002):
                os.access(capped_mount / name / "new", os.F_OK)

        executor.submit(poll_source)
        time.sleep(5)
        job.stdin.write("\n")
        time.sleep(0.3)
        is_stopping.set()
        try:
            os.rename(other_mount / name / "new", other_mount / name / "claimed")
            other_result = "ok"
        except FileNotFoundError:
            other_result = "ENOENT"
        results = [job.communicate()[0].strip(), other_result]
    assert set(results) <= {"ok", "ENOENT"}
    cluster.run("limit", "remove", "--user", USER_ID)
    return results.count("ok")


@pytest.mark.parametrize("option", ["leases", "noleases"])
def test_capped_rename_succeeds_once(start_cluster, option):
    cluster = start_cluster(storage_count=3)
    capped_mount, other_mount = cluster.mount("-o", option), cluster.mount("-o", "noleases")
    (other_mount / "load").touch()
    success_counts = [race_renames(cluster, capped_mount, other_mount, f"queue-{index}")
                      for index in range(8)]
    assert success_counts == [1] * 8


def test_capped_rename_follows_a_move(start_cluster):
    cluster = start_cluster(storage_count=3)
    capped_mount, other_mount = cluster.mount("-o", "leases"), cluster.mount("-o", "noleases")
    (other_mount / "load").touch()
    for name in (f"tree-{index}" for index in range(5)):
        (other_mount / name / "outer/inner").mkdir(parents=True)
        for path in (name, f"{name}/outer", f"{name}/outer/inner"):
            os.chown(other_mount / path, USER_ID, USER_ID)
        with open_descriptor(capped_mount / name / "outer/inner", os.O_PATH) as inner:
            job = start_job(capped_mount, name, 30, f"os.rename('outer', 'moved', dst_dir_fd={inner})", inner)
            os.rename(other_mount / name / "outer/inner", other_mount / name / "inner")
            cluster.run("limit", "set", "--user", USER_ID, "--operations", 10)
            job.stdin.write("\n")
            for _ in range(1500):
                os.access(capped_mount / name / "outer", os.F_OK)
                os.fstat(inner)
                time.sleep(0.002)
            job.stdin.write("\n")
            assert job.communicate()[0].strip() == "ok"
            cluster.run("limit", "remove", "--user", USER_ID)


def test_capped_create_opens_a_read_only_file(start_cluster):
    cluster = start_cluster(storage_count=3)
    mount_point = cluster.mount("-o", "noleases")
    (mount_point / "load").touch()

    def create_files(thread_index):
        for index in range(20):
            with open(mount_point / f"file-{thread_index}-{index}", "w"):
                time.sleep(0.01)

    # Concurrent creates in one directory make the mount overlap all later ones.
    with ThreadPoolExecutor(6) as executor:
        list(executor.map(create_files, range(6)))
    # Each request then waits for 35 s.
    job = start_job(mount_point, ".", 70, "os.open('object', os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o444)")
    cluster.run("limit", "set", "--user", USER_ID, "--operations", 2)
    job.stdin.write("\n")
    time.sleep(3)
    job.stdin.write("\n")
    assert job.communicate()[0].strip() == "ok"
