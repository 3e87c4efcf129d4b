"""Callers whose entries in /proc the mount may not read, or must not wait for."""

import contextlib
import fcntl
import select
import signal
import subprocess
import time
from pathlib import Path

import pytest
from mount_support import (libc, mount_without_caller_access, requires_root, start_python,
                           wait_for_blocked_request)

pytestmark = requires_root

IN_OPEN = 0x20


def test_close_of_a_locked_file_does_not_read_the_stat_file(directories) -> None:
    """On some kernels that read waits for an execve(2), which can be waiting for the mount."""
    # inotify does not name the reader. The mount would read at every close, and a program like ps at some.
    assert not all(is_stat_file_read_during_close(directories, str(index)) for index in range(5))


def is_stat_file_read_during_close(directories, name: str) -> bool:
    source = """
import fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
fcntl.flock(descriptor, fcntl.LOCK_EX)
input()
os.close(os.dup(descriptor))
print()
input()
"""
    with (start_python(source, directories[0] / name) as caller,
          open(libc.inotify_init(), "rb", 0) as events):
        for directory in (f"/proc/{caller.pid}", f"/proc/{caller.pid}/task/{caller.pid}"):
            assert libc.inotify_add_watch(events.fileno(), f"{directory}/stat".encode(), IN_OPEN) > 0
        print(file=caller.stdin, flush=True)
        caller.stdout.readline()
        # This request waits until the mount has concluded that no RELEASE follows the close.
        with open(directories[1] / name) as file, pytest.raises(BlockingIOError):
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return bool(select.select([events], [], [], 0)[0])


def test_fatal_signal_ends_a_change(start_cluster, tmp_path: Path) -> None:
    cluster = start_cluster(storage_count=2)
    source = "import sys; file = open(sys.argv[1], 'w'); print(); input(); file.truncate(1)"
    with (mount_without_caller_access(cluster, tmp_path / "mount"),
          start_python(source, tmp_path / "mount/file") as caller):
        caller.stdout.readline()
        cluster.run_local("pause", "meta-0")
        print(file=caller.stdin, flush=True)
        wait_for_blocked_request(caller)
        time.sleep(0.2)  # The kernel would drop a request that the mount has not read.
        caller.kill()
        assert caller.wait(30) == -signal.SIGKILL  # The change itself would fail after 60 s.
        cluster.run_local("resume", "meta-0")


@contextlib.contextmanager
def block_page_reads(cluster, mount_point: Path, *statements: str):
    """Yields a process for each of `statements`, which waits for the stopped storage server."""
    source = """
import mmap, os, signal, sys
signal.signal(signal.SIGUSR1, lambda *_: None)
descriptor, output = os.open(sys.argv[1], os.O_RDONLY), os.memfd_create("output")
mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
print()
input()
"""
    with contextlib.ExitStack() as stack:
        readers = []
        with mount_without_caller_access(cluster, mount_point, "--unavailable-timeout", "10m"):
            for index, statement in enumerate(statements):
                cluster.write_file(f"/{index}", b"data" * 100_000)
                reader = stack.enter_context(start_python(source + statement, mount_point / str(index)))
                reader.stdout.readline()
                readers.append(reader)
            cluster.run_local("kill", "storage-0")
            for reader in readers:
                print(file=reader.stdin, flush=True)
                wait_for_blocked_request(reader)
            time.sleep(0.2)  # The kernel would drop a request that the mount has not read.
            yield readers


def test_only_a_fatal_signal_ends_a_page_read(start_cluster, tmp_path: Path):
    cluster = start_cluster(storage_count=1)
    statements = "mapping[0]", "mapping[0]", "os.sendfile(output, descriptor, 0, 4096)"
    with block_page_reads(cluster, tmp_path / "mount", *statements) as (signalled_reader, *killed_readers):
        signalled_reader.send_signal(signal.SIGUSR1)
        for reader in killed_readers:
            reader.kill()
        assert [reader.wait(60) for reader in killed_readers] == [-signal.SIGKILL] * 2
        cluster.run_local("start", "storage-0")
        assert signalled_reader.wait(60) == 0


@pytest.mark.slow
def test_handled_signal_fails_no_write_from_a_mapping(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1)
    with block_page_reads(cluster, tmp_path / "mount", "os.write(output, mapping)") as (reader,):
        reader.send_signal(signal.SIGUSR1)
        with pytest.raises(subprocess.TimeoutExpired):
            reader.wait(45)  # After 60 s, the server would be declared lost.
        cluster.run_local("start", "storage-0")
        assert reader.wait(60) == 0
