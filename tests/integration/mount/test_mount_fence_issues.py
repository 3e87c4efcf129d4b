"""Rare cases and known issues of the fences of lost locks. They share one pause or restart of a mount."""

import contextlib
import errno
import mmap
import os
import signal

import pytest
from known_issues import check_outcome, mark_known_issue
from lock_holder_scripts import HOLDER_SCRIPT, LOCK, MAP, STORE, WRITE
from lock_support import take_lock
from mount_support import mount_in_foreground, open_descriptor, pause_processes, requires_root, start_python

# The test then reads the page through another mapping, so a later store sends no request.
WAIT_FOR_PAGE = "print('waiting'); input()"
STORE_INTO_CACHED_PAGE = f"{MAP}; {WAIT_FOR_PAGE}; mapping[:] = b'late'"
# A child leaves its lock in a socket. If this process is root, the script continues in a child with that id.
REUSE_PROCESS_ID = """
import ctypes
sockets = socket.socketpair()
run_child(lambda: socket.send_fds(sockets[0], [b"%d" % os.getpid()], [lock_file(open_lock_file())]))
process_id = ctypes.c_int(int(sockets[1].recv(16, socket.MSG_PEEK)))
SYS_CLONE3 = 435
arguments = (ctypes.c_uint64 * 10)(0, 0, 0, 0, signal.SIGCHLD, 0, 0, 0, ctypes.addressof(process_id), 1)
if ctypes.PyDLL(None).syscall(SYS_CLONE3, arguments, ctypes.sizeof(arguments)) > 0:
    os.wait()
    os._exit(0)
"""


def read_contents_or_error(path):
    try:
        return path.read_bytes()
    except OSError as error:
        return errno.errorcode[error.errno]


def cache_page(stack, path):
    descriptor = stack.enter_context(open_descriptor(path, os.O_RDONLY))
    mapping = stack.enter_context(mmap.mmap(descriptor, 4, prot=mmap.PROT_READ))
    assert mapping[:] == b"next"


def start_holder(stack, directory, first_source, second_source):
    directory.mkdir()
    for name in ("lock", "data"):
        (directory / name).write_bytes(b"init")
    holder = stack.enter_context(start_python(HOLDER_SCRIPT, directory, "flock", first_source, second_source))
    if WAIT_FOR_PAGE in first_source:
        assert holder.stdout.readline() == "waiting\n"
        cache_page(stack, directory / "data")
        print(file=holder.stdin, flush=True)
    assert holder.stdout.readline() == "ready\n"
    return holder


def run_next_holder(directory, should_write=True):
    with open_descriptor(directory / "lock", os.O_RDWR) as descriptor:
        take_lock(descriptor, "flock")
        if should_write:
            (directory / "data").write_bytes(b"next")


def finish_holder(holder, path):
    print(file=holder.stdin, flush=True)
    if (line := holder.stdout.readline()) != "waiting\n":
        holder.communicate()
        return line
    with contextlib.ExitStack() as stack:
        cache_page(stack, path)
        holder.communicate("\n")
        with contextlib.suppress(OSError):  # The descriptor shares a failed save.
            stack.close()


@pytest.mark.slow
def test_mark_of_a_refused_store_spares_only_the_saves_after_the_loss(start_cluster, mount_point):
    cluster = start_cluster(storage_count=2)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    save_before_lock = (f"{MAP}; path = '{directory}/' + os.path.basename(sys.argv[1]) + '/data';"
                        f"os.write(os.open(path, os.O_WRONLY | os.O_SYNC), b'next'); {LOCK}")
    store = f"{WAIT_FOR_PAGE}; mapping[:] = b'late'"
    # The statements before and after the pause, and whether the next holder saves "data".
    cases = {
        "open-after-loss": (LOCK, STORE_INTO_CACHED_PAGE, True),
        "local-save-after-loss": (f"{LOCK}; {MAP}", store, True),
        "store-after-loss": (save_before_lock, store, False),
        # It is last, because the start of another process would write its store back.
        "store-before-loss": (f"{save_before_lock}; {store}", "pass", False),
    }
    with contextlib.ExitStack() as stack:
        holders = {name: start_holder(stack, mount_point / name, case[0], f"{case[1]}; os._exit(0)")
                   for name, case in cases.items()}
        with pause_processes(mount_process.pid):
            for name, (_, _, should_write) in cases.items():
                run_next_holder(directory / name, should_write)
            saved_contents = {name: (directory / name / "data").read_bytes() for name in cases}
        with open_descriptor(mount_point / "local-save-after-loss/data", os.O_WRONLY) as descriptor:
            os.write(descriptor, b"n")
        lines = {name: finish_holder(holder, mount_point / name / "data") for name, holder in holders.items()}
        assert lines["open-after-loss"] == "EIO\n"
        with contextlib.suppress(OSError):  # A descriptor of cache_page() shares a failed save.
            stack.close()
    mount_process.terminate()  # It finishes the background saves and their marks.
    mount_process.wait()
    expected = dict(saved_contents)
    for name in ("store-after-loss", "store-before-loss"):
        # A sync(2) by any process of the host can save the store, and a drop of the page can prevent it.
        if saved_contents[name] != b"late" and holders[name].returncode != -signal.SIGBUS:
            expected[name] = "EIO"
    assert {name: read_contents_or_error(directory / name / "data") for name in cases} == expected


@pytest.mark.slow
@requires_root
def test_lost_lock_spares_a_process_with_a_reused_id(start_cluster, mount_point):
    with contextlib.ExitStack() as stack:
        descriptors = [os.pidfd_open(process_id) for process_id in (1, os.getpid())]
        for descriptor in descriptors:
            stack.callback(os.close, descriptor)
        if os.path.sameopenfile(*descriptors):
            pytest.skip("pidfds have unique inodes since Linux 6.9")
        cluster = start_cluster(storage_count=1)
        mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
        process = start_holder(stack, mount_point / "job", REUSE_PROCESS_ID, WRITE)
        with pause_processes(mount_process.pid):
            run_next_holder(directory / "job")
        finish_holder(process, mount_point / "job/data")
    assert (directory / "job/data").read_bytes() == b"late"


@pytest.mark.slow
@mark_known_issue("a mount cannot always tell which changes depend on a lost lock")
def test_lost_lock_fences_and_marks_only_its_holders_changes(start_cluster, mount_point):
    cluster = start_cluster(storage_count=2)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    # The statements before and after the pause, and the expected result of a read of "data".
    cases = {
        # It has no lock, and must run while the lost locks of the others exist.
        "many-descriptors": ("resource.setrlimit(resource.RLIMIT_NOFILE, (5000, 5000));"
                             "[os.dup(0) for _ in range(4200)]", WRITE, b"late"),
        "duplicate": ("sockets = socket.socketpair();"
                      "run_child(lambda: socket.send_fds(sockets[0], [b'x'], [lock_file(open_lock_file())]));"
                      "os.dup(open_lock_file())", WRITE, b"late"),
        "daemon": (f"{MAP}; exit_parent(); {LOCK}; exit_parent()", f"{WAIT_FOR_PAGE}; {STORE}", b"next"),
        "receiver": ("sender, receiver = socket.socketpair();"
                     "run_child(lambda: socket.send_fds(sender, [b'x'], [lock_file(open_lock_file())]))",
                     f"open('data').read(); socket.recv_fds(receiver, 1, 1); {WRITE}", b"next"),
    }
    with contextlib.ExitStack() as stack:
        holders = {name: start_holder(stack, mount_point / name, *case[:2]) for name, case in cases.items()}
        with pause_processes(mount_process.pid):
            for name in cases:
                run_next_holder(directory / name)
        for name, holder in holders.items():
            finish_holder(holder, mount_point / name / "data")
        with contextlib.suppress(OSError):  # A descriptor of cache_page() shares a failed save.
            stack.close()
    mount_process.terminate()  # It finishes the background saves and their marks.
    mount_process.wait()
    check_outcome({name: read_contents_or_error(directory / name / "data") for name in cases},
                  {name: expected for name, (_, _, expected) in cases.items()})


@pytest.mark.parametrize("first_source, second_source", [
    pytest.param(f"{LOCK}; continue_in_child(); os.close(descriptor); exit_parent()", WRITE, id="orphan"),
    pytest.param(LOCK, f"exit_parent(); continue_in_child(); os.closerange(descriptor, descriptor + 1);"
                       f"exit_parent(); {WRITE}", id="orphan-of-new-holder"),
    pytest.param(f"{LOCK}; import ctypes;"
                 "ctypes.CDLL(None).mmap(None, 4, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, None);"
                 "os.close(descriptor)", WRITE, id="mapping"),
    pytest.param(LOCK, f"{STORE_INTO_CACHED_PAGE}; os.closerange(descriptor, descriptor + 1);"
                       "mapping.flush()", id="store-before-close")])
def test_restart_fences_a_holder_without_the_descriptor(start_cluster, mount_point, first_source,
                                                        second_source):
    cluster = start_cluster(storage_count=1)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    with contextlib.ExitStack() as stack:
        holder = start_holder(stack, mount_point / "job", first_source,
                              f"os.chdir(sys.argv[1]); {second_source}")
        mount_process.terminate()
        mount_process.wait()
        mount_in_foreground(cluster, mount_point)
        run_next_holder(directory / "job")
        assert finish_holder(holder, mount_point / "job/data") == "EIO\n"
    check_outcome(read_contents_or_error(directory / "job/data"), b"next")
