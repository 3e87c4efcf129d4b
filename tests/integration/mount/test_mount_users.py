"""Users other than root: their own mounts, and their access to special files."""

import contextlib
import errno
import os
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from harness import COMMAND_TIMEOUT_S, RIDGE, Cluster, wait_until
from mount_support import (KERNEL_VERSION, PYTHON, check_libc_result, libc, requires_root, run_program,
                           start_python)

pytestmark = requires_root

CLONE_NEWNS = 0x00020000
CLONE_NEWNET = 0x40000000
USER_ID = 65534  # fusermount3 needs a user that has a name.
USER_OPTIONS: dict[str, Any] = {"user": USER_ID, "group": USER_ID, "extra_groups": []}

SPECIAL_FILE_SCRIPT = """
import os, socket
def get_error_number(function):
    try:
        function()
    except OSError as error:
        return error.errno
    return 0
print(*map(get_error_number, [
    lambda: os.stat("fifo"),
    lambda: os.open("fifo", os.O_RDONLY | os.O_NONBLOCK),
    lambda: os.open("fifo", os.O_RDWR),
    lambda: os.open(f"/proc/self/fd/{os.open('fifo', os.O_PATH)}", os.O_RDWR),
    lambda: socket.socket(socket.AF_UNIX).connect("socket"),
]))
"""


def test_mode_of_a_fifo_or_socket_is_checked(directories: tuple[Path, Path]) -> None:
    directory = directories[0]
    os.mkfifo(directory / "fifo")
    denied = errno.EACCES
    with socket.socket(socket.AF_UNIX) as server, contextlib.chdir(directory):
        server.bind("socket")  # The absolute path may exceed the limit of 107 bytes.
        server.listen()
        for mode, expected in ((0o600, [0, denied, denied, denied, denied]),
                               (0o644, [0, 0, denied, denied, denied]), (0o666, [0, 0, 0, 0, 0])):
            for name in ("fifo", "socket"):
                os.chmod(name, mode)
            output = run_program(PYTHON, "-c", SPECIAL_FILE_SCRIPT, **USER_OPTIONS)
            assert list(map(int, output.split())) == expected, oct(mode)


def test_earlier_descriptor_does_not_permit_a_truncating_open() -> None:
    source = """
import os, sys
os.open(sys.argv[1], os.O_WRONLY)
os.chmod(sys.argv[1], 0o444)
try:
    os.open(sys.argv[1], os.O_RDONLY | os.O_TRUNC)
except OSError as error:
    print(error.errno)
"""

    def run_test(_: Cluster, user_mount: Path, root_mount: Path) -> None:
        (root_mount / "file").write_bytes(b"saved")
        os.chown(root_mount / "file", USER_ID, USER_ID)
        output = run_program(PYTHON, "-c", source, user_mount / "file", **USER_OPTIONS)
        assert (root_mount / "file").read_bytes() == b"saved" and int(output) == errno.EACCES

    run_with_user_mount(run_test)


def test_mode_of_a_device_is_checked(shared_cluster: Cluster, store_directory: str) -> None:
    directory = shared_cluster.mount("-o", "dev") / store_directory[1:]
    os.mknod(directory / "null", os.stat("/dev/null").st_mode, os.stat("/dev/null").st_rdev)
    for mode, is_permitted in ((0o600, False), (0o644, True)):
        (directory / "null").chmod(mode)
        result = subprocess.run(["cat", "null"], cwd=directory, capture_output=True, **USER_OPTIONS)
        assert (result.returncode == 0) == is_permitted, result.stderr


@contextlib.contextmanager
def mount_as_user(directory: Path) -> Iterator[tuple[Cluster, Path]]:
    """Moves the calling thread into new mount and network namespaces, and starts a cluster in them."""
    check_libc_result(libc.unshare(CLONE_NEWNS | CLONE_NEWNET))
    run_program("mount", "--make-rslave", "/")
    run_program("ip", "link", "set", "lo", "up")
    run_program("mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", directory / "private")
    names = ("fuse", "ridge", "key", "m")
    device, program, key, mount_point = (directory / "private" / name for name in names)
    # Debian's mode, in this namespace only.
    os.mknod(device, os.stat("/dev/fuse").st_mode, os.stat("/dev/fuse").st_rdev)
    device.chmod(0o666)
    run_program("mount", "--bind", device, "/dev/fuse")
    shutil.copy(RIDGE, program)
    mount_point.mkdir()
    with contextlib.closing(Cluster(directory / "cluster")) as cluster:
        cluster.run_local("up", "--storage", 2, "--meta", 1, "--meta-threads", 1, "--shards", 4)
        cluster.run("key", "create", "--config", cluster.directory / "node.toml", "--role", "user", "--uid",
                    USER_ID, "--gid", USER_ID, key)
        for path in (key, mount_point):
            os.chown(path, USER_ID, USER_ID)
        run_program(program, "mount", "--config", key, mount_point, **USER_OPTIONS)
        try:
            yield cluster, mount_point
        finally:
            if f" {mount_point} " in Path("/proc/thread-self/mountinfo").read_text(errors="replace"):
                run_program("fusermount3", "-u", "-z", mount_point, **USER_OPTIONS)


def run_with_user_mount(test: Callable[[Cluster, Path, Path], None]) -> None:
    """Calls `test` with a cluster, a mount of USER_ID and a mount of root."""

    def run_test(directory: Path) -> None:
        with mount_as_user(directory) as (cluster, user_mount):
            root_mount = cluster.mount()
            root_mount.chmod(0o777)
            test(cluster, user_mount, root_mount)

    # pytest's temporary directory is private.
    with tempfile.TemporaryDirectory() as name, ThreadPoolExecutor(1) as pool:
        Path(name).chmod(0o755)
        Path(name, "private").mkdir()
        pool.submit(run_test, Path(name)).result()


def test_user_cannot_mount_with_the_key_of_another_uid() -> None:
    def check_mount(_: Cluster, user_mount: Path, __: Path) -> None:
        key = user_mount.with_name("key")
        os.chown(key, 1001, 1001)
        result = subprocess.run([user_mount.with_name("ridge"), "mount", "--config", key, user_mount.parent],
                                capture_output=True, timeout=COMMAND_TIMEOUT_S, user=1001)
        assert result.returncode == 1 and b"use a key for uid 1001" in result.stderr

    run_with_user_mount(check_mount)


def test_user_mounts_with_their_own_key() -> None:
    def check_mount(cluster: Cluster, user_mount: Path, root_mount: Path) -> None:
        script = 'cd "$0" && mkdir d && echo text > d/f && flock d/f mv d/f d/g && cp /bin/cat . && ./cat d/g'
        assert run_program("sh", "-c", script, user_mount, **USER_OPTIONS) == b"text\n"
        assert (root_mount / "d/g").stat().st_uid == USER_ID
        assert cluster.read_file("/d/g") == b"text\n"

    run_with_user_mount(check_mount)


# Prints the kernel's cached size of the file for each line of input.
KERNEL_SIZE_SCRIPT = f"""
import fcntl, os, struct, sys, termios
os.setgid({USER_ID})
os.setuid({USER_ID})
reader = os.open(sys.argv[1], os.O_RDONLY)
for _ in sys.stdin:
    print(*struct.unpack("i", fcntl.ioctl(reader, termios.FIONREAD, bytes(4))))
"""


def read_kernel_size(process):
    print(file=process.stdin, flush=True)
    return int(process.stdout.readline())


@pytest.mark.parametrize("owner", ["root", "user"])
def test_moved_covered_or_detached_mount_gets_the_saved_size(owner):
    if owner == "user" and subprocess.run(["unshare", "-Um", "true"], **USER_OPTIONS).returncode != 0:
        pytest.skip("users may not create namespaces")

    def check_mount(cluster, user_mount, root_mount):
        mount_point, moved_path = user_mount if owner == "user" else root_mount, user_mount.with_name("moved")
        moved_path.mkdir()
        cluster.write_file("/file", b"")
        with start_python(KERNEL_SIZE_SCRIPT, mount_point / "file") as process:
            assert read_kernel_size(process) == 0
            commands = [("mount", "--move", mount_point, moved_path),
                        ("mount", "-t", "tmpfs", "x", moved_path),
                        ("umount", moved_path), ("umount", "--lazy", "--no-canonicalize", moved_path)]
            for size, command in enumerate(commands, start=1):
                run_program(*command)
                cluster.write_file("/file", bytes(size))
                assert read_kernel_size(process) == size

    run_with_user_mount(check_mount)


def test_size_is_refreshed_after_a_directory_was_not_searchable():
    def check_mount(_, user_mount, root_mount):
        (root_mount / "directory").mkdir(0o755)
        (root_mount / "directory/file").touch(0o644)
        with start_python(KERNEL_SIZE_SCRIPT, user_mount / "directory/file") as process:
            assert read_kernel_size(process) == 0
            (root_mount / "directory").chmod(0o700)
            time.sleep(1.3)  # The shard caches the permission for a second.
            (root_mount / "directory/file").write_bytes(b"saved")
            (root_mount / "directory").chmod(0o755)
            wait_until(lambda: read_kernel_size(process) == 5, "the kernel has the saved size", timeout_s=30)

    run_with_user_mount(check_mount)


def test_set_id_bits_outlast_an_earlier_store():
    source = ("import mmap, os, sys\nfile = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)\n"
              "os.ftruncate(file, 1)\nmapping = mmap.mmap(file, 1)\nmapping[0] = 1\nos.fchmod(file, 0o6755)")
    if KERNEL_VERSION < (6, 6):
        pytest.skip("shared mappings need Linux 6.6")

    def check_mount(_, user_mount, root_mount):
        run_program(PYTHON, "-c", source, user_mount / "file", **USER_OPTIONS)
        assert (root_mount / "file").stat().st_mode & 0o7777 == 0o6755

    run_with_user_mount(check_mount)


PARTITION_SCRIPT = f"""
import os, sys
os.setgid({USER_ID})
os.setuid({USER_ID})
reader = os.open(sys.argv[1] + "/read", os.O_RDONLY)
writer = os.open(sys.argv[1] + "/appended", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
print(os.pread(reader, 100, 0).decode())
input()
os.write(writer, b"record")
print(os.pread(reader, 100, 0).decode())
os.close(writer)
print(*sorted(os.listdir(sys.argv[1])))
"""


def test_mount_continues_after_a_network_partition() -> None:
    def check_mount(_: Cluster, user_mount: Path, root_mount: Path) -> None:
        # A rule can match local addresses only if it precedes the local table.
        run_program("ip", "rule", "add", "priority", 2, "table", "local")
        run_program("ip", "rule", "delete", "priority", 0)
        rule = ("priority", 1, "uidrange", f"{USER_ID}-{USER_ID}", "unreachable")
        (root_mount / "read").write_text("old")
        with start_python(PARTITION_SCRIPT, user_mount) as process:
            assert process.stdout.readline() == "old\n"
            run_program("ip", "rule", "add", *rule)
            (root_mount / "read").write_text("newer")
            (root_mount / "read").rename(root_mount / "renamed")
            print(file=process.stdin, flush=True)
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(10)  # Longer than the mount keeps a silent connection.
            run_program("ip", "rule", "delete", *rule)
            assert process.stdout.read() == "newer\nappended renamed\n"
            assert process.wait(COMMAND_TIMEOUT_S) == 0
        assert (root_mount / "appended").read_bytes() == b"record"

    run_with_user_mount(check_mount)


def test_denied_lookup_keeps_the_working_directory_of_the_owner(shared_cluster: Cluster,
                                                                store_directory: str) -> None:
    directory = shared_cluster.mount() / store_directory[1:]
    working_directory = directory / "private/project/run"
    working_directory.mkdir(parents=True)
    (directory / "private").chmod(0o700)
    with contextlib.chdir(working_directory):
        for command in (["stat"], ["readlink", "-v"]):
            result = subprocess.run([*command, "private/project"], cwd=directory, capture_output=True,
                                    timeout=COMMAND_TIMEOUT_S, **USER_OPTIONS)
            assert b"Permission denied" in result.stderr
            wait_until(lambda: os.readlink("/proc/self/cwd") == str(working_directory), "getcwd works",
                       timeout_s=10)
