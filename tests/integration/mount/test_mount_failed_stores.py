"""What a shared mapping contains after the save of its stores has failed."""

import contextlib
import os
import signal
import sqlite3
import subprocess

import pytest
from harness import COMMAND_TIMEOUT_S, wait_until
from known_issues import check_outcome
from mount_support import (OPEN_OUTSIDE_QUOTA_SOURCE, PYTHON, kill_mount, mount_in_foreground, run_program,
                           start_python)

SCRIPT_PREFIX = OPEN_OUTSIDE_QUOTA_SOURCE + """
import contextlib, ctypes, fcntl, mmap, os, resource, sqlite3, sys, threading
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
# A lock owner would get EDQUOT from the write. The thread is another owner, and closes no descriptor.
def exceed_quota(descriptor):
    CLONE_FILES = 0x400
    written = threading.Event()
    def write_as_other_owner():
        assert ctypes.CDLL(None).unshare(CLONE_FILES) == 0
        os.pwrite(descriptor, b"n", 2 << 20)
        written.set()
        threading.Event().wait()
    threading.Thread(target=write_as_other_owner, daemon=True).start()
    assert written.wait(60)
"""
STORE_SCRIPT = """
descriptor = open_outside_quota(sys.argv[1], os.O_RDWR)
mapping = mmap.mmap(descriptor, 8192)
fcntl.lockf(descriptor, fcntl.LOCK_EX)
mapping[:3] = b"new"
exceed_quota(descriptor)
try:
    {report}
except OSError:
    print(mapping[4096:4099].decode(), os.pread(descriptor, 3, 0).decode(), flush=True)
print(mapping[:3].decode())
"""
LOAD_SCRIPT = "print(mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)[0])"
# SQLite stores the header of a commit into the mapping of this file, and ignores the result of its unlock.
SQLITE_SCRIPT = """
database = sqlite3.connect(sys.argv[1], isolation_level=None)
database.executescript("pragma journal_mode=wal; pragma synchronous=full; create table steps(id)")
descriptor = open_outside_quota(sys.argv[1] + "-shm", os.O_WRONLY)
for row_id in range(3):
    database.executescript(f"begin immediate; insert into steps values({row_id})")
    if row_id == 1:
        exceed_quota(descriptor)
    database.execute("commit")
    print(row_id, flush=True)
"""


@pytest.fixture
def path(shared_cluster, shared_mounts, store_directory):
    shared_cluster.run("quota", "set", f"ridge:{store_directory}", "--bytes", "1M")
    return shared_mounts[0] / store_directory[1:] / "file"


def run_script(source, path):
    return subprocess.run([PYTHON, "-c", SCRIPT_PREFIX + source, path], stdout=subprocess.PIPE, text=True,
                          timeout=COMMAND_TIMEOUT_S)


@pytest.mark.parametrize("report, expected_exit_code, expected_output", [
    ("fcntl.lockf(descriptor, fcntl.LOCK_UN)", -signal.SIGBUS, "ooo ooo\n"),
    ("mapping.flush()", 0, "ooo ooo\nooo\n"),
], ids=["unlock", "msync"])
def test_mapping_loses_its_stores_only_after_a_failed_msync(path, report, expected_exit_code,
                                                            expected_output):
    path.write_bytes(b"o" * 8192)
    result = run_script(STORE_SCRIPT.format(report=report), path)
    assert (result.returncode, result.stdout) == (expected_exit_code, expected_output)
    assert run_script(LOAD_SCRIPT, path).stdout == "111\n"


def test_stores_that_only_close_reports_fail_reads_until_a_dismissal(shared_cluster, store_directory, path):
    path.write_bytes(b"o" * 8192)
    report = """with contextlib.suppress(OSError):
        os.close(os.dup(descriptor))
    print(mapping[4096:4099].decode(), flush=True)"""
    result = run_script(STORE_SCRIPT.format(report=report), path)
    assert (result.returncode, result.stdout) == (-signal.SIGBUS, "ooo\n")
    wait_until(lambda: shared_cluster.get_layout(f"{store_directory}/file")["failed_save"] == "mapped-stores",
               "the release has raised the flag")
    assert run_script(LOAD_SCRIPT, path).returncode == -signal.SIGBUS
    shared_cluster.run("lost", "dismiss", path)
    assert run_script(LOAD_SCRIPT, path).stdout == "111\n"


@pytest.mark.parametrize("command", [("cp", "file", "{}"), ("cp", "--sparse=always", "file", "{}"),
                                     ("mv", "file", "{}"), ("tar", "--sparse", "-cf", "{}", "file")],
                         ids=["cp", "sparse-cp", "mv", "tar"])
def test_sparse_copy_fails_after_lost_stores(shared_cluster, store_directory, path, tmp_path, command):
    path.touch()
    os.truncate(path, 1 << 19)
    run_script(STORE_SCRIPT.format(report="os._exit(0)"), path)
    wait_until(lambda: shared_cluster.get_layout(f"{store_directory}/file").get("failed_save")
               == "mapped-stores", "the release has raised the flag")
    result = subprocess.run([word.format(tmp_path / "copy") for word in command], cwd=path.parent,
                            capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)
    assert result.returncode != 0 and "Input/output error" in result.stderr
    with open(path, "rb") as file, pytest.raises(OSError, match="Input/output error"):
        os.lseek(file.fileno(), 0, os.SEEK_DATA)


def test_saved_write_replaces_discarded_stores(path):
    path.write_bytes(b"o" * 8192)
    report = """with contextlib.suppress(OSError):
        fcntl.lockf(descriptor, fcntl.LOCK_UN)
    os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_SYNC), b"w" * 4096)"""
    assert run_script(STORE_SCRIPT.format(report=report), path).stdout == "www\n"


def test_sqlite_keeps_a_commit_whose_index_was_not_saved(path):
    confirmed_ids = {int(row_id) for row_id in run_script(SQLITE_SCRIPT, path).stdout.split()}
    assert 0 in confirmed_ids
    with contextlib.closing(sqlite3.connect(path)) as database:
        assert confirmed_ids <= {row_id for row_id, in database.execute("select id from steps")}


KILLED_WRITER_SCRIPT = """
database = sqlite3.connect(sys.argv[1], isolation_level=None)
database.executescript("pragma journal_mode=wal; create table steps as select 1 as id; pragma cache_size=1")
database.executescript("begin; insert into steps values(zeroblob(100000))")
os.pwrite(os.open(sys.argv[1] + "-shm", os.O_WRONLY), b"new", 0)
for suffix in ("-shm", "-wal"):
    exceed_quota(open_outside_quota(sys.argv[1] + suffix, os.O_WRONLY))
os._exit(0)
"""
QUERY_SCRIPT = "print(sqlite3.connect(sys.argv[1]).execute('select id from steps').fetchall())"


def list_flagged_names(cluster, directory):
    return sorted(os.path.basename(file["path"]) for file in cluster.run_json("lost", "list")
                  if file["path"].startswith(directory + "/"))


def test_database_of_a_killed_writer_opens(shared_cluster, store_directory, path):
    assert run_script(KILLED_WRITER_SCRIPT, path).returncode == 0
    assert list_flagged_names(shared_cluster, store_directory) == ["file-shm", "file-wal"]
    assert run_script(QUERY_SCRIPT, path).stdout == "[(1,)]\n"


def test_exit_by_sigbus_keeps_the_saved_bytes_of_other_files(shared_cluster, store_directory, path):
    path.write_bytes(b"o" * 8192)
    report = """log_descriptor = open_outside_quota(sys.argv[1] + ".log", os.O_WRONLY | os.O_CREAT)
    exceed_quota(log_descriptor)
    fcntl.lockf(descriptor, fcntl.LOCK_UN)"""
    assert run_script(STORE_SCRIPT.format(report=report), path).returncode == -signal.SIGBUS
    assert path.with_suffix(".log").read_bytes() == b""
    assert list_flagged_names(shared_cluster, store_directory) == ["file", "file.log"]


# It waits for a line before the commit's unlock of the WAL write lock, which is byte 120 of the -shm file.
DELAYED_UNLOCK_SCRIPT = SCRIPT_PREFIX + """
import ctypes, struct
database = sqlite3.connect(sys.argv[1], isolation_level=None)
database.executescript("pragma journal_mode=wal; pragma synchronous=full; create table steps(id)")
libc, library = ctypes.CDLL(None), ctypes.CDLL("libsqlite3.so.0")
@ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_void_p)
def call_fcntl(descriptor, command, address):
    if command == fcntl.F_SETLK:
        if struct.unpack("hhq", ctypes.string_at(address, 16)) == (fcntl.F_UNLCK, os.SEEK_SET, 120):
            print("unlocking")
            input()
    return libc.fcntl(descriptor, command, ctypes.c_void_p(address))
SET_SYSTEM_CALL_INDEX = 18  # Of xSetSystemCall in struct sqlite3_vfs, in pointers.
library.sqlite3_vfs_find.restype = ctypes.POINTER(ctypes.CFUNCTYPE(ctypes.c_int))
file_system = library.sqlite3_vfs_find(None)
assert file_system[SET_SYSTEM_CALL_INDEX](file_system, b"fcntl", call_fcntl) == 0
database.execute("insert into steps values(1)")
print("committed")
os._exit(0)
"""


@pytest.mark.slow
@pytest.mark.parametrize("restart_count", [0, 1, 2])
def test_commit_survives_a_kill_and_restart_of_the_mount(start_cluster, mount_point, restart_count):
    cluster = start_cluster(storage_count=1)
    mount_process = mount_in_foreground(cluster, mount_point)
    with start_python(DELAYED_UNLOCK_SCRIPT, mount_point / "database") as writer:
        assert writer.stdout.readline() == "unlocking\n"
        kill_mount(mount_process)
        assert writer.communicate("\n")[0] == "committed\n"
    run_program("fusermount3", "-u", "-z", mount_point)
    if restart_count == 2:
        mount_process = mount_in_foreground(cluster, mount_point)
        assert (mount_point / "database").exists()
        kill_mount(mount_process)
        run_program("fusermount3", "-u", "-z", mount_point)
    if restart_count > 0:
        mount_in_foreground(cluster, mount_point)
    else:
        mount_point = cluster.mount()
    with contextlib.closing(sqlite3.connect(mount_point / "database")) as database:
        check_outcome(database.execute("select id from steps").fetchall(), [(1,)])
