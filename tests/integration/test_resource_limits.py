"""Commands in a process that cannot start a thread, allocate memory, or open a descriptor."""

import errno
import re
import resource
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from file_trees import CHUNK_SIZE, make_bytes, read_files, write_files
from harness import BUILD_DIRECTORY, IS_SANITIZED, make_command, make_environment, wait_until
from known_issues import check_outcome, mark_known_issue
from user_host import WITHOUT_CHANNEL


def prevent_new_threads():
    """A thread's stack has the size of RLIMIT_STACK, and this one exceeds the address space."""
    resource.setrlimit(resource.RLIMIT_STACK, (1 << 60, resource.RLIM_INFINITY))


@pytest.mark.skipif(IS_SANITIZED or resource.getrlimit(resource.RLIMIT_STACK)[1] != resource.RLIM_INFINITY,
                    reason="RLIMIT_STACK cannot be raised")
def test_tree_is_copied_without_helper_threads(shared_cluster, store_directory, tmp_path):
    write_files(tmp_path / "source", 20)
    (tmp_path / "source/large").write_bytes(make_bytes(2 * CHUNK_SIZE))
    for paths in ((tmp_path / "source", f"ridge:{store_directory}/tree"),
                  (f"ridge:{store_directory}/tree", tmp_path / "copy")):
        assert shared_cluster.spawn("cp", "-r", *paths, preexec_fn=prevent_new_threads).wait() == 0
    assert read_files(tmp_path / "copy") == read_files(tmp_path / "source")


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer needs an unlimited address space")
@mark_known_issue("jemalloc crashes if it cannot create the arena of a new thread", is_deterministic=False)
def test_failed_allocation_is_an_error(shared_cluster, store_directory):
    shared_cluster.write_file(f"{store_directory}/small", b"\n")
    shared_cluster.write_file(f"{store_directory}/large", make_bytes(4 * CHUNK_SIZE))
    process = shared_cluster.spawn("cat", "--files-from", "-", stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                   stderr=subprocess.PIPE, bufsize=0)
    process.stdin.write(f"ridge:{store_directory}/small\n".encode())
    assert process.stdout.readline() == b"\n"
    for limit in (resource.RLIMIT_CORE, resource.RLIMIT_AS):
        resource.prlimit(process.pid, limit, (0, 0))
    _, errors = process.communicate(f"ridge:{store_directory}/large\n".encode())
    check_outcome(process.returncode == -signal.SIGSEGV, False)
    # A failed buffer fails one file, and any other failed allocation ends the command.
    assert process.returncode == (1 if b"ulimit" in errors else 3)
    assert b"out of memory" in errors


# The heap keeps many free blocks of 48 KiB and cannot grow, so exactly the larger allocations fail.
CALL_WITHOUT_BUFFERS = """
import ctypes, errno, pathlib, resource, sys
import ridgefs
path, local_path, statement = sys.argv[1:]
fs = ridgefs.RidgeFileSystem()
data = pathlib.Path(local_path).read_bytes()
fs.cat_file(path, 0, 1)
libc = ctypes.CDLL(None)
libc.malloc.restype = ctypes.c_void_p
for address in [libc.malloc(48 << 10) for _ in range(1024)][::2]:
    libc.free(ctypes.c_void_p(address))
limits = resource.getrlimit(resource.RLIMIT_DATA)
resource.setrlimit(resource.RLIMIT_DATA, (1, limits[1]))
try:
    exec(statement)
    print("success")
except OSError as error:
    print(errno.errorcode[error.errno])
resource.setrlimit(resource.RLIMIT_DATA, limits)
assert fs.cat_file(path) == data
"""


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer needs an unlimited address space")
@pytest.mark.parametrize(("statement", "expected"), [
    ("fs.cat_file(path)", "ENOMEM"),
    ("fs.put_file(local_path, path)", "ENOMEM"),
    ("fs.pipe_file(path, data)", "success"),  # Resync adds the parity.
], ids=["get", "upload", "put"])
def test_failed_allocation_of_a_buffer_does_not_end_the_program(shared_cluster, store_directory, tmp_path,
                                                                statement, expected):
    contents = make_bytes(4 * CHUNK_SIZE)
    (tmp_path / "large").write_bytes(contents)
    shared_cluster.write_file(f"{store_directory}/large", contents)
    environment = {**make_environment(shared_cluster.config_path), "PYTHONPATH": BUILD_DIRECTORY / "python",
                   "GLIBC_TUNABLES": "glibc.malloc.arena_max=1:glibc.malloc.mmap_threshold=65536"}
    command = [sys.executable, "-c", CALL_WITHOUT_BUFFERS, f"{store_directory}/large", tmp_path / "large"]
    assert subprocess.check_output([*command, statement], env=environment, text=True).strip() == expected


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer needs an unlimited address space")
def test_failed_allocation_of_a_buffer_ends_a_mount(shared_cluster, store_directory, tmp_path):
    """A mount that stayed at its limit could start no thread to drop stale pages."""
    shared_cluster.write_file(f"{store_directory}/large", make_bytes(8 * CHUNK_SIZE))
    process = shared_cluster.spawn("mount", "--foreground", tmp_path)
    try:
        wait_until(tmp_path.is_mount, "the mount is ready")
        with pytest.raises(OSError) as error, open(f"{tmp_path}{store_directory}/large", "rb") as file:
            size_kib = int(re.findall(r"VmSize:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[0])
            resource.prlimit(process.pid, resource.RLIMIT_AS, ((size_kib + 4096) << 10,) * 2)
            file.read()
        assert error.value.errno in (errno.ENOTCONN, errno.ECONNABORTED)
        assert process.wait() != 0
    finally:
        subprocess.run(["fusermount3", "-u", "-z", tmp_path], check=True)


@pytest.mark.parametrize("wrapper", [(), WITHOUT_CHANNEL], ids=["channel", "no channel"])
def test_wait_without_a_key_takes_more_directories_than_descriptors(shared_mounts, store_directory, tmp_path,
                                                                    wrapper):
    paths = [shared_mounts[0] / store_directory[1:] / str(index) for index in range(100)]
    for path in paths:
        path.mkdir()
        (path / "file").touch()
    result = subprocess.run([*wrapper, "prlimit", "--nofile=64", *make_command("resync", "wait", *paths)],
                            env=make_environment(tmp_path / "absent.toml"))
    assert result.returncode == 0


def test_wait_without_a_key_notices_that_a_closed_directory_was_replaced(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=3)
    mount_point = cluster.mount()
    paths = [mount_point / str(index) for index in range(100)]
    for path in paths:
        path.mkdir()
    (paths[-1] / "file").touch()
    command = [*WITHOUT_CHANNEL, "prlimit", "--nofile=64",
               *make_command("resync", "wait", "--json", "--files-from", "-")]
    with subprocess.Popen(command, env=make_environment(tmp_path / "absent.toml"), stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, bufsize=0) as process:
        process.stdin.write("".join(f"{path}\n" for path in paths).encode())
        assert b'/99"' in [process.stdout.readline() for _ in paths][-1]
        paths[-1].rename(paths[-1].with_name("previous"))
        paths[-1].mkdir()
        cluster.run_local("kill", "storage-0")  # The command then waits for each directory again.
        assert b"another directory" in process.communicate()[0]
    assert process.returncode == 3
