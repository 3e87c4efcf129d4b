"""What a mount that was paused past its session timeout may still do."""

import contextlib
import fcntl
import os
import sqlite3
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import Cluster
from lock_support import SCRIPT_PREFIX, take_lock
from mount_support import mount_in_foreground, open_descriptor, pause_processes, start_python

# Arguments: the database, its journal mode and the kind of transaction.
SQLITE_SCRIPT = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.execute("PRAGMA journal_mode = " + sys.argv[2])
connection.execute("BEGIN " + sys.argv[3])
connection.execute("SELECT * FROM counter").fetchall()
print("ready")
input()
try:
    connection.execute("UPDATE counter SET value = value + 1")
    connection.execute("COMMIT")
except sqlite3.Error:
    print("refused")
connection.close()
"""
# Arguments: the lock file, and the directories that it guards.
GUARD_SCRIPT = SCRIPT_PREFIX + """
import errno, subprocess
def expect_refusal(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        assert error.errno == errno.EIO, error
    else:
        raise AssertionError(f"{function} succeeded for {arguments}")
lock_descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
take_lock(lock_descriptor, "posix")
descriptors = {path: os.open(f"{path}/data", os.O_WRONLY | os.O_CREAT | os.O_SYNC) for path in sys.argv[2:]}
print("ready")
input()
for path, descriptor in descriptors.items():
    expect_refusal(os.write, descriptor, b"late")
    expect_refusal(os.truncate, f"{path}/data", 0)
    expect_refusal(os.rename, f"{path}/data", f"{path}/moved")
    expect_refusal(os.unlink, f"{path}/data")
    assert subprocess.run(["rm", f"{path}/data"]).returncode != 0
os.close(lock_descriptor)  # It has no writes to save.
os.mkdir(f"{path}/recovered")
print("refused")
"""
# Arguments: the path prefix, the kind of lock, and the variant. Two parents exit in turn, as in daemon(7).
DAEMON_SCRIPT = SCRIPT_PREFIX + """
import ctypes, errno, mmap, threading, time
take_lock(os.open(sys.argv[1] + ".lock", os.O_RDWR | os.O_CREAT), sys.argv[2])
if sys.argv[3] == "mapping":
    mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 4)
if sys.argv[3] == "sibling":
    # The child is in the state that the exit of several threads can leave: reparented before the last close.
    SYS_CLONE3, CLONE_PARENT = 435, 0x8000
    if ctypes.PyDLL(None).syscall(SYS_CLONE3, (ctypes.c_uint64 * 8)(CLONE_PARENT), 64) != 0:
        os._exit(0)
for _ in range(0 if sys.argv[3] == "sibling" else 2):
    parent_id = os.getpid()
    if os.fork() != 0:
        for _ in range(16 if sys.argv[3] == "threads" else 0):
            threading.Thread(target=signal.pause).start()
        os._exit(0)
    while os.getppid() == parent_id:
        time.sleep(0.01)
if sys.argv[3] == "mapping":
    mapping[:] = b"late"  # After the loss of the lock, this page fault would give SIGBUS.
print("ready")
input()
try:
    if sys.argv[3] == "mapping":
        mapping.flush()
    else:
        with open(sys.argv[1], "w") as file:
            file.write("late")
except OSError as error:
    print(errno.errorcode[error.errno])
"""
# Runs DAEMON_SCRIPT as many times as its fourth argument says, each time with its own lock file.
DAEMON_GROUP_SCRIPT = SCRIPT_PREFIX + """
import ctypes, mmap, threading
def print(line):
    os.write(1, f"{line}\\n".encode())
input = sys.stdin.read
for index in range(int(sys.argv[4])):
    if os.fork() == 0:
        sys.argv[1] += f"/{index}"
        break
    os.wait()
else:
    sys.exit()
""" + DAEMON_SCRIPT
# Arguments: the lock file, the flock operation, and the file that the lock guards.
LOCK_HOLDER_SCRIPT = """
import fcntl, os, sys
lock_descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
fcntl.flock(lock_descriptor, int(sys.argv[2]))
print("ready")
input()
try:
    os.unlink(sys.argv[3])
except OSError:
    pass
"""
ROW_COUNT = 200


def insert_rows(path: Path) -> None:
    with contextlib.closing(sqlite3.connect(path, timeout=100)) as connection, connection:
        connection.execute("CREATE TABLE IF NOT EXISTS records (value BLOB UNIQUE)")
        connection.execute("CREATE TABLE IF NOT EXISTS counter AS SELECT 0 AS value")
        connection.executemany("INSERT INTO records VALUES (randomblob(200))", [()] * ROW_COUNT)


@pytest.mark.slow
def test_paused_sqlite_writer_leaves_no_journal(start_cluster: Callable[..., Cluster],
                                                mount_point: Path) -> None:
    cluster = start_cluster(storage_count=2)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    modes = [("DELETE", "EXCLUSIVE"), ("DELETE", "IMMEDIATE"), ("DELETE", "DEFERRED"),
             ("TRUNCATE", "IMMEDIATE"), ("PERSIST", "EXCLUSIVE")]
    with contextlib.ExitStack() as stack:
        writers = {}
        for mode in modes:
            name = "-".join(mode)
            insert_rows(directory / name)
            writers[name] = stack.enter_context(start_python(SQLITE_SCRIPT, mount_point / name, *mode))
            assert writers[name].stdout.readline() == "ready\n"
        with pause_processes(mount_process.pid):
            for name in writers:
                insert_rows(directory / name)
        for name, writer in writers.items():
            assert writer.communicate("\n")[0] == "refused\n"
            with contextlib.closing(sqlite3.connect(directory / name)) as connection:
                assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
                assert connection.execute("SELECT count(*) FROM records").fetchall() == [(2 * ROW_COUNT,)]


@pytest.mark.slow
def test_process_that_lost_a_lock_changes_no_file(start_cluster: Callable[..., Cluster],
                                                  mount_point: Path) -> None:
    cluster = start_cluster(storage_count=2)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    names = list(map(str, range(8)))
    for name in names:
        cluster.run("mkdir", f"ridge:/{name}")
    with start_python(GUARD_SCRIPT, mount_point / "0/lock", *(mount_point / name for name in names)) as owner:
        assert owner.stdout.readline() == "ready\n"
        with pause_processes(mount_process.pid), open(directory / "0/lock", "w") as lock_file:
            take_lock(lock_file.fileno(), "posix")
            for name in names:
                (directory / name / "data").write_bytes(b"next")
        assert owner.communicate("\n")[0] == "refused\n"
    assert all((directory / name / "data").read_bytes() == b"next" for name in names)


@pytest.mark.slow
@pytest.mark.parametrize(("kind", "variant"), [
    ("flock", "write"), ("ofd", "write"), ("flock", "mapping"), ("flock", "threads"), ("flock", "sibling")])
def test_daemon_that_lost_an_inherited_lock_is_fenced(start_cluster: Callable[..., Cluster], kind: str,
                                                      variant: str, mount_point: Path) -> None:
    cluster = start_cluster(storage_count=2)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    (directory / "data").write_bytes(b"init")
    with start_python(DAEMON_SCRIPT, mount_point / "data", kind, variant) as daemon:
        assert daemon.stdout.readline() == "ready\n"
        daemon.wait()  # For the first parent, which stays in /proc until then.
        with pause_processes(mount_process.pid), open(directory / "data.lock", "w") as lock_file:
            take_lock(lock_file.fileno(), kind)
            (directory / "data").write_bytes(b"next")
        assert daemon.communicate("\n")[0] == "EIO\n"
    assert (directory / "data").read_bytes() == b"next"


@pytest.mark.slow
def test_every_daemon_of_a_threaded_parent_is_fenced(start_cluster, mount_point):
    """The exit of the parent's threads races with the mount's search for its children."""
    cluster = start_cluster(storage_count=2)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    daemon_count = 200
    with start_python(DAEMON_GROUP_SCRIPT, mount_point, "flock", "threads", daemon_count) as daemons:
        for _ in range(daemon_count):
            assert daemons.stdout.readline() == "ready\n"
        daemons.wait()
        with pause_processes(mount_process.pid):
            for index in range(daemon_count):
                with open_descriptor(directory / f"{index}.lock", os.O_RDWR) as descriptor:
                    take_lock(descriptor, "flock")
        assert daemons.communicate("")[0].count("EIO\n") == daemon_count


@pytest.mark.slow
def test_unlinked_file_outlasts_the_session(start_cluster: Callable[..., Cluster], mount_point: Path) -> None:
    cluster = start_cluster(storage_count=2)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    with (open_descriptor(mount_point / "scratch", os.O_RDWR | os.O_CREAT | os.O_SYNC) as descriptor,
          open(mount_point / "lock", "w") as lock_file, open(directory / "lock", "w") as other_lock_file):
        os.write(descriptor, b"saved")
        (mount_point / "scratch").unlink()
        take_lock(lock_file.fileno(), "flock")
        with pause_processes(mount_process.pid):
            take_lock(other_lock_file.fileno(), "flock")
            (directory / "later-change").touch()
        with pytest.raises(OSError):
            fcntl.flock(lock_file, fcntl.LOCK_UN)
        assert os.pread(descriptor, 10, 0) == b"saved"


def check_lost_lock_guards_file(mount_pid, mount_point, other_mount_point, operation):
    with start_python(LOCK_HOLDER_SCRIPT, mount_point / "lock", operation, mount_point / "data") as holder:
        assert holder.stdout.readline() == "ready\n"
        with pause_processes(mount_pid), open(other_mount_point / "lock", "w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            (other_mount_point / "data").write_bytes(b"next")
        holder.communicate("\n")
        assert holder.returncode == 0
    assert sorted(os.listdir(other_mount_point)) == ["data", "lock"]


@pytest.mark.slow
def test_process_that_lost_a_shared_lock_changes_no_file(start_cluster, mount_point):
    cluster = start_cluster(storage_count=2)
    mount_process = mount_in_foreground(cluster, mount_point)
    check_lost_lock_guards_file(mount_process.pid, mount_point, cluster.mount(), fcntl.LOCK_SH)


@pytest.mark.slow
def test_open_file_survives_an_unlink_after_the_session_expired(start_cluster, mount_point):
    cluster = start_cluster(storage_count=2)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    (directory / "file").write_bytes(b"saved")
    with (open_descriptor(mount_point / "file", os.O_RDONLY) as reader,
          open(mount_point / "lock", "w") as lock_file, open(directory / "lock", "w") as other_lock_file):
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        with pause_processes(mount_process.pid):
            # It returns when the session of the paused mount has expired.
            fcntl.flock(other_lock_file, fcntl.LOCK_EX)
            (directory / "file").unlink()
        with pytest.raises(OSError):
            fcntl.flock(lock_file, fcntl.LOCK_UN)
        assert os.pread(reader, 10, 0) == b"saved"
