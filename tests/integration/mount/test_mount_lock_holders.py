"""Each process that depends on a lock is fenced, however it came to hold it."""

import contextlib
import fcntl
import mmap
import os
import signal
from pathlib import Path

import pytest
from harness import wait_until
from lock_holder_scripts import HOLDER_SCRIPT, LOCK, LOCK_IN_CHILD, MAP, MAP_IN_THREAD, STORE, WRITE
from lock_records import list_lock_records
from lock_support import SCRIPT_PREFIX, take_lock
from mount_support import (kill_mount, mount_in_foreground, open_descriptor, pause_processes, requires_root,
                           run_program, start_python)

DESCRIPTION_HOLDERS = {
    "child-locks": f"descriptor = open_lock_file(); {LOCK_IN_CHILD}",
    "thread-opens": f"descriptor = run_thread(open_lock_file); {LOCK_IN_CHILD}",
    "opener-exits": f"descriptor = open_lock_file(); exit_parent(); {LOCK_IN_CHILD}",
    "orphan": f"{LOCK}; continue_in_child(); exit_parent()",
    "orphan-without-descriptor": f"{LOCK}; continue_in_child(); os.close(descriptor); exit_parent()",
    "passed": "sender, receiver = socket.socketpair();"
              "run_child(lambda: socket.send_fds(sender, [b'x'], [lock_file(open_lock_file())]));"
              "socket.recv_fds(receiver, 1, 1)",
}
# The mount can drop the page at any time, and refuses the holder's fault. A system call then gets EFAULT
# instead of SIGBUS, so the holder can ask for the page and try again.
STORE_INTO_CACHED_PAGE = """
source = os.memfd_create("source")
os.write(source, b"late")
while True:
    try:
        assert os.preadv(source, [mapping], 0) == 4
        break
    except OSError as error:
        print(errno.errorcode[error.errno])
        input()
"""


def resume_holder(holder, second_mapping):
    """Returns its output. With `second_mapping`, it stores into a cached page, without a request."""
    while True:
        assert second_mapping is None or second_mapping[:] == b"next"
        print(file=holder.stdin, flush=True)
        line = holder.stdout.readline()
        if second_mapping is None or line != "EFAULT\n":
            holder.stdin.close()
            output = line + holder.stdout.read()
            holder.wait()
            return output


def check_holders_are_fenced(cluster, mount_point, cases, has_second_mapping=False):
    """Each of `cases` has the last three arguments of HOLDER_SCRIPT."""
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    with contextlib.ExitStack() as stack:
        holders = {}
        for name, arguments in cases.items():
            (directory / name).mkdir()
            for file_name in ("lock", "data"):
                (directory / name / file_name).write_bytes(b"init")
            holders[name] = stack.enter_context(start_python(HOLDER_SCRIPT, mount_point / name, *arguments))
            assert holders[name].stdout.readline() == "ready\n"
        mappings = {}
        for name in cases if has_second_mapping else ():
            descriptor = stack.enter_context(open_descriptor(mount_point / name / "data", os.O_RDWR))
            mappings[name] = stack.enter_context(mmap.mmap(descriptor, 4))
        with pause_processes(mount_process.pid):
            for name, arguments in cases.items():
                with open_descriptor(directory / name / "lock", os.O_RDWR) as descriptor:
                    take_lock(descriptor, arguments[0])
                    os.write(descriptor, b"next")
                    (directory / name / "data").write_bytes(b"next")
        outputs = {name: resume_holder(holder, mappings.get(name)) for name, holder in holders.items()}
        with contextlib.suppress(OSError):  # The second mapping shares the failed save.
            stack.close()
    assert outputs == {name: "" if name == "exit" else "EIO\n" for name in cases}
    assert all((directory / name / "data").read_bytes() == b"next" for name in cases)


@pytest.mark.slow
def test_every_holder_of_a_lost_lock_is_fenced(start_cluster, mount_point):
    cases = {f"{kind}-{name}": (kind, source, WRITE)
             for kind in ("flock", "ofd") for name, source in DESCRIPTION_HOLDERS.items()}
    shared_lock = "descriptor = open_lock_file(); fcntl.lockf(descriptor, fcntl.LOCK_SH)"
    map_lock_file = ("import ctypes; descriptor = open_lock_file();"
                     "ctypes.CDLL(None).mmap(None, ctypes.c_size_t(4), mmap.PROT_READ, mmap.MAP_SHARED,"
                     "descriptor, ctypes.c_long(0)); os.close(descriptor)")
    cases["daemon-with-mapping"] = ("flock", f"{LOCK}; exit_parent(); os.setsid(); {map_lock_file}", WRITE)
    cases["read"] = ("posix", shared_lock, "os.read(descriptor, 4)")
    cases["read-of-another-file"] = ("posix", shared_lock, "open('data').read()")
    cases["sendfile"] = ("posix", shared_lock, "os.sendfile(1, os.open('data', os.O_RDONLY), 0, 4)")
    check_holders_are_fenced(start_cluster(storage_count=2), mount_point, cases)


@pytest.mark.slow
def test_second_mapping_removes_no_fence(start_cluster, mount_point):
    store = f"{STORE_INTO_CACHED_PAGE}mapping.flush()"
    cases = {"own": ("flock", f"{LOCK}; {MAP}", store),
             "thread-opens": ("flock", f"{LOCK}; continue_in_child(); {MAP_IN_THREAD}", store),
             "inherited": ("posix", f"{MAP}; continue_in_child(); {LOCK}", store),
             "opener-exits": ("posix", f"{MAP}; exit_parent(); {LOCK}", store),
             "exit": ("flock", f"{LOCK}; {MAP}", f"{STORE_INTO_CACHED_PAGE}os._exit(0)"),
             "close": ("posix", f"{LOCK}; {MAP}",
                       f"{STORE_INTO_CACHED_PAGE}os.closerange(descriptor, descriptor + 1); mapping.flush()")}
    check_holders_are_fenced(start_cluster(storage_count=2), mount_point, cases, has_second_mapping=True)


@pytest.mark.slow
def test_lost_lock_spares_the_mappings_of_other_processes(start_cluster, mount_point):
    cluster = start_cluster(storage_count=2)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    (directory / "lock").touch()
    with start_python(HOLDER_SCRIPT, mount_point, "flock", LOCK, "") as holder:
        assert holder.stdout.readline() == "ready\n"
        with pause_processes(mount_process.pid), open(directory / "lock") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        for sources in [(MAP, "mapping[:] = b'late'; os._exit(0)"), (MAP_IN_THREAD, STORE),
                        (f"{MAP}; exit_parent()", STORE)]:
            (directory / "data").write_bytes(b"init")
            with start_python(HOLDER_SCRIPT, mount_point, "", *sources) as writer:
                assert writer.communicate("\n")[0] == "ready\n"
            assert (directory / "data").read_bytes() == b"late"


@pytest.mark.slow
def test_lost_lock_spares_a_process_with_its_own_open(start_cluster, mount_point):
    cluster = start_cluster(storage_count=2)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    (directory / "lock").write_bytes(b"init")
    with (start_python(HOLDER_SCRIPT, mount_point, "flock", LOCK, "") as holder,
          open(mount_point / "lock", "rb") as reader):
        assert holder.stdout.readline() == "ready\n"
        with pause_processes(mount_process.pid), open(directory / "lock") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        (mount_point / "copy").write_bytes(reader.read())
    assert (directory / "copy").read_bytes() == b"init"


@pytest.mark.slow
def test_refused_store_is_marked_over_a_save_that_preceded_the_lock(start_cluster, mount_point):
    cluster = start_cluster(storage_count=2)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    for name in ("lock", "data"):
        (directory / name).write_bytes(b"init")
    source = (f"{MAP}; os.write(os.open('{directory}/data', os.O_WRONLY | os.O_SYNC), b'save');"
              f"{LOCK}; mapping[:] = b'late'")
    with start_python(HOLDER_SCRIPT, mount_point, "flock", source, "os._exit(0)") as holder:
        assert holder.stdout.readline() == "ready\n"
        with pause_processes(mount_process.pid), open(directory / "lock") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            # A sync(2) by any process of the host saves the store.
            is_saved = cluster.read_file("/data") == b"late"
        holder.communicate("\n")
    mount_process.terminate()  # It finishes the background save and its mark.
    mount_process.wait()
    assert (b"/data" in cluster.run("lost", "list", exit_code=None).stdout) != is_saved


@pytest.mark.slow
def test_fence_ends_with_the_close_of_a_lost_lock(start_cluster, mount_point):
    cluster = start_cluster(storage_count=2)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    for name in ("lock", "data"):
        (directory / name).write_bytes(b"init")
    source = f"descriptor = open_lock_file(); fcntl.flock(descriptor, fcntl.LOCK_SH); {MAP}; mapping[0]"
    calls = ["mapping[0]", "open('data').read()", "open('output', 'w')"] * 3
    with contextlib.ExitStack() as stack:
        holders = [stack.enter_context(start_python(HOLDER_SCRIPT, mount_point, "flock", source,
                                                    f"os.close(descriptor); {call}; print('done')"))
                   for call in calls]
        assert all(holder.stdout.readline() == "ready\n" for holder in holders)
        with pause_processes(mount_process.pid), open(directory / "lock") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        assert {holder.communicate("\n")[0] for holder in holders} == {"done\n"}


def test_unlock_saves_the_writes_of_a_new_receiver(directories):
    for name in ("lock", "data"):
        (directories[0] / name).write_bytes(b"init")
    source = f"""
sender, receiver = socket.socketpair()
run_child(lambda: socket.send_fds(sender, [b'x'], [lock_file(open_lock_file())]))
writer = os.open("data", os.O_WRONLY)
os.pwrite(writer, b"init", 0)
descriptor = socket.recv_fds(receiver, 1, 1)[1][0]
os.pwrite(writer, b"next", 0)
fcntl.flock(descriptor, fcntl.LOCK_UN)
print(open({str(directories[1] / "data")!r}).read())
"""
    with start_python(HOLDER_SCRIPT, directories[0], "flock", source, "") as holder:
        assert holder.communicate("\n")[0] == "next\nready\n"


# The child is reparented before its parent's close, as after the exit of a parent with several threads.
LATE_CLOSE_SCRIPT = SCRIPT_PREFIX + """
import ctypes, errno
take_lock(os.open(sys.argv[1] + "/lock", os.O_RDWR | os.O_CREAT), "flock")
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
SYS_CLONE3, CLONE_PARENT = 435, 0x8000
if ctypes.PyDLL(None).syscall(SYS_CLONE3, (ctypes.c_uint64 * 8)(CLONE_PARENT), 64) != 0:
    signal.sigwait([signal.SIGUSR1])
    os._exit(0)
descriptor = os.open(sys.argv[1] + "/data", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
print(os.getpid())
signal.sigwait([signal.SIGUSR1])
try:
    os.write(descriptor, b"late")
except OSError as error:
    print(errno.errorcode[error.errno])
"""


@pytest.mark.slow
def test_daemon_is_fenced_if_its_parent_exits_during_the_pause(start_cluster, mount_point):
    cluster = start_cluster(storage_count=2)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    with start_python(LATE_CLOSE_SCRIPT, mount_point) as parent:
        daemon_id = int(parent.stdout.readline())
        with pause_processes(mount_process.pid), open(directory / "lock") as lock_file:
            for process_id in (daemon_id, parent.pid):
                os.kill(process_id, signal.SIGUSR1)
                wait_channel = Path(f"/proc/{process_id}/wchan")
                wait_until(lambda: wait_channel.read_text().startswith(("request_wait", "fuse_")),
                           "the process waits for the mount")
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            (directory / "data").write_bytes(b"next")
        output = parent.communicate()[0]
        os.waitpid(daemon_id, 0)
    assert (output, (directory / "data").read_bytes()) == ("EIO\n", b"next")


# Arguments: the mount point, and optionally another directory for the lock file.
RESTART_SCRIPT = SCRIPT_PREFIX + """
import subprocess
descriptor = os.open(sys.argv[-1] + "/lock", os.O_RDWR | os.O_CREAT)
take_lock(descriptor, "flock")
print("ready")
input()
print(subprocess.run(["mkdir", sys.argv[1] + "/late"]).returncode)
os.closerange(descriptor, descriptor + 1)
os.mkdir(sys.argv[1] + "/recovered")
"""


@pytest.mark.parametrize("is_killed", [False, True])
def test_holder_is_fenced_after_restarts_of_its_mount(start_cluster, mount_point, is_killed):
    cluster = start_cluster(storage_count=1)
    mount_process = mount_in_foreground(cluster, mount_point)
    with start_python(RESTART_SCRIPT, mount_point) as holder:
        assert holder.stdout.readline() == "ready\n"
        for _ in range(2):
            if is_killed:
                kill_mount(mount_process)
                run_program("fusermount3", "-u", "-z", mount_point)
            else:
                mount_process.terminate()
                mount_process.wait()
            mount_process = mount_in_foreground(cluster, mount_point)
        with open_descriptor(mount_point / "lock", os.O_RDWR):
            (mount_point / "other-process").mkdir()
            assert holder.communicate("\n")[0] == "1\n"
    assert sorted(os.listdir(mount_point)) == ["lock", "other-process", "recovered"]


@pytest.mark.slow
def test_retries_of_a_fenced_holder_fail_no_other_process(start_cluster, mount_point):
    cluster = start_cluster(storage_count=1)
    mount_process = mount_in_foreground(cluster, mount_point)
    (mount_point / "lock").write_bytes(b"init")
    retries = """
reader = os.open(sys.argv[1] + "/lock", os.O_RDONLY)
while True:
    for _ in range(1000):
        try:
            print(os.pread(reader, 4, 0))
        except OSError:
            pass
    print("refused")
"""
    source = f"{LOCK}; [os.dup(0) for _ in range(900)]"
    with start_python(HOLDER_SCRIPT, mount_point, "flock", source, retries) as holder:
        assert holder.stdout.readline() == "ready\n"
        mount_process.terminate()
        mount_process.wait()
        mount_in_foreground(cluster, mount_point)
        print(file=holder.stdin, flush=True)
        assert holder.stdout.readline() == "refused\n"
        for index in range(20):
            run_program("mkdir", mount_point / str(index))


def test_next_mount_removes_the_record_of_an_ended_holder(start_cluster, mount_point):
    cluster = start_cluster(storage_count=1)
    mount_process = mount_in_foreground(cluster, mount_point)
    with start_python(RESTART_SCRIPT, mount_point) as holder:
        assert holder.stdout.readline() == "ready\n"
        mount_process.terminate()
        mount_process.wait()
    assert len(list_lock_records(mount_point)) == 1
    mount_in_foreground(cluster, mount_point)
    # Another test's mount can reuse the device id, and have a file with the same inode id open.
    wait_until(lambda: not list_lock_records(mount_point), "the record is removed")


@requires_root
def test_restart_fences_a_holder_on_a_bind_mount(start_cluster, mount_point, tmp_path):
    cluster, bind_path = start_cluster(storage_count=1), tmp_path / "bind"
    mount_process = mount_in_foreground(cluster, mount_point)
    bind_path.mkdir()
    run_program("mount", "--bind", mount_point, bind_path)
    try:
        with start_python(RESTART_SCRIPT, mount_point, bind_path) as holder:
            assert holder.stdout.readline() == "ready\n"
            mount_process.terminate()
            mount_process.wait()
            mount_in_foreground(cluster, mount_point)
            assert holder.communicate("\n")[0] == "1\n"
    finally:
        run_program("umount", "--lazy", "--no-canonicalize", bind_path)
