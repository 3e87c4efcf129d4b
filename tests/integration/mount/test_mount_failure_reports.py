"""Which calls report a failed save, and when its file is flagged instead."""

import ctypes
import errno
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import COMMAND_TIMEOUT_S, Cluster, make_command, wait_until
from kernel_reads import SUBMIT_LIBAIO_FSYNC
from mount_support import (OPEN_OUTSIDE_QUOTA_SOURCE, PYTHON, expect_error, is_mounted, libc,
                           mount_in_foreground, requires_root, run_program, start_python,
                           wait_for_blocked_request)

OLD_CONTENTS = b"o" * 4096
SCRIPT_FUNCTIONS = OPEN_OUTSIDE_QUOTA_SOURCE + """
import errno, mmap, os, subprocess, sys
def expect_failure(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        assert error.errno == errno.EDQUOT, error
    else:
        raise AssertionError(f"{function} succeeded")
def run_child(function, *arguments):
    if os.fork() == 0:
        try:
            function(*arguments)
        finally:
            os._exit(0)
    os.wait()
def wait_for_failure():
    run_child(os.getpid)
"""
# Each script has overwritten the file's first bytes, and extended it past its quota.
SCRIPT_PREFIX = SCRIPT_FUNCTIONS + """
descriptor = open_outside_quota(sys.argv[1], os.O_RDWR)
os.pwrite(descriptor, b"n" * 500_000, 4096)
os.pwrite(descriptor, b"n" * 100, 0)
"""
REPORTING_SCRIPTS = {
    "child executes": "subprocess.run(['true']); expect_failure(os.fsync, descriptor)",
    "child exits": "run_child(os.getpid); expect_failure(os.close, descriptor)",
    "duplicate is replaced": "os.dup2(1, os.dup(descriptor)); expect_failure(os.close, descriptor)",
    "ftruncate": "wait_for_failure(); os.ftruncate(descriptor, 4096); expect_failure(os.close, descriptor)",
    "other descriptor writes": """
wait_for_failure()
with open(sys.argv[1], "r+b", buffering=0) as file:
    file.write(b"oo")
    assert os.pread(file.fileno(), 2, 0) == b"oo"
expect_failure(os.close, descriptor)
""",
    "parent exits": """
reader, writer = os.pipe()
if os.fork() != 0:
    os._exit(0)
os.close(writer)
os.read(reader, 1)
expect_failure(os.fsync, descriptor)
""",
}
# The kernel writes the store back through the handle of the idle process, which has mapped the file last.
MAPPING_SCRIPT_PREFIX = SCRIPT_FUNCTIONS + """
descriptor = open_outside_quota(sys.argv[1], os.O_RDWR)
mapping = mmap.mmap(descriptor, 4096)
idle_process = subprocess.Popen([sys.executable, "-uc", '''
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 4096)
print(mapping[0] if sys.argv[2] == "True" else 0)
sys.stdin.read()
os._exit(0)
''', sys.argv[1], sys.argv[2]], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
idle_process.stdout.readline()
mapping[:3] = b"new"
def exceed_quota():
    os.pwrite(descriptor, b"n" * 500_000, 4096)
"""
UNMAPPING_SCRIPT = """
import ctypes
# Unlike mapping.close(), this closes no descriptor first.
assert ctypes.CDLL(None).munmap(ctypes.byref(ctypes.c_char.from_buffer(mapping)), ctypes.c_size_t(4096)) == 0
exceed_quota()
expect_failure(os.fsync, descriptor)
idle_process.communicate()
os._exit(0)
"""


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """Has /limited/file, under a quota."""
    cluster = start_cluster(storage_count=2)
    cluster.run("mkdir", "ridge:/limited")
    cluster.write_file("/limited/file", OLD_CONTENTS)
    cluster.run("quota", "set", "ridge:/limited", "--bytes", "64K")
    return cluster


def run_writer(mount_point: Path, source: str) -> None:
    run_program(PYTHON, "-c", SCRIPT_PREFIX + source, mount_point / "limited/file")


def wait_for_flag(cluster: Cluster, expected: str = "writes") -> None:
    wait_until(lambda: cluster.get_layout("/limited/file").get("failed_save") == expected,
               "the file is flagged", timeout_s=30)


def unmount_and_read(cluster: Cluster, mount_point: Path, process: subprocess.Popen[bytes]) -> bytes:
    """The mount sends all of its flags before it exits."""
    run_program("fusermount3", "-u", "-z", mount_point)
    process.wait(COMMAND_TIMEOUT_S)
    return cluster.read_file("/limited/file")


@pytest.mark.parametrize("name", REPORTING_SCRIPTS)
def test_reported_failure_keeps_the_saved_bytes(cluster: Cluster, mount_point: Path, name: str) -> None:
    process = mount_in_foreground(cluster, mount_point)
    run_writer(mount_point, REPORTING_SCRIPTS[name])
    assert unmount_and_read(cluster, mount_point, process) == OLD_CONTENTS


@pytest.mark.parametrize("source, is_flagged", [
    ("expect_failure(os.fsync, descriptor); expect_failure(os.close, descriptor)", False),
    ("import fcntl; expect_failure(fcntl.flock, descriptor, fcntl.LOCK_UN)", True),
    ("expect_failure(os.pwritev, descriptor, [b'n'], 0, os.RWF_DSYNC)", False),
    ("expect_failure(os.close, descriptor)", True),
    ("os._exit(0)", True),
], ids=["fsync", "unlock", "write", "close", "exit"])
def test_close_does_not_count_as_a_report(cluster, mount_point, source, is_flagged):
    process = mount_in_foreground(cluster, mount_point)
    run_writer(mount_point, source)
    assert unmount_and_read(cluster, mount_point, process) == OLD_CONTENTS
    assert len(cluster.run_json("lost", "list")) == is_flagged


def run_uninspectable_writer(cluster: Cluster, mount_point: Path, source: str) -> bool:
    """Returns true if the file is flagged afterwards."""
    root = cluster.mount()
    for name in (".", "limited", "limited/file"):
        (root / name).chmod(0o777)
    command = ["setpriv", "--bounding-set=-sys_ptrace", *make_command("mount", "--foreground", mount_point)]
    process = subprocess.Popen(command, env=cluster.environment)
    try:
        wait_until(lambda: is_mounted(mount_point), "it is mounted")
        try:
            run_program(PYTHON, "-Ic", SCRIPT_PREFIX + source, "limited/file", cwd=mount_point, user=1)
        finally:
            run_program("fusermount3", "-u", "-z", mount_point)
        process.wait(COMMAND_TIMEOUT_S)
    finally:
        process.kill()
    assert cluster.read_file("/limited/file") == OLD_CONTENTS
    return bool(cluster.run_json("lost", "list", exit_code=None))


@requires_root
def test_dup2_of_an_uninspectable_caller_flags_the_failure(cluster: Cluster, mount_point: Path) -> None:
    assert run_uninspectable_writer(cluster, mount_point, "os.dup2(1, descriptor)")


@requires_root
def test_fsync_of_an_uninspectable_caller_sets_no_flag(cluster: Cluster, mount_point: Path) -> None:
    assert not run_uninspectable_writer(cluster, mount_point, "expect_failure(os.fsync, descriptor)")


@requires_root
def test_close_of_an_uninspectable_caller_keeps_the_saved_bytes(cluster: Cluster, mount_point: Path) -> None:
    assert run_uninspectable_writer(cluster, mount_point, "expect_failure(os.close, descriptor)")


def test_close_after_a_copy_to_an_inherited_descriptor_reports(cluster: Cluster, mount_point: Path) -> None:
    process = mount_in_foreground(cluster, mount_point)
    cluster.write_file("/source", b"n" * 500_000)
    run_program(PYTHON, "-c", SCRIPT_FUNCTIONS + """
descriptor = open_outside_quota(sys.argv[1], os.O_RDWR)
if os.fork() == 0:
    assert os.copy_file_range(os.open(sys.argv[2], os.O_RDONLY), descriptor, 500_000) == 500_000
    expect_failure(os.close, descriptor)
    os._exit(0)
os._exit(os.wait()[1] != 0)
""", mount_point / "limited/file", mount_point / "source")
    assert unmount_and_read(cluster, mount_point, process) == OLD_CONTENTS


@pytest.mark.parametrize(("does_idle_process_read", "source"), [
    pytest.param(True, "exceed_quota(); expect_failure(os.fsync, descriptor); idle_process.communicate()",
                 id="fsync"),
    pytest.param(True, "exceed_quota(); idle_process.communicate(); expect_failure(os.fsync, descriptor)",
                 id="fsync after the exit"),
    pytest.param(False, "exceed_quota(); expect_failure(mapping.flush); idle_process.communicate()",
                 id="msync"),
    pytest.param(False, UNMAPPING_SCRIPT, id="munmap"),
    pytest.param(True, UNMAPPING_SCRIPT, id="munmap of a page that the idle process read"),
])
def test_idle_mapping_does_not_flag_a_reported_failure(cluster: Cluster, mount_point: Path, source: str,
                                                       does_idle_process_read: bool) -> None:
    process = mount_in_foreground(cluster, mount_point)
    run_program(PYTHON, "-c", MAPPING_SCRIPT_PREFIX + source, mount_point / "limited/file",
                does_idle_process_read)
    assert unmount_and_read(cluster, mount_point, process) == OLD_CONTENTS


@pytest.mark.parametrize("uses_sendfile", [False, True])
def test_close_without_a_mapping_does_not_report_the_failure_of_a_store(cluster: Cluster,
                                                                        uses_sendfile: bool) -> None:
    path, other_path = (cluster.mount() / "limited/file" for _ in range(2))
    descriptor = os.open(path, os.O_RDWR)
    if uses_sendfile:
        with open(os.devnull, "wb") as sink:
            assert os.sendfile(sink.fileno(), descriptor, 0, 100) == 100
    with expect_error(errno.EDQUOT):
        try:
            run_program(PYTHON, "-c", MAPPING_SCRIPT_PREFIX + "exceed_quota(); os._exit(0)", path, True)
        finally:
            os.close(descriptor)

    wait_for_flag(cluster, "mapped-stores")
    with expect_error(errno.EIO):
        other_path.read_bytes()


def test_close_of_a_child_does_not_report_the_failure_of_its_parent(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    run_writer(first, "run_child(os.close, descriptor); os._exit(0)")
    wait_for_flag(cluster)
    assert (second / "limited/file").read_bytes() == OLD_CONTENTS


def test_failure_is_flagged_if_the_process_is_killed_in_fsync(cluster: Cluster) -> None:
    path = cluster.mount() / "limited/file"
    cluster.run_local("pause", "storage-0", "storage-1")
    with start_python(SCRIPT_PREFIX + "print('written'); os.fsync(descriptor)", path) as writer:
        assert writer.stdout.readline() == "written\n"
        wait_for_blocked_request(writer)
        time.sleep(0.2)  # The kernel would drop a request that the mount has not read.
        writer.terminate()
        wait_until(lambda: Path(f"/proc/{writer.pid}/cmdline").read_bytes() == b"", "the writer exits")
        cluster.run_local("resume", "storage-0", "storage-1")
    wait_for_flag(cluster)


def test_fsync_of_a_later_descriptor_returns_an_unreported_failure_once(cluster: Cluster) -> None:
    run_writer(cluster.mount(), """
wait_for_failure()
later_descriptor = os.open(sys.argv[1], os.O_RDWR)
expect_failure(os.fsync, later_descriptor)
os.fsync(later_descriptor)
expect_failure(os.fsync, descriptor)
os.fsync(os.open(sys.argv[1], os.O_RDWR))
""")


@pytest.mark.parametrize("first_call", ["expect_failure(os.fsync, descriptor)", "wait_for_failure()"])
def test_idle_descriptor_can_write_after_the_failed_save_of_another(cluster, first_call):
    run_program(PYTHON, "-c", SCRIPT_FUNCTIONS + f"""
idle_descriptor, descriptor = (open_outside_quota(sys.argv[1], os.O_RDWR) for _ in range(2))
os.pwrite(descriptor, b"n" * 500_000, 4096)
{first_call}
assert os.write(idle_descriptor, b"n") == 1
expect_failure(os.fsync, idle_descriptor)
os.fsync(idle_descriptor)
os.close(idle_descriptor)
expect_failure(os.write, descriptor, b"n")
""", cluster.mount() / "limited/file")
    assert cluster.read_file("/limited/file") == b"n" + OLD_CONTENTS[1:]


SUBMIT_LIBAIO_WRITE = f"""
import ctypes, struct
libaio, context, one = ctypes.CDLL("libaio.so.1"), ctypes.c_void_p(), ctypes.c_long(1)
assert libaio.io_setup(1, ctypes.byref(context)) == 0
import fcntl
fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
buffer = ctypes.create_string_buffer(1)
request = struct.pack("=12xIH2xIQQ24x", {os.RWF_DSYNC}, 1, descriptor, ctypes.addressof(buffer), 1)
assert libaio.io_submit(context, one, ctypes.byref(ctypes.c_char_p(request))) == 1
"""
for_each_libaio_sync = pytest.mark.parametrize("submission", [SUBMIT_LIBAIO_FSYNC, SUBMIT_LIBAIO_WRITE],
                                               ids=["fsync", "write"])


@for_each_libaio_sync
def test_failure_is_flagged_if_the_process_is_killed_in_a_libaio_sync(cluster, mount_point, submission):
    mount_process = mount_in_foreground(cluster, mount_point)
    cluster.run_local("pause", "storage-0", "storage-1")
    source = SCRIPT_PREFIX + submission + "print('submitted'); input()"
    with start_python(source, mount_point / "limited/file") as writer:
        assert writer.stdout.readline() == "submitted\n"
        time.sleep(0.5)  # The kernel sends the request.
        writer.kill()
        cluster.run_local("resume", "storage-0", "storage-1")
    assert unmount_and_read(cluster, mount_point, mount_process) == OLD_CONTENTS
    assert cluster.get_layout("/limited/file").get("failed_save") == "writes"


@for_each_libaio_sync
def test_libaio_sync_of_a_process_that_closes_the_file_sets_no_flag(cluster, mount_point, submission):
    mount_process = mount_in_foreground(cluster, mount_point)
    run_writer(mount_point, submission + """
event = (ctypes.c_int64 * 4)()
assert (libaio.io_getevents(context, one, one, event, None), event[2]) == (1, -errno.EDQUOT)
expect_failure(os.close, descriptor)
""")
    assert unmount_and_read(cluster, mount_point, mount_process) == OLD_CONTENTS
    assert cluster.run_json("lost", "list") == []


def test_libaio_error_is_no_report_of_a_later_failure(cluster, mount_point):
    mount_process = mount_in_foreground(cluster, mount_point)
    source = SCRIPT_FUNCTIONS + """
failed_descriptor = open_outside_quota(sys.argv[1], os.O_WRONLY)
descriptor = open_outside_quota(sys.argv[1], os.O_WRONLY)
os.pwrite(failed_descriptor, b"n" * 500_000, 4096)
expect_failure(os.fsync, failed_descriptor)
""" + SUBMIT_LIBAIO_FSYNC + """
event = (ctypes.c_int64 * 4)()
assert (libaio.io_getevents(context, one, one, event, None), event[2]) == (1, -errno.EDQUOT)
os.pwrite(descriptor, b"n" * 500_000, 4096)
# It waits for the second failure, which only the close of `descriptor` then returns to its writer.
expect_failure(os.fsync, failed_descriptor)
expect_failure(os.close, descriptor)
"""
    run_program(PYTHON, "-c", source, mount_point / "limited/file")
    assert unmount_and_read(cluster, mount_point, mount_process) == OLD_CONTENTS
    assert cluster.get_layout("/limited/file").get("failed_save") == "writes"


def test_read_of_a_discarded_append_fails(start_cluster):
    cluster = start_cluster(storage_count=2, has_trash=True)
    root = cluster.mount()
    (root / "other").touch()
    descriptor = os.open(root / "log", os.O_RDWR | os.O_CREAT | os.O_APPEND)
    cluster.run("quota", "set", "ridge:/", "--bytes", "64M")
    try:
        os.truncate(root / "other", 64 << 20)
        os.write(descriptor, b"record")
        with pytest.raises(OSError, match="Input/output error"):
            wait_until(lambda: os.pread(descriptor, 100, 0) != b"record", "the background save has failed")
    finally:
        assert (libc.close(descriptor), ctypes.get_errno()) == (-1, errno.EDQUOT)


def test_immediate_save_succeeds_beside_lost_bytes(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=4)
    cluster.run("policy", "set", "ridge:/", "-N", 2, "--sync", "immediate")
    cluster.write_file("/log", OLD_CONTENTS)
    server_names = [name for mirror in cluster.get_layout("/log")["mirrors"] for name in mirror["servers"]]
    cluster.run_local("kill", *server_names)
    cluster.run("server", "fail", *server_names)
    with open(cluster.mount() / "log", "a+b", buffering=0) as file:
        file.write(b"record")
        file.truncate(2 * len(OLD_CONTENTS))
        os.fsync(file)
        assert os.pread(file.fileno(), 6, len(OLD_CONTENTS)) == b"record"


def test_file_name_stays_on_one_line_of_the_log(cluster: Cluster, tmp_path: Path) -> None:
    log_path = tmp_path / "log"
    mount_point = cluster.mount("--log-file", log_path)
    cluster.run_local("kill", "storage-0", "storage-1")
    cluster.run("server", "fail", "storage-0", "storage-1")
    path = (mount_point / "limited/file").rename(mount_point / "limited/a\nforged\x1b[31m")

    def is_read_logged() -> bool:
        with expect_error(errno.EIO):
            path.read_bytes()
        return "[31m" in log_path.read_text()

    wait_until(is_read_logged, "the log names the file")
    assert r"a\nforged\x1b[31m" in log_path.read_text()


def test_user_key_saves_an_open_file_after_it_loses_permission(cluster: Cluster, tmp_path: Path) -> None:
    key_path = tmp_path / "key.toml"
    cluster.run("key", "create", "--config", cluster.directory / "node.toml", "--role", "user",
                "--uid", 54321, "--gid", 54321, key_path)
    owner_path = cluster.mount() / "limited/file"
    user_path = cluster.mount("--config", key_path) / "limited/file"
    owner_path.chmod(0o666)
    with open(user_path, "ab", buffering=0) as file:
        owner_path.chmod(0o644)
        file.write(b"new")
        with expect_error(errno.EACCES):
            open(user_path, "ab")
    assert owner_path.read_bytes() == OLD_CONTENTS + b"new"


@pytest.mark.parametrize("restarts_leader", [False, True])
def test_late_flag_keeps_the_saves_of_another_mount(cluster: Cluster, restarts_leader: bool) -> None:
    first, second = (cluster.mount() / "limited/file" for _ in range(2))
    # Reads of the discarded bytes fail.
    source = """
try:
    while os.pread(descriptor, 1, 0):
        pass
except OSError:
    print("failed")
input()
"""
    with start_python(SCRIPT_PREFIX + source, first) as writer:
        assert writer.stdout.readline() == "failed\n"
        os.truncate(second, 100)
        with open(second, "r+b", buffering=0) as file:
            for offset in range(0, 100, 2):
                os.pwrite(file.fileno(), b"s", offset)
                os.fsync(file)
        os.truncate(second, 110)
        for name in cluster.list_nodes():
            if restarts_leader and name.startswith("meta"):
                cluster.run_local("kill", name)
                cluster.run_local("start", name)
        writer.communicate("\n")
    wait_for_flag(cluster)
    assert second.read_bytes() == b"so" * 50 + bytes(10)
