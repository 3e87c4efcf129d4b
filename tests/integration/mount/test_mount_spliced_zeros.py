"""Spliced and mapped pages have no zeros that the file never had."""

import contextlib
import mmap
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from kernel_reads import read_through_pipe
from known_issues import check_outcome, mark_known_issue
from mount_support import (KERNEL_VERSION, mount_in_foreground, open_descriptor, pause_processes,
                           requires_root, start_python, wait_for_blocked_request)
from test_mount_kernel_size import detach_mount

# Repeats its second argument, and then prints `zero_offsets`.
LOOP_SCRIPT = """
import os, select, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY if "sendfile" in sys.argv[2] else os.O_WRONLY)
read_end, write_end = os.pipe()
statement, zero_offsets = compile(sys.argv[2], "statement", "exec"), set()
print()
while not select.select([sys.stdin], [], [], 0)[0]:
    exec(statement)
print(*zero_offsets - {-1})
"""
SENDFILE = "zero_offsets.add(os.read(read_end, os.sendfile(write_end, descriptor, 0, 4096)).rfind(0))"


@pytest.mark.parametrize("change", [
    pytest.param("os.utime(descriptor)", id="futimens"),
    pytest.param("os.ftruncate(descriptor, 5)", id="ftruncate"),
    pytest.param("os.posix_fallocate(descriptor, 0, os.lseek(descriptor, 0, os.SEEK_HOLE))", id="fallocate"),
    pytest.param("os.ftruncate(descriptor, os.lseek(descriptor, 0, os.SEEK_HOLE))", id="extending_ftruncate",
                 marks=mark_known_issue("an extension zeroes a cached page", is_deterministic=False))])
def test_local_change_hides_no_append_of_another_mount(directories, change):
    path, other_path = (directory / "file" for directory in directories)
    path.write_bytes(b"x" * 5)
    with (start_python(LOOP_SCRIPT, path, SENDFILE) as reader,
          start_python(LOOP_SCRIPT, path, change) as changer,
          open_descriptor(other_path, os.O_WRONLY | os.O_APPEND | os.O_SYNC) as writer):
        assert reader.stdout.readline() == changer.stdout.readline() == "\n"
        for _ in range(60):
            os.write(writer, b"x" * 10)
        zero_offsets = reader.communicate("\n")[0].split()
        changer.communicate("\n")
        assert (reader.returncode, changer.returncode) == (0, 0)
    assert 0 not in other_path.read_bytes()
    check_outcome(zero_offsets, [])


@pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="shared mappings need Linux 6.6")
@pytest.mark.parametrize("extend_file", [
    pytest.param(os.ftruncate, id="ftruncate"),
    pytest.param(lambda descriptor, size: os.posix_fallocate(descriptor, 0, size - 9), id="fallocate"),
    pytest.param(lambda descriptor, size: [os.posix_fallocate(descriptor, 0, size - 9) for _ in range(20)],
                 id="repeated_fallocate")])
def test_store_into_saved_bytes_lasts_during_an_extension(directories, extend_file):
    path, other_path = (directory / "file" for directory in directories)
    path.write_bytes(b"x" * mmap.PAGESIZE)
    with (open_descriptor(path, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping,
          open_descriptor(other_path, os.O_WRONLY | os.O_SYNC) as writer, ThreadPoolExecutor(1) as pool):
        os.ftruncate(descriptor, 10)
        for size in range(10, 1010, 10):
            assert mapping[0] == ord("x")
            pool.submit(time.sleep, random.uniform(0, 0.003))
            extension = pool.submit(extend_file, descriptor, size + 10)
            os.pwrite(writer, b"x" * 10, size)
            mapping[size + 9] = ord("s")
            mapping.flush()
            extension.result()
    assert other_path.read_bytes()[10:] == b"xxxxxxxxxs" * 100


@requires_root
def test_page_fault_on_a_detached_mount_caches_no_zeros(start_cluster, mount_point):
    offset = 1 << 20
    source = ("import mmap, sys\nfile = open(sys.argv[1])\n"
              "mapping = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)\n"
              f"print()\ninput()\nprint(chr(mapping[{offset}]))")
    cluster = start_cluster(storage_count=1)
    cluster.write_file("/file", b"o" * (offset + mmap.PAGESIZE))
    with contextlib.ExitStack() as stack:
        root = stack.enter_context(detach_mount(mount_in_foreground(cluster, mount_point), mount_point))
        process = stack.enter_context(start_python(source, f"/proc/{os.getpid()}/fd/{root.name}/file"))
        assert process.stdout.readline() == "\n"
        reader, writer = (stack.enter_context(open_descriptor(root / "file", flags))
                          for flags in (os.O_RDONLY, os.O_WRONLY))
        cluster.write_file("/file", b"n" * (offset + 3))
        with pause_processes(cluster.list_nodes()["storage-0"]["pid"]):
            print(file=process.stdin, flush=True)
            wait_for_blocked_request(process)
            # After a concurrent write, the kernel does not take its size from the short page read.
            os.write(writer, b"n")
        assert process.stdout.readline() == "n\n"
        contents = read_through_pipe(lambda pipe, size: os.sendfile(pipe, reader, offset + size, 4096))
        assert contents[:4] == b"nnn"
