"""An outdated path in a mount's memory invalidates no entry of the kernel, and denies no caller."""

import contextlib
import errno
import os
import stat
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from acl_support import set_acl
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


@pytest.mark.parametrize("mount_index", [0, 1], ids=["noleases", "leases"])
@pytest.mark.parametrize("is_device", [False, True], ids=["symbolic link", "device"])
@pytest.mark.parametrize("is_renamed", [False, True], ids=["created", "renamed"])
@pytest.mark.parametrize("mode", [0o775, 0o700], ids=oct)
def test_refused_open_keeps_the_path_of_a_special_file(
    directories, monkeypatch, mount_index, is_device, is_renamed, mode
):
    monkeypatch.chdir(directories[mount_index])
    path = Path("project/job/special")
    path.parent.mkdir(parents=True)
    created_path = path.with_name("temporary") if is_renamed else path
    if is_device:
        os.mknod(created_path, stat.S_IFCHR | 0o600, os.makedev(1, 3))
    else:
        created_path.symlink_to("target")
    with open_descriptor(created_path, os.O_PATH | os.O_NOFOLLOW) as descriptor:
        created_path.rename(path)
        path.parent.stat()
        (directories[1 - mount_index] / "project").chmod(mode)
        expected_error_number = errno.EACCES if is_device or mode == 0o700 else errno.ELOOP
        assert call_as_user(make_open_call(os.O_RDONLY | os.O_NOFOLLOW), str(path)) == expected_error_number
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(directories[mount_index] / path)


@pytest.mark.parametrize("options", ["noleases", "leases"])
def test_refusal_of_a_user_key_keeps_the_entry(shared_cluster, directories, tmp_path, monkeypatch, options):
    key_path, job = tmp_path / "key.toml", directories[0] / "job"
    shared_cluster.run("key", "create", "--config", shared_cluster.directory / "node.toml", "--role", "user",
                       "--uid", USER_ID, "--gid", USER_ID, key_path)
    job.mkdir()
    (job / "file").touch()
    mount_point = shared_cluster.mount("--config", key_path, "-o", options)
    monkeypatch.chdir(mount_point)
    path = Path(directories[0].name, "job/file")
    with open_descriptor(path, os.O_PATH) as descriptor:
        path.stat()
        job.chmod(0o700)
        assert call_as_user(os.stat, str(path)) == errno.EACCES
        assert call_as_user(os.stat, str(path)) == errno.EACCES
        with pytest.raises(OSError):
            path.stat()  # The kernel's check admits root, so the shard refuses the lookup.
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(mount_point / path)


@pytest.mark.parametrize("options", ["noleases", "leases"])
def test_refused_mkdir_keeps_the_entry_of_another_thread(start_cluster, monkeypatch, options):
    cluster = start_cluster(storage_count=1)
    mount_point, other_mount_point = cluster.mount("-o", options), cluster.mount()
    monkeypatch.chdir(mount_point)
    assert any(check_mkdir_behind_create(cluster, mount_point, other_mount_point, f"project-{index}")
               for index in range(20)), "mkdir was always scheduled before the create"


def check_mkdir_behind_create(cluster, mount_point, other_mount_point, project_name):
    """Returns False if mkdir was scheduled before the create."""
    path = Path(project_name, "job/new")
    path.parent.mkdir(parents=True)
    with open_descriptor(path.parent, os.O_RDONLY) as directory, ThreadPoolExecutor(3) as executor:
        (other_mount_point / project_name).chmod(0o775)
        cluster.run_local("pause", "meta-0")
        # The first call holds the directory's lock, so the others wait between their getattr and lookup.
        results = []
        for call in (lambda: os.mkdir("other", dir_fd=directory),
                     lambda: os.open(path.name, os.O_WRONLY | os.O_CREAT, dir_fd=directory), path.mkdir):
            results.append(executor.submit(call))
            time.sleep(0.2)
        cluster.run_local("resume", "meta-0")
        if isinstance(results[1].exception(), IsADirectoryError):
            return False
        with open(results[1].result(), "wb") as file:
            assert isinstance(results[2].exception(), FileExistsError)
            assert os.readlink(f"/proc/self/fd/{file.fileno()}") == str(mount_point / path)
    return True


@pytest.mark.slow
@pytest.mark.parametrize("options", ["noleases", "leases"])
def test_lookup_in_an_outage_keeps_a_bind_mount(start_cluster, monkeypatch, options):
    cluster = start_cluster(storage_count=1)
    monkeypatch.chdir(cluster.mount("-o", options))
    path = Path("project/job")
    path.mkdir(parents=True)
    script = 'mount --bind "$1" "$1"; test -e "$1"; echo; read line; grep -c "/$1 " /proc/self/mountinfo'
    with start_in_mount_namespace(script, path) as container:
        for _ in range(2):
            path.stat()
        cluster.run_local("kill", "meta-0")
        # A lease could answer the stat of `path`.
        with ThreadPoolExecutor(1) as executor:
            error = executor.submit(os.stat, path if options == "noleases" else path / "absent").exception()
        cluster.run_local("start", "meta-0")
        assert container.communicate("\n")[0] == "1\n"
        # With leases, the getattr of a directory can fail first, which invalidates nothing.
        assert error.errno == errno.EIO or (options == "leases" and error.errno == errno.ENOMEM)


@pytest.mark.slow
def test_cached_files_give_eio_in_an_outage(start_cluster, monkeypatch):
    cluster = start_cluster(storage_count=1)
    mount_point = cluster.mount("-o", "noleases")
    monkeypatch.chdir(mount_point)
    Path("job").mkdir()
    calls = {"job/created": os.stat, "job/renamed": open, "job/looked-up": os.unlink}
    with contextlib.ExitStack() as stack:
        descriptors = {
            path: stack.enter_context(open_descriptor(path.replace("renamed", "temporary"), os.O_CREAT))
            for path in calls}
        os.rename("job/temporary", "job/renamed")
        os.stat("job/looked-up")
        cluster.run_local("kill", "meta-0")
        with ThreadPoolExecutor(len(calls)) as executor:
            results = [executor.submit(call, path) for path, call in calls.items()]
        cluster.run_local("start", "meta-0")
        assert [result.exception().errno for result in results] == [errno.EIO] * len(calls)
        for path, descriptor in descriptors.items():
            assert os.readlink(f"/proc/self/fd/{descriptor}") == str(mount_point / path)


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
