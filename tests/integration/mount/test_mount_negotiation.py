"""The flags that the mount negotiates with the kernel, and the behaviour that depends on them."""

import os
import re
import signal
import stat
import subprocess
from pathlib import Path

import pytest
from harness import Cluster, make_command, wait_until
from mount_support import (KERNEL_VERSION, PYTHON, Directories, is_stopped, mount_in_foreground,
                           open_descriptor, requires_root, run_program)

# Bit numbers of <linux/fuse.h>.
EXPECTED_FLAGS = {"POSIX_LOCKS": 1, "BIG_WRITES": 5, "FLOCK_LOCKS": 10, "ASYNC_DIO": 15,
                  "PARALLEL_DIROPS": 18, "HANDLE_KILLPRIV": 19, "MAX_PAGES": 22, "INIT_EXT": 30,
                  "DONT_MASK": 6, "POSIX_ACL": 20}
if KERNEL_VERSION >= (6, 6):
    EXPECTED_FLAGS["DIRECT_IO_ALLOW_MMAP"] = 36
if KERNEL_VERSION >= (6, 9):
    EXPECTED_FLAGS["NO_EXPORT_SUPPORT"] = 38
USER_ID = 65534


def test_init_reply_has_expected_flags(shared_cluster: Cluster, mount_point: Path) -> None:
    log = subprocess.run(make_command("mount", mount_point), capture_output=True, text=True, check=True,
                         env={**shared_cluster.environment, "SPDLOG_LEVEL": "debug"}).stderr
    reply = {name: int(value, 16) for name, value in re.findall(r"(\w+)=(0x\w+)", log)}
    flags = reply["flags2"] << 32 | reply["flags"]
    assert {bit for bit in range(64) if flags >> bit & 1} == set(EXPECTED_FLAGS.values())
    assert reply["max_write"] == reply["max_pages"] * os.sysconf("SC_PAGE_SIZE") == 1 << 20


def test_second_lookup_in_one_directory_is_killable(shared_cluster: Cluster, mount_point: Path) -> None:
    mount = mount_in_foreground(shared_cluster, mount_point)
    mount.send_signal(signal.SIGSTOP)
    wait_until(lambda: is_stopped(mount.pid), "the mount has stopped")
    processes = []
    try:
        for name in ("first", "second"):
            processes.append(subprocess.Popen(["test", "-e", mount_point / name]))
            channel_path = Path(f"/proc/{processes[-1].pid}/wchan")
            wait_until(lambda: re.search("fuse|request_wait", channel_path.read_text()), "the lookup waits")
        processes[1].kill()
        assert processes[1].wait(30) == -signal.SIGKILL
    finally:
        mount.send_signal(signal.SIGCONT)
        for process in processes:
            process.wait()


SET_ID_SCRIPT = """
import os, sys
descriptor = int(sys.argv[2]) if "inherited" in sys.argv[1] else os.open("file", os.O_RDWR)
exec(sys.argv[1])
print(os.fstat(descriptor).st_mode & 0o7777, os.stat("file").st_mode & 0o7777)
"""


@requires_root
@pytest.mark.parametrize("statement", [
    "os.write(descriptor, b'x')",
    "os.write(descriptor, b'x')  # inherited from root",
    "os.write(os.open('file', os.O_WRONLY | os.O_APPEND), b'x')",
    "os.ftruncate(descriptor, 2)",
    "os.truncate('file', 2)",
    "os.open('file', os.O_WRONLY | os.O_TRUNC)",
    "os.posix_fallocate(descriptor, 0, 2)",
    "os.posix_fallocate(descriptor, 0, 100)",
    "os.copy_file_range(os.open('source', os.O_RDONLY), descriptor, 4)",
])
def test_change_by_another_user_clears_set_id_bits(directories: Directories, statement: str) -> None:
    path = directories[0] / "file"
    (directories[0] / "source").write_text("data")
    for mode, group_id, expected_mode in ((0o4777, 0, 0o777), (0o2777, USER_ID, 0o777), (0o6777, 0, 0o777),
                                          (0o2666, 0, 0o666), (0o6666, USER_ID, 0o2666)):
        path.write_text("abcdef")
        os.chown(path, 0, group_id)
        path.chmod(mode)
        with open_descriptor(path, os.O_RDWR) as descriptor:
            output = run_program(PYTHON, "-S", "-c", SET_ID_SCRIPT, statement, descriptor, cwd=directories[0],
                                 user=USER_ID, group=USER_ID, extra_groups=[], pass_fds=[descriptor])
        modes = [*map(int, output.split()), stat.S_IMODE((directories[1] / "file").stat().st_mode)]
        assert list(map(oct, modes)) == [oct(expected_mode)] * 3, oct(mode)


@requires_root
def test_write_clears_set_id_bits_that_another_mount_set_after_the_open(directories: Directories) -> None:
    with open_descriptor(directories[0] / "file", os.O_WRONLY | os.O_CREAT) as descriptor:
        (directories[1] / "file").chmod(0o4666)
        run_program(PYTHON, "-Sc", f"import os; os.write({descriptor}, b'x')", user=USER_ID,
                    pass_fds=[descriptor])
    assert stat.S_IMODE((directories[1] / "file").stat().st_mode) == 0o666


@requires_root
def test_set_id_bits_survive_changes_by_root_but_not_chown(directories: Directories) -> None:
    path = directories[0] / "file"
    path.touch()
    for owner_id in (-1, 0):
        path.chmod(0o6755)
        path.write_text("contents")
        os.truncate(path, 2)
        # Linux fails this call by another user with EPERM. It must not change the mode.
        subprocess.run([PYTHON, "-c", "import os; os.chown('file', -1, -1)"], cwd=path.parent, user=USER_ID)
        assert stat.S_IMODE(path.stat().st_mode) == 0o6755
        os.chown(path, owner_id, owner_id)
        assert stat.S_IMODE(path.stat().st_mode) == 0o755
