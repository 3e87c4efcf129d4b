"""Runs a command so that none of its processes and mounts outlives it, even if its caller gets SIGKILL.

The caller forks a supervisor in a new session, which forks the command. As a child subreaper, the supervisor
stays an ancestor of the detached nodes of a local cluster.
"""

import contextlib
import ctypes
import multiprocessing
import os
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from mount_client import unmount

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)
_CALLER_EXIT_SIGNAL = signal.SIGUSR1
_HANDLED_SIGNALS = (*_STOP_SIGNALS, _CALLER_EXIT_SIGNAL, signal.SIGCHLD)
_LIBC = ctypes.CDLL(None, use_errno=True)


def run_supervised(command: Callable[[], int]) -> int:
    """Returns the exit code of `command`. SIGTERM, SIGINT and SIGHUP reach it as SIGTERM."""
    signal.pthread_sigmask(signal.SIG_BLOCK, _HANDLED_SIGNALS)
    return _wait_for_child(_fork_child(lambda: _supervise_command(command)))


def list_descendants(ancestor_pid: int) -> list[int]:
    children: dict[int, list[int]] = {}
    for pid in (int(name) for name in os.listdir("/proc") if name.isdigit()):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            parent_pid = int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1])
            children.setdefault(parent_pid, []).append(pid)
    pids = children.pop(ancestor_pid, [])
    for pid in pids:
        pids.extend(children.pop(pid, []))
    return pids


def _fork_child(function: Callable[[], int]) -> int:
    process = multiprocessing.get_context("fork").Process(target=lambda: sys.exit(function()))
    process.start()
    assert process.pid is not None
    return process.pid


def _wait_for_child(child_pid: int) -> int:
    """Forwards signals to the child, reaps all other children, and returns the exit code as a shell does."""
    while True:
        signal_number = signal.sigwait(_HANDLED_SIGNALS)
        if signal_number == _CALLER_EXIT_SIGNAL:
            os.kill(child_pid, signal.SIGKILL)
        elif signal_number in _STOP_SIGNALS and signal.getsignal(signal_number) != signal.SIG_IGN:
            os.kill(child_pid, signal.SIGTERM)
        while result := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG):
            if result.si_pid == child_pid:
                return result.si_status + (0 if result.si_code == os.CLD_EXITED else 128)


def _set_process_option(option: int, value: int) -> None:
    if _LIBC.prctl(option, ctypes.c_ulong(value)) != 0:
        raise OSError(ctypes.get_errno(), f"prctl({option}, {value}) failed")


def _supervise_command(command: Callable[[], int]) -> int:
    _set_process_option(_PR_SET_PDEATHSIG, _CALLER_EXIT_SIGNAL)
    _set_process_option(_PR_SET_CHILD_SUBREAPER, 1)
    os.setsid()
    # ClientPool creates its mount points in a temporary directory.
    temporary_directory = tempfile.tempdir = os.environ["TMPDIR"] = tempfile.mkdtemp(prefix="ridge-blackbox-")

    def run_command() -> int:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, _HANDLED_SIGNALS)
        return command()

    exit_code = _wait_for_child(_fork_child(run_command))
    _kill_descendants()
    for pool_directory in Path(temporary_directory).glob("mounts-*"):
        for mount_point in pool_directory.iterdir():
            unmount(mount_point)
    shutil.rmtree(temporary_directory)
    return exit_code


def _kill_descendants() -> None:
    while pids := list_descendants(os.getpid()):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError, ChildProcessError):
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, os.WNOHANG)
        time.sleep(0.05)
