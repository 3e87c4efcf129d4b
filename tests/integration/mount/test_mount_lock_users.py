"""An unlock saves the writes that another uid makes for the lock's holder."""

import contextlib
import fcntl
import mmap
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from mount_support import PYTHON, open_descriptor, requires_root

pytestmark = requires_root

USER_ID = 1001
OTHER_USER_ID = 1002


@contextlib.contextmanager
def switch_effective_user() -> Iterator[None]:
    os.seteuid(USER_ID)
    try:
        yield
    finally:
        os.seteuid(0)


@pytest.fixture
def directory_descriptor(directories: tuple[Path, Path]) -> Iterator[int]:
    """The directory on the first mount, with the files `lock` and `data`. USER_ID cannot reach its path."""
    directories[0].chmod(0o755)
    for name in ("lock", "data"):
        (directories[0] / name).write_bytes(b"old")
        (directories[0] / name).chmod(0o666)
    with open_descriptor(directories[0], os.O_RDONLY) as descriptor:
        yield descriptor


@contextlib.contextmanager
def open_as_user(directory_descriptor: int, name: str, flags: int) -> Iterator[int]:
    with switch_effective_user():
        descriptor = os.open(name, flags, dir_fd=directory_descriptor)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def start_as_other_user(script: str, working_directory: Path) -> subprocess.Popen[bytes]:
    """Runs `script` as OTHER_USER_ID, with unbuffered pipes for stdin and stderr."""
    return subprocess.Popen([PYTHON, "-Ic", script], user=OTHER_USER_ID, cwd=working_directory, bufsize=0,
                            stdin=subprocess.PIPE, stderr=subprocess.PIPE)


def write_under_lock(directory: Path, descriptor: int, data: bytes) -> None:
    """Locks as root, and writes `data` as USER_ID."""
    with open_descriptor(directory / "lock", os.O_RDONLY) as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with switch_effective_user():
            os.pwrite(descriptor, data, 0)
        fcntl.flock(lock, fcntl.LOCK_UN)


def test_unlock_saves_writes_after_each_seteuid(
        directories: tuple[Path, Path], directory_descriptor: int) -> None:
    with open_as_user(directory_descriptor, "data", os.O_WRONLY) as descriptor:
        for index in range(3):
            (directories[0] / "lock").unlink()
            (directories[0] / "lock").touch()
            write_under_lock(directories[0], descriptor, b"%03d" % index)
            assert (directories[1] / "data").read_bytes() == b"%03d" % index


def test_unlock_saves_writes_of_a_user_that_opened_the_lock(
        directories: tuple[Path, Path], directory_descriptor: int) -> None:
    with (open_as_user(directory_descriptor, "lock", os.O_RDONLY),
          open_as_user(directory_descriptor, "data", os.O_WRONLY) as descriptor):
        write_under_lock(directories[0], descriptor, b"new")
        assert (directories[1] / "data").read_bytes() == b"new"


def test_unlock_saves_a_mapping_that_root_opened(
        directories: tuple[Path, Path], directory_descriptor: int) -> None:
    with (open_descriptor(directories[0] / "data", os.O_RDWR) as descriptor,
          open_as_user(directory_descriptor, "lock", os.O_RDONLY) as lock, contextlib.ExitStack() as stack):
        with switch_effective_user():
            fcntl.flock(lock, fcntl.LOCK_EX)
            stack.enter_context(mmap.mmap(descriptor, 3)).write(b"new")
            fcntl.flock(lock, fcntl.LOCK_UN)
        assert (directories[1] / "data").read_bytes() == b"new"


@pytest.mark.usefixtures("directory_descriptor")
def test_unlock_saves_writes_of_a_child_without_the_descriptor(directories: tuple[Path, Path]) -> None:
    script = "import os; os.write(os.open('data', os.O_WRONLY), b'new'); os.write(2, b'\\n'); input()"
    with open_descriptor(directories[0] / "lock", os.O_RDONLY) as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with subprocess.Popen([PYTHON, "-Ic", script], user=USER_ID, cwd=directories[0],
                              stdin=subprocess.PIPE, stderr=subprocess.PIPE) as child:
            assert child.stderr is not None and child.stderr.readline() == b"\n"
            fcntl.flock(lock, fcntl.LOCK_UN)
            assert (directories[1] / "data").read_bytes() == b"new"


def test_unlock_of_a_user_saves_writes_of_root(
        directories: tuple[Path, Path], directory_descriptor: int) -> None:
    script = "import os; os.write(os.open('data', os.O_WRONLY), b'new'); os.write(2, b'\\n'); input()"
    with open_as_user(directory_descriptor, "lock", os.O_RDONLY) as lock:
        with switch_effective_user():
            fcntl.flock(lock, fcntl.LOCK_EX)
        # A call of this process as root would make root a user of the lock, so the child is the only caller.
        with subprocess.Popen([PYTHON, "-Ic", f"import os; os.chdir({str(directories[0])!r}); {script}"],
                              stdin=subprocess.PIPE, stderr=subprocess.PIPE) as child:
            assert child.stderr is not None and child.stderr.readline() == b"\n"
            with switch_effective_user():
                fcntl.flock(lock, fcntl.LOCK_UN)
            assert (directories[1] / "data").read_bytes() == b"new"


def test_unlock_of_a_user_saves_writes_of_a_child_with_a_third_uid(
        directories: tuple[Path, Path], directory_descriptor: int) -> None:
    script = ("import os; input(); os.write(os.open('data', os.O_WRONLY), b'new');"
              "os.write(2, b'\\n'); input()")
    with (start_as_other_user(script, directories[0]) as child,
          open_as_user(directory_descriptor, "lock", os.O_RDONLY) as lock):
        assert child.stdin is not None and child.stderr is not None
        with switch_effective_user():
            fcntl.flock(lock, fcntl.LOCK_EX)
            child.stdin.write(b"\n")
            assert child.stderr.readline() == b"\n"
            fcntl.flock(lock, fcntl.LOCK_UN)
        assert (directories[1] / "data").read_bytes() == b"new"


def test_unlock_of_a_user_saves_stores_into_an_earlier_mapping_of_a_child(
        directories: tuple[Path, Path], directory_descriptor: int) -> None:
    script = ("import mmap, os; mapping = mmap.mmap(os.open('data', os.O_RDWR), 3); mapping[0];"
              "os.write(2, b'\\n'); input(); mapping[:] = b'new'; os.write(2, b'\\n'); input()")
    with (start_as_other_user(script, directories[0]) as child,
          open_as_user(directory_descriptor, "lock", os.O_RDONLY) as lock):
        assert child.stdin is not None and child.stderr is not None
        assert child.stderr.readline() == b"\n"
        with switch_effective_user():
            fcntl.flock(lock, fcntl.LOCK_EX)
            child.stdin.write(b"\n")
            assert child.stderr.readline() == b"\n"
            fcntl.flock(lock, fcntl.LOCK_UN)
        assert (directories[1] / "data").read_bytes() == b"new"
