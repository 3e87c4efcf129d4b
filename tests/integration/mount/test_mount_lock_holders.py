"""Each process that depends on a lock is fenced, however it came to hold it."""

import contextlib
import errno
import fcntl
import mmap
import os
import signal
import subprocess
from pathlib import Path

import pytest
from harness import wait_until
from lock_holder_scripts import (HOLDER_SCRIPT, LOCK, LOCK_IN_CHILD, LOCK_INTO_SOCKET, MAP, MAP_IN_THREAD,
                                 STORE_INTO_CACHED_PAGE, WRITE, read_page_as_other_user, resume_holder)
from lock_support import SCRIPT_PREFIX, take_lock
from mount_support import (expect_error, mount_in_foreground, open_descriptor, pause_processes, requires_root,
                           start_python)

DESCRIPTION_HOLDERS = {
    "child-locks": f"descriptor = open_lock_file(); {LOCK_IN_CHILD}",
    "thread-opens": f"descriptor = run_thread(open_lock_file); {LOCK_IN_CHILD}",
    "opener-exits": f"descriptor = open_lock_file(); exit_parent(); {LOCK_IN_CHILD}",
    "orphan": f"{LOCK}; continue_in_child(); exit_parent()",
    "orphan-without-descriptor": f"{LOCK}; continue_in_child(); os.close(descriptor); exit_parent()",
    "passed": f"{LOCK_INTO_SOCKET}; socket.recv_fds(receiver, 1, 1)",
}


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
        for name in cases if has_second_mapping else ():
            descriptor = stack.enter_context(open_descriptor(mount_point / name / "data", os.O_RDWR))
            stack.enter_context(mmap.mmap(descriptor, 4))
        with pause_processes(mount_process.pid):
            for name, arguments in cases.items():
                with open_descriptor(directory / name / "lock", os.O_RDWR) as descriptor:
                    take_lock(descriptor, arguments[0])
                    os.write(descriptor, b"next")
                    (directory / name / "data").write_bytes(b"next")
        outputs = {name: resume_holder(holders[name], mount_point / name / "data") for name in cases}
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
    cases["new-receiver"] = ("flock", LOCK_INTO_SOCKET,
                             f"os.stat('data'); socket.recv_fds(receiver, 1, 1); {WRITE}")
    cases["sender-to-socket"] = ("flock", LOCK_INTO_SOCKET, WRITE)
    cases["read"] = ("posix", shared_lock, "os.read(descriptor, 4)")
    cases["read-of-another-file"] = ("posix", shared_lock, "open('data').read()")
    cases["sendfile"] = ("posix", shared_lock, "os.sendfile(1, os.open('data', os.O_RDONLY), 0, 4)")
    check_holders_are_fenced(start_cluster(storage_count=2), mount_point, cases)


@pytest.mark.slow
@requires_root
def test_second_mapping_removes_no_fence(start_cluster, mount_point):
    store = f"{STORE_INTO_CACHED_PAGE}mapping.flush()"
    cases = {"own": ("flock", f"{LOCK}; {MAP}", store),
             "thread-opens": ("flock", f"{LOCK}; continue_in_child(); {MAP_IN_THREAD}", store),
             "inherited": ("posix", f"{MAP}; continue_in_child(); {LOCK}", store),
             "opener-exits": ("posix", f"{MAP}; exit_parent(); {LOCK}", store),
             "daemon": ("flock", f"{MAP}; exit_parent(); {LOCK}; exit_parent()", store),
             "open-after-loss": ("flock", LOCK, f"{MAP}\n{store}"),
             "exit": ("flock", f"{LOCK}; {MAP}", f"{STORE_INTO_CACHED_PAGE}os._exit(0)"),
             "close": ("posix", f"{LOCK}; {MAP}",
                       f"{STORE_INTO_CACHED_PAGE}os.closerange(descriptor, descriptor + 1); mapping.flush()")}
    check_holders_are_fenced(start_cluster(storage_count=2), mount_point, cases, has_second_mapping=True)


@pytest.mark.slow
@requires_root
def test_only_a_contended_lock_fences_the_mount(start_cluster, mount_point):
    cluster = start_cluster(storage_count=2)
    idle_point = mount_point.with_name("idle")
    idle_point.mkdir()
    processes = [mount_in_foreground(cluster, path) for path in (mount_point, idle_point)]
    directory = cluster.mount()
    for name in ("lock", "idle-lock", "data"):
        (directory / name).write_bytes(b"init")
    idle_lock = "fcntl.flock(os.open('idle-lock', os.O_RDWR), fcntl.LOCK_SH)"
    with contextlib.ExitStack() as stack:
        stack.callback(processes[1].terminate)
        holders = [stack.enter_context(start_python(HOLDER_SCRIPT, path, "flock", source, WRITE))
                   for path, source in zip((mount_point, mount_point, idle_point), (LOCK, *[idle_lock] * 2))]
        assert all(holder.stdout.readline() == "ready\n" for holder in holders)
        with pause_processes(*(process.pid for process in processes)), open(directory / "lock") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        with expect_error(errno.EIO):
            (mount_point / "data").write_bytes(b"late")
        with open_descriptor(mount_point / "data", os.O_RDONLY) as descriptor:
            assert read_page_as_other_user(descriptor) == b"init"
        assert holders[2].communicate("\n")[0] == ""
        assert holders[0].communicate("\n")[0] == "EIO\n"
        (mount_point / "data").write_bytes(b"next")
        with open(directory / "idle-lock") as lock_file, expect_error(errno.EAGAIN):
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert holders[1].communicate("\n")[0] == ""
    assert (directory / "data").read_bytes() == b"late"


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


def start_mounts(stack, cluster, directory, mount_count):
    """Returns the process id of each mount point. `stack` unmounts them."""
    process_ids = {}
    for index in range(mount_count):
        mount_point = directory / f"mount-{index}"
        mount_point.mkdir()
        stack.callback(subprocess.run, ["fusermount3", "-u", "-z", mount_point], capture_output=True)
        process_ids[mount_point] = mount_in_foreground(cluster, mount_point).pid
    return process_ids


@pytest.mark.slow
def test_fence_ends_with_the_close_of_a_lost_lock(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2)
    directory = cluster.mount()
    (directory / "job").mkdir()
    for name in ("lock", "data"):
        (directory / name).write_bytes(b"init")
    source = f"descriptor = open_lock_file(); fcntl.flock(descriptor, fcntl.LOCK_SH); {MAP}; mapping[0]"
    calls = ["mapping[0]", "open('data').read()", "open('output', 'w')"] * 3 + ["os.mkdir('job/output')"]
    with contextlib.ExitStack() as stack:
        mount_ids, holders = start_mounts(stack, cluster, tmp_path, len(calls)), []
        for mount_point, call in zip(mount_ids, calls):
            holders.append(stack.enter_context(start_python(HOLDER_SCRIPT, mount_point, "flock", source,
                                                            f"os.close(descriptor); {call}; print('done')")))
        assert all(holder.stdout.readline() == "ready\n" for holder in holders)
        with pause_processes(*mount_ids.values()), open(directory / "lock") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        assert [holder.communicate("\n")[0] for holder in holders] == ["done\n"] * len(calls)


@pytest.mark.slow
def test_close_of_a_lost_lock_hides_no_unsaved_write(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2)
    directory = cluster.mount()
    cases = [(kind, name) for kind in ("flock", "posix") for name in ("lock", "data")]
    write_and_close = ("os.pwrite(writer, b'late', 0); os.close(descriptor);"
                       "writer == descriptor or os.close(writer)")
    with contextlib.ExitStack() as stack:
        mount_ids, holders = start_mounts(stack, cluster, tmp_path, len(cases)), []
        for mount_point, (kind, name) in zip(mount_ids, cases):
            (directory / mount_point.name).mkdir()
            for file_name in ("lock", "data"):
                (directory / mount_point.name / file_name).write_bytes(b"init")
            source = f"{LOCK}; writer = " + ("descriptor" if name == "lock" else "os.open('data', os.O_RDWR)")
            holders.append(stack.enter_context(start_python(HOLDER_SCRIPT, mount_point / mount_point.name,
                                                            kind, source, write_and_close)))
        assert all(holder.stdout.readline() == "ready\n" for holder in holders)
        with pause_processes(*mount_ids.values()):
            for mount_point, (kind, _) in zip(mount_ids, cases):
                with open_descriptor(directory / mount_point.name / "lock", os.O_RDWR) as descriptor:
                    take_lock(descriptor, kind)
        assert [holder.communicate("\n")[0] for holder in holders] == ["EIO\n"] * len(cases)
    assert {path.read_bytes() for path in directory.glob("mount-*/*")} == {b"init"}


@pytest.mark.parametrize("kind, release", [
    ("flock", "fcntl.flock(descriptor, fcntl.LOCK_UN)"), ("flock", "os.close(descriptor)"),
    ("posix", "fcntl.lockf(descriptor, fcntl.LOCK_UN)"), ("posix", "os.close(descriptor)"),
    ("posix", "fcntl.lockf(descriptor, fcntl.LOCK_SH)")])
def test_release_saves_the_stores_into_another_file(directories, kind, release):
    for name in ("lock", "data"):
        (directories[0] / name).write_bytes(b"init")
    source = f"{LOCK}; {MAP}; mapping[:] = b'next'; {release}"
    with (start_python(HOLDER_SCRIPT, directories[0], kind, source, "") as holder,
          open(directories[1] / "lock") as lock_file):
        assert holder.stdout.readline() == "ready\n"
        (fcntl.flock if kind == "flock" else fcntl.lockf)(lock_file, fcntl.LOCK_SH)
        assert (directories[1] / "data").read_bytes() == b"next"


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
