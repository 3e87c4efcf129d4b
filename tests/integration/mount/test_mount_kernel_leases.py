"""With `-o leases` the kernel answers repeated calls, and stops doing so before a change is visible."""

import contextlib
import multiprocessing
import os
import random
import resource
import shutil
import stat
import statistics
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import pytest
from harness import Cluster, wait_until
from mount_support import (mount_in_foreground, open_descriptor, pause_processes, read_watchdog_pid,
                           requires_root)
from test_mount_compound_open import read_request_counts

DEEP_PATH = Path("a/b/c/d/e/f")
USER_ID = 1000
# For longer runs of test_calls_are_current_after_pauses.
PAUSE_COUNT = int(os.environ.get("RIDGE_PAUSE_COUNT", "20"))
PAUSED_MOUNT_COUNT = int(os.environ.get("RIDGE_PAUSED_MOUNT_COUNT", "4"))


def is_answered_by_the_kernel(call: Callable[[], object]) -> bool:
    """Each request to the mount puts its caller to sleep."""
    start_count = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    call()
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw == start_count


def wait_until_cached(call: Callable[[], object]) -> None:
    wait_until(lambda: any(is_answered_by_the_kernel(call) for _ in range(10)), "the kernel answers the call",
               interval_s=0.01)


def read_status(path: Path | int) -> tuple[int, ...] | None:
    with contextlib.suppress(FileNotFoundError):
        status = os.stat(path)
        # An unlink can fall between the lookup and the getattr.
        return (status.st_mode, status.st_size, status.st_nlink) if status.st_nlink > 0 else None
    return None


@dataclass(frozen=True)
class Case:
    """The change of a directory that has the file "file" and the directory "inner"."""
    run_change: Callable[[Path], object]
    polled_name: str
    is_polled_by_descriptor: bool = False


def replace_file(directory: Path) -> None:
    (directory / "inner/file").rename(directory / "file")


CASES = {
    "unlink": Case(lambda directory: (directory / "file").unlink(), "file"),
    "create": Case(lambda directory: (directory / "new").touch(), "new"),
    "replace": Case(replace_file, "file"),
    "rename-directory": Case(lambda directory: (directory / "inner").rename(directory / "new"), "inner/file"),
    "truncate": Case(lambda directory: os.truncate(directory / "file", 9), "file"),
    "truncate-open-file": Case(lambda directory: os.truncate(directory / "file", 9), "file", True),
    "chmod": Case(lambda directory: (directory / "file").chmod(0o600), "file"),
    "mkdir": Case(lambda directory: (directory / "inner/new").mkdir(), "inner"),
    "chmod-open-directory": Case(lambda directory: (directory / "inner").chmod(0o700), "inner", True),
}


def create_case_directory(directory: Path) -> None:
    (directory / "inner").mkdir(parents=True)
    (directory / "file").touch()
    (directory / "inner/file").write_bytes(b"other")


@contextlib.contextmanager
def open_probe(case: Case, directory: Path) -> Iterator[Callable[[], object]]:
    path = directory / case.polled_name
    with open_descriptor(path, os.O_RDONLY) if case.is_polled_by_descriptor else contextlib.nullcontext(
            path) as target:
        yield lambda: read_status(target)


@pytest.mark.parametrize("writer_index", [0, 1], ids=["other mount", "same mount"])
@pytest.mark.parametrize("name", CASES)
def test_cached_call_sees_a_change(directories, name, writer_index):
    create_case_directory(directories[0])
    case = CASES[name]
    with open_probe(case, directories[1]) as run_probe:
        old_status = run_probe()
        wait_until_cached(run_probe)
        case.run_change(directories[writer_index])
        assert run_probe() == read_status(directories[0] / case.polled_name) != old_status


@pytest.mark.parametrize("writer_index", [0, 1], ids=["other mount", "same mount"])
@pytest.mark.parametrize("name", ["unlink", "create", "rename-directory"])
def test_leased_listing_shows_a_change(directories, name, writer_index):
    def is_listed_without_requests():
        start_counts = read_request_counts(descriptor)
        return os.listdir(directories[1]) and read_request_counts(descriptor) == start_counts

    create_case_directory(directories[0])
    with open_descriptor(directories[1], os.O_RDONLY) as descriptor:
        wait_until(is_listed_without_requests, "the listing is leased", interval_s=0.01)
    CASES[name].run_change(directories[writer_index])
    assert set(os.listdir(directories[1])) == set(os.listdir(directories[0])) != {"file", "inner"}


@requires_root
@pytest.mark.parametrize("name", ["file", "inner"])
def test_new_owner_may_change_a_cached_name(directories, name):
    """The kernel checks the owner for chmod without a getattr."""
    create_case_directory(directories[0])
    path = directories[1] / name
    wait_until_cached(path.stat)
    os.chown(directories[0] / name, USER_ID, USER_ID)
    with open_descriptor(directories[1], os.O_PATH) as directory:
        os.seteuid(USER_ID)
        try:
            os.chmod(name, 0o700, dir_fd=directory)
        finally:
            os.seteuid(0)
    assert stat.S_IMODE(path.stat().st_mode) == 0o700


@pytest.mark.parametrize("path", ["busy", "link", "busy/.", "busy/inner/.."])
def test_stat_of_a_busy_directory_is_current(directories, path):
    """Its permissions stay leased, with outdated times and counts."""
    (directories[0] / "busy/inner").mkdir(parents=True)
    (directories[0] / "link").symlink_to("busy")
    for index in range(20):
        (directories[1] / "busy/inner").stat()
        (directories[0] / "busy" / str(index)).mkdir()
        assert os.stat(f"{directories[1]}/{path}").st_nlink == 4 + index


def test_cached_source_of_a_rename_has_one_winner(directories):
    """The kernel reports success without a request if both names give one inode."""
    def rename_file(directory):
        barrier.wait()
        time.sleep(random.uniform(0, 0.002))
        with contextlib.suppress(FileNotFoundError):
            (directory / "old").rename(directory / "new")
            return 1
        return 0

    barrier = threading.Barrier(2)
    with ThreadPoolExecutor(2) as pool:
        for index in range(40):
            pair = [directory / str(index) for directory in directories]
            pair[0].mkdir()
            (pair[0] / "old").touch()
            for _ in range(3):
                (pair[1] / "old").stat()
            assert sum(pool.map(rename_file, pair)) == 1


def test_name_is_found_after_a_lookup_of_its_former_name(directories):
    """No getattr separates the two lookups, as in a rename."""
    (directories[0] / "target").mkdir()
    (directories[0] / "old").touch()
    with open_descriptor(directories[1], os.O_PATH) as directory:
        wait_until_cached(lambda: os.close(os.open("old", os.O_PATH, dir_fd=directory)))
        (directories[0] / "old").rename(directories[0] / "target/new")
        os.close(os.open("target/new", os.O_PATH, dir_fd=directory))


@requires_root
@pytest.mark.parametrize("change_ancestor", [Path.touch, lambda path: (path.touch(), path.unlink())],
                         ids=["create", "create and unlink"])
def test_first_call_asks_no_busy_ancestor(directories, change_ancestor):
    (directories[0] / DEEP_PATH).mkdir(parents=True)
    request_counts = []
    (directories[0] / "counter").touch()
    with open_descriptor(directories[1] / "counter", os.O_RDONLY) as descriptor:
        for index in range(31):
            (directories[0] / DEEP_PATH / str(index)).touch()
            for ancestor in DEEP_PATH.parents:
                change_ancestor(directories[0] / ancestor / str(index))
            # It renews the leases that have expired meanwhile.
            (directories[1] / DEEP_PATH / "0").stat()
            start_counts = read_request_counts(descriptor)
            (directories[1] / DEEP_PATH / str(index)).stat()
            request_counts.append(read_request_counts(descriptor) - start_counts)
    assert statistics.median(counts.total() for counts in request_counts) <= 1, request_counts


def test_idle_mount_sends_one_request_for_a_call(shared_cluster, directories, mount_point):
    """On a shared mount, an earlier test's lookup of a symbolic link would exclude the repeated call."""
    mount_in_foreground(shared_cluster, mount_point, "-o", "leases")
    directory = mount_point / directories[0].name
    (directories[0] / DEEP_PATH).mkdir(parents=True)
    (directories[0] / DEEP_PATH / "file").touch()
    request_counts = []
    with open_descriptor(directory, os.O_RDONLY) as descriptor:
        (directory / DEEP_PATH / "file").stat()
        for _ in range(5):
            time.sleep(1)
            start_counts = read_request_counts(descriptor)
            (directory / DEEP_PATH / "file").stat()
            counts = read_request_counts(descriptor) - start_counts
            request_counts.append(counts["lookup"] + counts["get_inode"])
    # The getxattr that reads the counts has a permission check.
    assert statistics.median(request_counts) <= 2, request_counts


def check_change_during(fault: contextlib.AbstractContextManager[object], case: Case, directory: Path,
                        writer_directory: Path, has_timeouts: bool = True) -> None:
    """One thread is always in a call. Another begins one while the fault lasts, after the change."""
    is_changed, is_finished = threading.Event(), threading.Event()

    def poll_status() -> set[object]:
        statuses = []
        while len(statuses) < 20 or not is_finished.is_set():
            follows_change = is_changed.is_set()
            status = run_probe()
            statuses += [status] if follows_change else []
            time.sleep(0.001)
        return set(statuses)

    with open_probe(case, directory) as run_probe, ThreadPoolExecutor(2) as pool:
        old_status = run_probe()
        if has_timeouts:
            wait_until_cached(run_probe)
        polls = [pool.submit(poll_status)]
        try:
            time.sleep(random.uniform(0, 0.3))
            with fault:
                case.run_change(writer_directory)
                is_changed.set()
                polls.append(pool.submit(poll_status))
                time.sleep(0.02)
        finally:
            is_changed.set()
            is_finished.set()
    new_status = read_status(writer_directory / case.polled_name)
    assert new_status != old_status
    assert [poll.result() for poll in polls] == [{new_status}] * 2


def pause_repeatedly(pids: tuple[int, int], directory: Path, writer_directory: Path, indexes: range,
                     has_timeouts: bool) -> None:
    for index in indexes:
        create_case_directory(writer_directory / str(index))
    for index in indexes:
        check_change_during(pause_processes(*pids), list(CASES.values())[index % len(CASES)],
                            directory / str(index), writer_directory / str(index), has_timeouts)


@pytest.mark.slow
@pytest.mark.parametrize("options", ["leases", "leases,notimeouts"])
def test_calls_are_current_after_pauses(shared_cluster: Cluster, directories, tmp_path, options) -> None:
    """Each mount has its own process, because a wait for the GIL would count as a request."""
    results = []
    with (ProcessPoolExecutor(PAUSED_MOUNT_COUNT, multiprocessing.get_context("spawn")) as pool,
          contextlib.ExitStack() as stack):
        for index in range(PAUSED_MOUNT_COUNT):
            mount_point, path = tmp_path / str(index), Path(directories[0].name, str(index))
            mount_point.mkdir()
            stack.callback(subprocess.run, ["fusermount3", "-u", "-z", mount_point])
            process = mount_in_foreground(shared_cluster, mount_point, "-o", options)
            results.append(pool.submit(pause_repeatedly, (process.pid, read_watchdog_pid(process)),
                                       mount_point / path, directories[0].parent / path,
                                       range(index, PAUSE_COUNT, PAUSED_MOUNT_COUNT), options == "leases"))
        assert [repr(result.exception()) for result in results if result.exception()] == []


@contextlib.contextmanager
def pause_before_reply(pid: int, log_path: Path) -> Iterator[None]:
    """Stops the event loop inside its next write to /dev/fuse, before the kernel reads the message."""
    command = ["strace", "-o", log_path, "-P", "/dev/fuse", "-e", "trace=writev", "-e",
               "inject=writev:delay_enter=100s", "-p", str(pid)]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as tracer:
        try:
            wait_until(lambda: log_path.exists() and "writev" in log_path.read_text(), "the mount replies")
            yield
        finally:
            tracer.kill()


@requires_root
@pytest.mark.skipif(shutil.which("strace") is None, reason="needs strace")
@pytest.mark.parametrize("name", ["chmod-open-directory", "unlink", "create"])
def test_late_reply_is_not_cached(shared_cluster, directories, mount_point, tmp_path, name):
    create_case_directory(directories[0])
    process = mount_in_foreground(shared_cluster, mount_point, "-o", "leases")
    check_change_during(pause_before_reply(process.pid, tmp_path / "strace.log"), CASES[name],
                        mount_point / directories[0].name, directories[0])
