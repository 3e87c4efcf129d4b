"""The set-ups in which a mount refuses to start or to serve a caller, and the containers that it serves."""

import contextlib
import ctypes
import errno
import os
import socket
import subprocess
from pathlib import Path

import pytest
from harness import COMMAND_TIMEOUT_S, IS_SANITIZED, STRACE, make_command, wait_until
from kernel_reads import SUBMIT_LIBAIO_FSYNC
from mount_support import (KERNEL_VERSION, PYTHON, check_libc_result, expect_error, is_mounted, libc,
                           requires_root, run_program)

pytestmark = requires_root

AT_FDCWD = -100
CONTAINER_COMMAND = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
MAX_HANDLE_SIZE = 128


def check_refused_start(cluster, mount_point, prefix, cause):
    command = [*prefix, *make_command("mount", mount_point)]
    result = subprocess.run(command, env=cluster.environment, capture_output=True, timeout=COMMAND_TIMEOUT_S)
    assert result.returncode == 1 and cause in result.stderr
    assert not is_mounted(mount_point)


@pytest.mark.parametrize("name", ["close_range", "statx", "capget"])
def test_mount_needs_its_system_calls(shared_cluster, mount_point, name):
    prefix = [*STRACE, "-D", "-f", "-qq", "-o", os.devnull, "-e", f"inject={name}:error=ENOSYS"]
    check_refused_start(shared_cluster, mount_point, prefix, f"denies this call: {name}".encode())


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer needs its own /proc")
@pytest.mark.parametrize("prefix", [
    pytest.param(["unshare", "--mount", "sh", "-ec", 'mount -t tmpfs empty /proc; exec "$@"', "sh"],
                 id="none"),
    pytest.param(["unshare", "--pid", "--fork"], id="of_the_host"),
])
def test_mount_needs_the_proc_of_its_pid_namespace(shared_cluster, mount_point, prefix):
    check_refused_start(shared_cluster, mount_point, prefix, b"a mount needs /proc")


@contextlib.contextmanager
def mount_in_container(cluster, mount_point):
    """Yields the mount's path for this process, and the prefix of a command that runs in the container."""
    command = [*CONTAINER_COMMAND, *make_command("mount", "--foreground", mount_point)]
    with subprocess.Popen(command, env=cluster.environment) as container:
        try:
            process_path = Path(f"/proc/{container.pid}")
            wait_until(lambda: f" {mount_point} " in (process_path / "mountinfo").read_text(errors="replace"),
                       "it is mounted")
            yield (Path(f"{process_path}/root{mount_point}"),
                   ["nsenter", f"--pid={process_path}/ns/pid_for_children", f"--mount={process_path}/ns/mnt"])
        finally:
            container.kill()


def test_caller_outside_the_pid_namespace_is_refused(shared_cluster, directories, mount_point, capfd):
    name = directories[0].name
    (directories[0] / "file").write_bytes(b"saved")
    with mount_in_container(shared_cluster, mount_point) as (root, prefix):
        path = root / name / "file"
        for call in (path.stat, path.read_bytes, lambda: path.write_bytes(b"new"), path.unlink,
                     lambda: path.rename(path.with_name("new")), lambda: os.listdir(root)):
            with expect_error(errno.EACCES):
                call()
        assert run_program(*prefix, "cat", mount_point / name / "file") == b"saved"
    assert "is outside the mount's PID namespace" in capfd.readouterr().err


def test_descriptor_from_the_pid_namespace_can_only_be_closed(shared_cluster, directories, mount_point):
    source = """
import fcntl, os, socket, sys
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_APPEND | os.O_CREAT)
fcntl.flock(descriptor, fcntl.LOCK_EX)
os.write(descriptor, b"saved")
socket.send_fds(socket.socket(fileno=0), [b"x"], [descriptor])
"""
    sender, receiver = socket.socketpair()
    with sender, receiver, mount_in_container(shared_cluster, mount_point) as (_, prefix):
        run_program(*prefix, PYTHON, "-c", source, mount_point / directories[0].name / "file", stdin=sender)
        [descriptor] = socket.recv_fds(receiver, 1, 1)[1]
        for call in (lambda: os.write(descriptor, b"x"), lambda: os.pread(descriptor, 1, 0),
                     lambda: os.ftruncate(descriptor, 0)):
            with expect_error(errno.EACCES):
                call()
        os.close(descriptor)
        assert run_program("flock", "--timeout", 20, "file", "cat", "file", cwd=directories[0]) == b"saved"


def test_libaio_fsync_in_the_pid_namespace_is_served(shared_cluster, directories, mount_point):
    source = f"""
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
{SUBMIT_LIBAIO_FSYNC}
event = (ctypes.c_int64 * 4)()
assert libaio.io_getevents(context, one, one, event, None) == 1
print(event[2])
"""
    path = mount_point / directories[0].name / "file"
    with mount_in_container(shared_cluster, mount_point) as (_, prefix):
        assert run_program(*prefix, PYTHON, "-c", source, path) == b"0\n"


def test_container_below_the_mount_is_served(directories):
    source = """
import fcntl, mmap, os, sys
assert os.getpid() == 1
os.chdir(sys.argv[1])
descriptor = os.open("old", os.O_RDWR | os.O_CREAT)
fcntl.flock(descriptor, fcntl.LOCK_EX)
os.write(descriptor, b"first")
os.pwritev(descriptor, [b" second"], 0, os.RWF_APPEND)
os.rename("old", "new")
print(mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE)[:].decode(), *os.listdir())
"""
    assert run_program(*CONTAINER_COMMAND, PYTHON, "-c", source, directories[0]) == b"first second new\n"
    assert (directories[1] / "new").read_bytes() == b"first second"


@pytest.mark.parametrize("options", ["defaults", "noallow_other"])
def test_kernel_always_checks_permissions(shared_cluster, options):
    mount_options = run_program("findmnt", "-no", "OPTIONS", shared_cluster.mount("-o", options))
    assert b"default_permissions" in mount_options


@pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="FUSE_NO_EXPORT_SUPPORT needs Linux 6.9")
def test_mount_makes_no_file_handles(directories):
    (directories[0] / "file").touch()
    handle = ctypes.create_string_buffer(bytes(ctypes.c_uint(MAX_HANDLE_SIZE)), 8 + MAX_HANDLE_SIZE)
    for path in (directories[0], directories[0] / "file"):
        with expect_error(errno.EOPNOTSUPP):
            check_libc_result(
                libc.name_to_handle_at(AT_FDCWD, bytes(path), handle, ctypes.byref(ctypes.c_int()), 0))
