"""Reads that the kernel answers while the mount process cannot run."""

import contextlib
import ctypes
import mmap
import os
import re
import resource
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import IS_SANITIZED, wait_until
from kernel_reads import get_address
from known_issues import check_outcome, mark_known_issue
from mount_support import (KERNEL_VERSION, check_libc_result, kill_mount, libc, mount_in_foreground,
                           open_descriptor, pause_processes, read_watchdog_pid, start_python)
from test_mount_kernel_copies import get_kernel_size

PAGE_COUNT = 100
SIZE = PAGE_COUNT * mmap.PAGESIZE
STACK_BYTES = 256 << 20
requires_shared_mappings = pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="they need Linux 6.6")
requires_no_sanitizer = pytest.mark.skipif(IS_SANITIZED, reason="it needs an unlimited address space")


def list_cached_pages(mapping):
    """A read of a page that is not cached would wait for the mount."""
    residency = (ctypes.c_uint8 * PAGE_COUNT)()
    check_libc_result(libc.mincore(ctypes.c_void_p(get_address(mapping)), ctypes.c_size_t(SIZE), residency))
    return [index for index, flags in enumerate(residency) if flags & 1]


@contextlib.contextmanager
def map_cached_file(directory, mount_point, flags):
    (directory / "file").write_bytes(b"o" * SIZE)
    access_mode = os.O_RDWR if flags == mmap.MAP_SHARED else os.O_RDONLY
    with (open_descriptor(mount_point / directory.name / "file", access_mode) as descriptor,
          mmap.mmap(descriptor, SIZE, flags) as mapping):
        assert mapping[:] == b"o" * SIZE
        yield mapping


def overwrite_file(directory):
    with open(directory / "file", "r+b") as file:
        file.write(b"n" * SIZE)


@pytest.mark.parametrize("dirty_pages", [[], pytest.param([0, 50], marks=requires_shared_mappings)],
                         ids=["clean", "dirty"])
def test_paused_mount_does_not_serve_old_mapped_pages(shared_cluster, directories, mount_point, dirty_pages):
    process = mount_in_foreground(shared_cluster, mount_point)
    flags = mmap.MAP_SHARED if dirty_pages else mmap.MAP_PRIVATE
    with map_cached_file(directories[0], mount_point, flags) as mapping:
        for index in dirty_pages:
            mapping[index * mmap.PAGESIZE] = ord("s")
        with pause_processes(process.pid):
            overwrite_file(directories[0])
            assert set(list_cached_pages(mapping)) <= set(dirty_pages)
    expected = b"".join(b"s" if index in dirty_pages else b"n" for index in range(PAGE_COUNT))
    assert (directories[0] / "file").read_bytes()[::mmap.PAGESIZE] == expected


def test_repeated_truncation_waits_for_a_paused_mount(shared_cluster, directories, mount_point):
    process = mount_in_foreground(shared_cluster, mount_point)
    with (map_cached_file(directories[0], mount_point, mmap.MAP_PRIVATE) as mapping,
          ThreadPoolExecutor(1) as pool, pause_processes(process.pid)):
        first_truncation = pool.submit(os.truncate, directories[0] / "file", 0)
        wait_until(lambda: (directories[1] / "file").stat().st_size == 0, "the truncation is committed")
        os.truncate(directories[1] / "file", 0)
        assert list_cached_pages(mapping) == []
        first_truncation.result()


@pytest.mark.parametrize("is_killed", [False, True])
def test_ended_mount_leaves_no_mapped_pages(shared_cluster, directories, mount_point, is_killed):
    process = mount_in_foreground(shared_cluster, mount_point)
    cached_pages = None
    # The file's close fails.
    with pytest.raises(OSError), map_cached_file(directories[0], mount_point, mmap.MAP_PRIVATE) as mapping:
        if is_killed:
            kill_mount(process)
        else:
            process.terminate()
            process.wait()
        cached_pages = list_cached_pages(mapping)
    assert cached_pages == []


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer does not support threads after this fork")
def test_killed_watchdog_is_restarted(shared_cluster, directories, mount_point):
    process = mount_in_foreground(shared_cluster, mount_point)
    children_path = Path(f"/proc/{process.pid}/task/{process.pid}/children")
    with map_cached_file(directories[0], mount_point, mmap.MAP_PRIVATE) as mapping:
        first_child = children_path.read_text()
        os.kill(int(first_child), signal.SIGKILL)
        wait_until(lambda: children_path.read_text() not in ("", first_child), "another watchdog runs")
        with pause_processes(process.pid):
            overwrite_file(directories[0])
            assert list_cached_pages(mapping) == []


@mark_known_issue("a mount that is paused together with its watchdog keeps its mapped pages")
def test_frozen_mount_does_not_serve_old_mapped_pages(shared_cluster, directories, mount_point):
    process = mount_in_foreground(shared_cluster, mount_point)
    with (map_cached_file(directories[0], mount_point, mmap.MAP_PRIVATE) as mapping,
          pause_processes(process.pid, read_watchdog_pid(process))):
        overwrite_file(directories[0])
        check_outcome(list_cached_pages(mapping), [])


@requires_shared_mappings
def test_watchdog_that_waits_for_a_write_back_ends_with_its_mount(shared_cluster, directories, mount_point):
    process = mount_in_foreground(shared_cluster, mount_point)
    with pytest.raises(OSError), map_cached_file(directories[0], mount_point, mmap.MAP_SHARED) as mapping:
        mapping[0] = 1
        with contextlib.suppress(ProcessLookupError), pause_processes(process.pid):
            overwrite_file(directories[0])
            kill_mount(process)


def test_sendfile_beside_a_page_fault_gets_no_zeros_after_a_pause(shared_cluster, directories, mount_point):
    source = """
import mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
print()
input()
"""
    statements = ("while True: os.stat(sys.argv[1])", "mapping[0]", "os.sendfile(1, descriptor, 0, 20_000)")
    process = mount_in_foreground(shared_cluster, mount_point)
    # More files than the mount's 16 refresh threads.
    paths = [directories[0] / str(index) for index in range(32)]
    with contextlib.ExitStack() as stack:
        callers = []
        for path in paths:
            path.write_bytes(b"o" * 20_000)
            for statement in statements:
                caller = start_python(source + statement, mount_point / path.parent.name / path.name)
                callers.append(stack.enter_context(caller))
                callers[-1].stdout.readline()
        with pause_processes(process.pid):
            for path in paths:
                path.write_bytes(b"new")
            for caller in callers:
                print(file=caller.stdin, flush=True)
                channel_path = Path(f"/proc/{caller.pid}/wchan")
                wait_until(lambda: channel_path.read_text().startswith(("request_", "fuse_", "folio_")),
                           "the caller waits for the mount or for a page")
        assert [caller.stdout.read(4) for caller in callers[2::3]] == ["new"] * len(paths)


@mark_known_issue("a paused mount keeps the old size in the kernel")
def test_paused_mount_does_not_copy_to_an_old_size(shared_cluster, directories, mount_point):
    process = mount_in_foreground(shared_cluster, mount_point)
    with (open_descriptor(mount_point / directories[0].name / "file", os.O_RDONLY | os.O_CREAT) as reader,
          pause_processes(process.pid)):
        overwrite_file(directories[0])
        check_outcome(get_kernel_size(reader) >= SIZE, True)


def mount_with_large_stacks(cluster, mount_point):
    process = cluster.spawn("mount", "--foreground", mount_point,
                            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_STACK, (STACK_BYTES,) * 2))
    wait_until(mount_point.is_mount, "it is mounted")
    return process


def deny_new_threads(process):
    """Limits the address space of a process of `mount_with_large_stacks`."""
    time.sleep(2)  # Idle helper threads end.
    size_kib = int(re.findall(r"VmSize:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[0])
    resource.prlimit(process.pid, resource.RLIMIT_AS, ((size_kib << 10) + STACK_BYTES // 2,) * 2)


@requires_no_sanitizer
def test_mount_without_threads_drops_pages_when_their_lease_expires(start_cluster, mount_point):
    cluster = start_cluster(storage_count=2)
    directory = cluster.mount() / "directory"
    directory.mkdir()
    process = mount_with_large_stacks(cluster, mount_point)
    cached_pages = None
    # The file's close fails if the mount has exited.
    with contextlib.suppress(OSError), map_cached_file(directory, mount_point, mmap.MAP_PRIVATE) as mapping:
        deny_new_threads(process)
        with pause_processes(cluster.list_nodes()["meta-0"]["pid"]):
            wait_until(lambda: list_cached_pages(mapping) == [], "the pages of the expired lease are dropped")
            cached_pages = list_cached_pages(mapping)
    assert cached_pages == []


@pytest.mark.slow
@requires_no_sanitizer
@mark_known_issue("a mount that cannot start a thread does not answer a recall", is_deterministic=False)
def test_save_succeeds_beside_a_mount_without_threads(start_cluster, mount_point):
    cluster = start_cluster(storage_count=2)
    directory = cluster.mount() / "directory"
    directory.mkdir()
    process = mount_with_large_stacks(cluster, mount_point)
    is_saved = False
    with contextlib.suppress(OSError), map_cached_file(directory, mount_point, mmap.MAP_PRIVATE):
        deny_new_threads(process)
        try:
            overwrite_file(directory)
            is_saved = True
        finally:
            process.kill()  # The file's close must not wait for a thread.
            process.wait()
    check_outcome(is_saved, True)
