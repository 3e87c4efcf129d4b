"""Recorded directory renames and locks, through a mount.

A moving directory has one path for each value of a counter, so a rename is a compare-and-swap.
The size of a lock file is a counter too, which a client increments only while it holds the lock.
"""

import fcntl
import os
import random

from history import Operation, Recorder
from workload import ROOT, TEMPORARY

MOVES_ROOT = f"{ROOT}-moves"
MOVING_DIRECTORY_COUNT = 3
PARENTS = [f"{MOVES_ROOT}/{index}" for index in range(3)]
# The two kinds of lock do not exclude each other, so each file has one kind.
LOCK_FUNCTIONS = [fcntl.flock, fcntl.lockf] * 2


def get_moving_path(index: int, value: int) -> str:
    return f"{PARENTS[value % len(PARENTS)]}/{index}.{value}"


def get_marker_path(index: int, value: int) -> str:
    return f"{get_moving_path(index, value)}/child/marker-{index}"


def count_changing_clients(history: list[Operation]) -> int:
    """Counts the clients with a successful move and those with an increment, and returns the minimum."""
    changes = [change for change in history if change.succeeded and "result" not in change.fields]
    return min(len({change.client for change in changes if change.kind == kind})
               for kind in ("move_directory", "increment"))


class NamespaceWorker:
    def __init__(self, mount_point: str, recorder: Recorder) -> None:
        self._root = mount_point
        self._recorder = recorder

    def run_random_operation(self, generator: random.Random) -> None:
        if generator.random() < 0.5:
            self._increment_under_lock(generator.randrange(len(LOCK_FUNCTIONS)))
            return
        index = generator.randrange(MOVING_DIRECTORY_COUNT)
        for value in self._list_values(index):
            kind = generator.choice(("move_directory", "find_directory"))
            with self._recorder.record(kind, counter=index, value=value) as reply:
                try:
                    if kind == "move_directory":
                        os.rename(*(self._root + get_moving_path(index, value + step) for step in (0, 1)))
                    else:
                        os.stat(self._root + get_marker_path(index, value))
                except FileNotFoundError:
                    reply["result"] = "absent"

    def _list_values(self, index: int) -> list[int]:
        values: list[int] = []
        with self._recorder.record("list_directories", counter=index) as reply:
            names = [name.split(".") for parent in PARENTS for name in os.listdir(self._root + parent)]
            values = reply["values"] = [int(value) for prefix, value in names if int(prefix) == index]
        return values

    def _increment_under_lock(self, index: int) -> None:
        path = f"{ROOT}/mirrored/{TEMPORARY}/lock-{index}"
        set_lock = LOCK_FUNCTIONS[index]
        with self._recorder.record("increment", counter=index) as reply:
            descriptor = os.open(self._root + path, os.O_RDWR | os.O_CREAT, 0o644)
            try:
                set_lock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                status = os.fstat(descriptor)
                reply.update(inode=status.st_ino, value=status.st_size)
                # The unlock has to save this byte before the next holder reads the size.
                os.pwrite(descriptor, b"x", status.st_size)
                set_lock(descriptor, fcntl.LOCK_UN)
            except BlockingIOError:
                reply["result"] = "busy"
            finally:
                os.close(descriptor)
