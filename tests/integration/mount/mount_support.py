"""Helper functions of the mount tests."""

import contextlib
import ctypes
import errno
import inspect
import os
import selectors
import signal
import stat
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from harness import COMMAND_TIMEOUT_S, Argument, Cluster, make_command, wait_until

Directories = tuple[Path, Path]
PYTHON = "/usr/bin/python3"
FALLOC_FL_KEEP_SIZE = 0x01
FALLOC_FL_PUNCH_HOLE = 0x02
FALLOC_FL_ZERO_RANGE = 0x10
KERNEL_VERSION = tuple(int(part) for part in os.uname().release.replace("-", ".").split(".")[:2])

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")

libc = ctypes.CDLL(None, use_errno=True)


def check_libc_result(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def allocate_range(descriptor: int, mode: int, offset: int, length: int) -> None:
    check_libc_result(libc.fallocate(descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(length)))


def run_program(*arguments: Argument, **options: Any) -> bytes:
    """Runs a program, asserts its success, and returns its stdout."""
    words = [str(value) if isinstance(value, int) else value for value in arguments]
    result = subprocess.run(words, capture_output=True, timeout=COMMAND_TIMEOUT_S, **options)
    assert result.returncode == 0, f"{words} failed: {result.stderr[-4000:]!r} {result.stdout[-2000:]!r}"
    return result.stdout


def is_mounted(path: Path) -> bool:
    """Sends no request to the mount."""
    return f" {path} " in Path("/proc/self/mountinfo").read_text(errors="replace")


def mount_in_foreground(cluster: Cluster, mount_point: Path, *options: Argument) -> subprocess.Popen[bytes]:
    process = cluster.spawn("mount", "--foreground", *options, mount_point)
    wait_until(lambda: is_mounted(mount_point) or process.poll() is not None, "it is mounted")
    assert process.poll() is None
    return process


def read_watchdog_pid(mount_process: subprocess.Popen[bytes]) -> int:
    """The watchdog is the oldest child. A new mount briefly has another."""
    return int(Path(f"/proc/{mount_process.pid}/task/{mount_process.pid}/children").read_text().split()[0])


def kill_mount(process: subprocess.Popen[bytes]) -> None:
    """Returns once the mount's watchdog has ended too, which closes the connection."""
    with open(os.pidfd_open(read_watchdog_pid(process)), "rb") as watchdog:
        process.kill()
        process.wait()
        with selectors.DefaultSelector() as selector:
            selector.register(watchdog, selectors.EVENT_READ)
            assert selector.select(COMMAND_TIMEOUT_S)


@contextlib.contextmanager
def mount_without_caller_access(cluster: Cluster, mount_point: Path, *options: Argument) -> Iterator[Path]:
    """Like a user's mount under Yama, it may not read the system calls and memory of root's processes."""
    mount_point.mkdir()
    run_program("setpriv", "--bounding-set=-sys_ptrace",
                *make_command("mount", "-o", "noallow_other", *options, mount_point), env=cluster.environment)
    try:
        yield mount_point
    finally:
        run_program("fusermount3", "-u", "-z", mount_point)


@contextlib.contextmanager
def open_descriptor(path: Path, flags: int, mode: int = 0o644) -> Iterator[int]:
    descriptor = os.open(path, flags, mode)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def open_outside_quota(path, flags):
    """Opens `path` while it is outside its directory, so that the mount buffers writes beyond its quota."""
    outside_path = os.path.join(os.path.dirname(os.path.dirname(path)), f"outside-{os.getpid()}")
    if os.path.exists(path):
        os.rename(path, outside_path)
    descriptor = os.open(outside_path, flags)
    os.rename(outside_path, path)
    return descriptor


OPEN_OUTSIDE_QUOTA_SOURCE = inspect.getsource(open_outside_quota)


@contextlib.contextmanager
def expect_error(error_number: int) -> Iterator[None]:
    with pytest.raises(OSError) as raised:
        yield
    assert errno.errorcode[raised.value.errno] == errno.errorcode[error_number]


@contextlib.contextmanager
def start_python(source: str, *arguments: Argument) -> Iterator[subprocess.Popen[str]]:
    """Runs a script with pipes for stdin and stdout, and kills it at the end."""
    with subprocess.Popen([PYTHON, "-u", "-c", source, *map(str, arguments)], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_blocked_request(process: subprocess.Popen[str]) -> None:
    wait_until(lambda: Path(f"/proc/{process.pid}/wchan").read_text().startswith(("request_wait", "fuse_")),
               "the program waits for the mount")


def is_stopped(pid: int) -> bool:
    """Once one thread has stopped, no other thread of the process returns to user space."""
    for path in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if (path / "stat").read_text().rpartition(") ")[2].startswith("T"):
                return True
    return False


@contextlib.contextmanager
def pause_processes(*pids: int) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
        wait_until(lambda: all(map(is_stopped, pids)), f"processes {pids} have stopped", interval_s=0.001)
        yield


def describe_tree(root: Path, includes_times: bool = False) -> dict[str, tuple[object, ...]]:
    """Returns the mode and contents of everything below `root`, by relative path."""
    description: dict[str, tuple[object, ...]] = {}
    for directory, directory_names, file_names in os.walk(root):
        for path in (Path(directory, name) for name in directory_names + file_names):
            status = path.lstat()
            details: tuple[object, ...] = ()
            if stat.S_ISLNK(status.st_mode):
                details = (os.readlink(path),)
            elif stat.S_ISREG(status.st_mode):
                details = (status.st_size, status.st_nlink, hash(path.read_bytes()))
            time = status.st_mtime_ns if includes_times else None
            description[str(path.relative_to(root))] = (stat.filemode(status.st_mode), time, *details)
    return description
