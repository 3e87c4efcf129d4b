"""Known issues of the fences of lost locks. The cases share one pause, or one restart, of a mount."""

import contextlib
import errno
import mmap
import os

import pytest
from known_issues import check_outcome, mark_known_issue
from lock_holder_scripts import HOLDER_SCRIPT, LOCK, MAP, STORE, WRITE
from lock_support import take_lock
from mount_support import mount_in_foreground, open_descriptor, pause_processes, start_python

# The test then reads the page through another mapping, so a later store sends no request.
WAIT_FOR_PAGE = "print('waiting'); input()"
STORE_INTO_CACHED_PAGE = f"{MAP}; {WAIT_FOR_PAGE}; mapping[:] = b'late'"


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
    if holder.stdout.readline() != "waiting\n":
        holder.communicate()
        return
    with contextlib.ExitStack() as stack:
        cache_page(stack, path)
        holder.communicate("\n")
        with contextlib.suppress(OSError):  # The descriptor shares a failed save.
            stack.close()


@pytest.mark.slow
@mark_known_issue("a mount cannot always tell which changes depend on a lost lock")
def test_lost_lock_fences_and_marks_only_its_holders_changes(start_cluster, mount_point):
    cluster = start_cluster(storage_count=2)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    early_save = f"os.write(os.open('{directory}/save-before-lock/data', os.O_WRONLY | os.O_SYNC), b'next')"
    # The statements before and after the pause, and the expected result of a read of "data".
    cases = {
        # It has no lock, and must run while the lost locks of the others exist.
        "many-descriptors": ("resource.setrlimit(resource.RLIMIT_NOFILE, (5000, 5000));"
                             "[os.dup(0) for _ in range(4200)]", WRITE, b"late"),
        "duplicate": ("sockets = socket.socketpair();"
                      "run_child(lambda: socket.send_fds(sockets[0], [b'x'], [lock_file(open_lock_file())]));"
                      "os.dup(open_lock_file())", WRITE, b"late"),
        "open-after-loss": (LOCK, f"{STORE_INTO_CACHED_PAGE}; os._exit(0)", b"next"),
        "daemon": (f"{MAP}; exit_parent(); {LOCK}; exit_parent()", f"{WAIT_FOR_PAGE}; {STORE}", b"next"),
        "receiver": ("sender, receiver = socket.socketpair();"
                     "run_child(lambda: socket.send_fds(sender, [b'x'], [lock_file(open_lock_file())]))",
                     f"open('data').read(); socket.recv_fds(receiver, 1, 1); {WRITE}", b"next"),
        # It is last, because the start of another process would write its store back.
        "save-before-lock": (f"{MAP}; {early_save}; {LOCK}; {WAIT_FOR_PAGE}; mapping[:] = b'late'",
                             "os._exit(0)", "EIO"),
    }
    with contextlib.ExitStack() as stack:
        holders = {name: start_holder(stack, mount_point / name, *case[:2]) for name, case in cases.items()}
        with pause_processes(mount_process.pid):
            for name in cases:
                run_next_holder(directory / name, should_write=name != "save-before-lock")
        for name, holder in holders.items():
            finish_holder(holder, mount_point / name / "data")
        with contextlib.suppress(OSError):  # A descriptor of cache_page() shares a failed save.
            stack.close()
    mount_process.terminate()  # It finishes the background saves and their marks.
    mount_process.wait()
    check_outcome({name: read_contents_or_error(directory / name / "data") for name in cases},
                  {name: expected for name, (_, _, expected) in cases.items()})


@pytest.mark.parametrize("first_source, second_source", [
    pytest.param(f"{LOCK}; continue_in_child(); os.close(descriptor); exit_parent()", WRITE, id="orphan",
                 marks=mark_known_issue("a lock's record does not name its holder's process group")),
    # A drop of the cached page gives the holder SIGBUS instead.
    pytest.param(LOCK, f"{STORE_INTO_CACHED_PAGE}; os.closerange(descriptor, descriptor + 1);"
                       "mapping.flush()", id="store-before-close",
                 marks=mark_known_issue("a mount gets no close of an earlier mount's descriptor",
                                        is_deterministic=False))])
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
        finish_holder(holder, mount_point / "job/data")
    check_outcome(read_contents_or_error(directory / "job/data"), b"next")
