"""The kernel applies the size in some replies whenever their caller next runs. That must undo no save."""

import mmap
import os
from pathlib import Path

import pytest
from harness import wait_until
from mount_support import Directories, mount_in_foreground, open_descriptor, start_python

PAGE = b"a" * mmap.PAGESIZE
TRUNCATING_OPEN = "os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))"
# The children spin on the caller's CPU, so the caller runs some time after each reply.
DELAYED_CALLER = """
import ctypes, os, signal, sys
path = sys.argv[1]
os.sched_setaffinity(0, [ctypes.CDLL(None).sched_getcpu()])
for _ in range(2):
    if os.fork() == 0:
        ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG
        print()
        while True:
            pass
os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
os.nice(19)
for line in sys.stdin:
    exec(sys.argv[2])
    print()
"""


def count_missed_saves(directories: Directories, statement: str) -> int:
    missed_count = 0
    path, other_path = (directory / "file" for directory in directories)
    path.write_bytes(PAGE)
    with (start_python(DELAYED_CALLER, path, statement) as caller,
          open_descriptor(path, os.O_RDONLY) as reader,
          open_descriptor(Path(os.devnull), os.O_WRONLY) as sink,
          open_descriptor(other_path, os.O_WRONLY) as writer):
        for _ in range(2):
            caller.stdout.readline()
        for index in range(12):
            change_time = os.fstat(writer).st_ctime_ns
            print(index, file=caller.stdin, flush=True)
            wait_until(lambda: os.fstat(writer).st_ctime_ns != change_time, "the call commits", interval_s=0)
            size = (index + 2) * len(PAGE)
            os.ftruncate(writer, size)
            caller.stdout.readline()
            missed_count += os.sendfile(sink, reader, size - 1, 1) != 1
    return missed_count


@pytest.mark.parametrize("statement", [
    pytest.param("os.utime(path)", id="utimensat"),
    pytest.param("os.link(path, path + line)", id="link"),
    pytest.param("os.truncate(path, 0)", id="truncate"),
    pytest.param(TRUNCATING_OPEN, id="open"),
])
def test_late_reply_keeps_the_size_of_a_later_save(directories: Directories, statement: str) -> None:
    assert count_missed_saves(directories, statement) == 0


@pytest.mark.parametrize("delays_mount", [False, True])
def test_late_create_keeps_the_size_of_a_later_save(shared_cluster, directories, mount_point, delays_mount):
    mount = mount_in_foreground(shared_cluster, mount_point, "-o", "noallow_other")
    directory = mount_point / directories[0].name
    statement = ("file = os.open(f'{path}/{int(line)}', os.O_RDWR | os.O_CREAT); input(); "
                 "print(os.sendfile(os.open(os.devnull, os.O_WRONLY), file, 0, 1), end='')")
    with start_python(DELAYED_CALLER, directory, statement) as caller:
        for _ in range(2):
            caller.stdout.readline()
        if delays_mount:
            os.sched_setaffinity(mount.pid, os.sched_getaffinity(caller.pid))
            os.sched_setscheduler(mount.pid, os.SCHED_BATCH, os.sched_param(0))
            os.setpriority(os.PRIO_PROCESS, mount.pid, 10)
            os.sched_setaffinity(caller.pid, os.sched_getaffinity(0))
        for index in range(100 if delays_mount else 12):
            other_path = directories[1] / str(index)
            print(index, file=caller.stdin, flush=True)
            wait_until(other_path.exists, "the create commits", interval_s=0)
            os.truncate(other_path, 1)
            print(file=caller.stdin, flush=True)
            assert caller.stdout.readline() == "1\n"


def test_late_reply_keeps_the_size_of_a_file_that_is_opened_meanwhile(directories: Directories) -> None:
    with (start_python(DELAYED_CALLER, directories[0], "os.chmod(f'{path}/{int(line)}', 0o700)") as caller,
          open_descriptor(Path(os.devnull), os.O_WRONLY) as sink):
        for _ in range(2):
            caller.stdout.readline()
        for index in range(12):
            path, other_path = (directory / str(index) for directory in directories)
            with open_descriptor(other_path, os.O_WRONLY | os.O_CREAT) as writer:
                print(index, file=caller.stdin, flush=True)
                wait_until(lambda: os.fstat(writer).st_mode & 0o100, "the call commits", interval_s=0)
                with open_descriptor(path, os.O_RDONLY) as reader:
                    os.ftruncate(writer, 1)
                    caller.stdout.readline()
                    assert os.sendfile(sink, reader, 0, 1) == 1
