"""An outdated path in a mount's memory invalidates no entry of the kernel, and denies no caller."""

import contextlib
import errno
import os
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from acl_support import set_acl
from known_issues import check_outcome, mark_known_issue
from mount_support import open_descriptor, requires_root
from test_mount_permission_changes import USER_ID, switch_user

pytestmark = requires_root


def make_open_call(flags: int) -> Callable[[str], None]:
    return lambda path: os.close(os.open(path, flags))


# Each gets the path of a file or a directory. It may fail, but must not remove the name.
CALLS: dict[str, Callable[[str], object]] = {
    "stat": os.stat,
    "stat with a trailing slash": lambda path: os.stat(path + "/"),
    "stat below it": lambda path: os.stat(path + "/absent"),
    "access": lambda path: os.access(path, os.R_OK, effective_ids=True),
    "open for reading": make_open_call(os.O_RDONLY),
    "open for writing": make_open_call(os.O_WRONLY),
    "open with O_DIRECTORY": make_open_call(os.O_DIRECTORY),
    "open with O_PATH": make_open_call(os.O_PATH),
    "open with O_CREAT": make_open_call(os.O_WRONLY | os.O_CREAT),
    "open with O_EXCL": make_open_call(os.O_WRONLY | os.O_CREAT | os.O_EXCL),
    "mkdir": os.mkdir,
    "readlink": os.readlink,
    "utime": os.utime,
    "listxattr": os.listxattr,
    "removal of the other type": lambda path: (os.unlink if path.endswith("directory") else os.rmdir)(path),
    "rename to itself": lambda path: os.rename(path, path),
    "rename and back": lambda path: (os.rename(path, path + "-new"), os.rename(path + "-new", path)),
    "rename onto the other type": lambda path: os.rename(
        os.path.dirname(path) + ("/file" if path.endswith("directory") else "/directory"), path),
}


def rename_and_restore(directory: Path) -> None:
    directory.rename(directory.with_name("moved")).rename(directory)


CHANGES: dict[str, Callable[[Path], object]] = {
    "chmod": lambda directory: directory.chmod(0o775),
    "chmod that denies": lambda directory: directory.chmod(0o700),
    "chown": lambda directory: os.chown(directory, 5, 5),
    "ACL": lambda directory: set_acl(directory, "u::7,u:5:7,g::5,m::7,o::5"),
    "rename and back": rename_and_restore,
}


def call_as_user(call: Callable[[str], object], path: str) -> int:
    """Returns the error number, -1 for False, or 0. A new thread has had no ESTALE, and so uses memory."""
    with switch_user(USER_ID, USER_ID), ThreadPoolExecutor(1) as executor:
        result = executor.submit(call, path)
        return result.exception().errno if result.exception() else -(result.result() is False)


@contextlib.contextmanager
def start_in_mount_namespace(script: str, *arguments: Path):
    """Returns after the first line of output."""
    with subprocess.Popen(["unshare", "--mount", "sh", "-ec", script, "sh", *arguments], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == "\n"
        yield process


@pytest.mark.parametrize("name", ["file", "directory"])
@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
def test_change_of_an_ancestor_invalidates_no_entry(directories, monkeypatch, change, name):
    monkeypatch.chdir(directories[0])
    for index, (call_name, call) in enumerate(CALLS.items()):
        job = Path(f"project-{index}/job")
        (job / "directory").mkdir(parents=True)
        (job / "file").touch()
        for path in (job, job / "directory", job / "file"):
            path.chmod(0o777)
        # Another namespace's mount disappears with the entry, also if a later lookup restores the entry.
        script = 'mount --bind "$1" "$1"; test -e "$1"; echo; read line; grep -c "/$1 " /proc/self/mountinfo'
        with start_in_mount_namespace(script, job / name) as container:
            (job / name).stat()
            change(directories[1] / job.parent)
            error_number = call_as_user(call, str(job / name))
            assert container.communicate("\n")[0] == "1\n", call_name
        assert error_number == call_as_user(call, str(job / name)), call_name


def test_chmod_of_an_ancestor_keeps_the_path_of_an_open_file(directories):
    path = directories[0] / "project/job/log"
    path.parent.mkdir(parents=True)
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
        path.stat()
        (directories[1] / "project").chmod(0o775)
        path.stat()
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(path)


@mark_known_issue("a failed lookup invalidates a valid entry", is_deterministic=False)
def test_refused_open_keeps_the_path_of_a_symbolic_link(directories, monkeypatch):
    monkeypatch.chdir(directories[0])
    path = Path("project/job/link")
    path.parent.mkdir(parents=True)
    path.symlink_to("target")
    with open_descriptor(path, os.O_PATH | os.O_NOFOLLOW) as descriptor:
        path.lstat()
        (directories[1] / "project").chmod(0o775)
        assert call_as_user(make_open_call(os.O_RDONLY | os.O_NOFOLLOW), str(path)) == errno.ELOOP
        check_outcome(os.readlink(f"/proc/self/fd/{descriptor}"), str(directories[0] / path))


def test_acl_of_a_replaced_directory_denies_no_caller(directories, monkeypatch):
    monkeypatch.chdir(directories[0])
    current, following, retired = (directories[1] / name for name in ("current", "next", "retired"))
    for directory in (current, following):
        directory.mkdir()
        (directory / "result").touch()
        set_acl(directory, f"u::7,u:{USER_ID}:7,g::5,m::7,o::0")
    assert call_as_user(os.stat, "current/result") == 0
    # After a recent change, the mount fetches the ACL for each check.
    set_acl(current, f"u::7,u:{USER_ID}:5,g::5,m::7,o::0")
    assert call_as_user(os.stat, "current/result") == 0
    current.rename(retired)
    following.rename(current)
    retired.chmod(0o700)
    assert call_as_user(os.stat, "current/result") == 0
