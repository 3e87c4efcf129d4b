"""The three kinds of advisory lock, for the lock tests and their scripts."""

import fcntl
import os
import struct
from pathlib import Path

LOCK_KINDS = ["flock", "ofd", "posix"]
# Starts a script that uses this module.
SCRIPT_PREFIX = (f"import os, signal, sys; sys.path.append({str(Path(__file__).parent)!r})\n"
                 "from lock_support import take_lock, try_lock\n")


def take_lock(descriptor: int, kind: str, should_wait: bool = True) -> None:
    """Takes an exclusive lock on the whole file."""
    if kind == "ofd":
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW if should_wait else fcntl.F_OFD_SETLK,
                    struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0))
    else:
        set_lock = fcntl.flock if kind == "flock" else fcntl.lockf
        set_lock(descriptor, fcntl.LOCK_EX | (0 if should_wait else fcntl.LOCK_NB))


def try_lock(descriptor: int, kind: str) -> bool:
    try:
        take_lock(descriptor, kind, should_wait=False)
    except BlockingIOError:
        return False
    return True


def is_locked(path: Path, kind: str) -> bool:
    with open(path, "r+b") as file:
        return not try_lock(file.fileno(), kind)
