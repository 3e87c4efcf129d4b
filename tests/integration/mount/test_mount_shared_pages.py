"""Clients that change different bytes of one mapped page."""

import contextlib
import mmap
import os
import re
from pathlib import Path

import pytest
from harness import IS_SANITIZED
from mount_support import mount_in_foreground, open_descriptor, start_python

FILE_SIZE = 2 * mmap.PAGESIZE + 100
# Arguments: the file, the offset of the first counter, and the number of increments.
COUNTER_SCRIPT = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
for _ in range(int(sys.argv[3])):
    for offset in range(int(sys.argv[2]), len(mapping), 2):
        mapping[offset] += 1
    mapping.flush()
"""


def map_file(stack, path):
    return stack.enter_context(mmap.mmap(stack.enter_context(open_descriptor(path, os.O_RDWR)), 0))


@pytest.mark.parametrize("is_first_store_earlier", [False, True])
@pytest.mark.parametrize("is_first_save_earlier", [False, True])
def test_stores_of_two_mounts_into_alternate_bytes_are_saved(directories, is_first_store_earlier,
                                                             is_first_save_earlier):
    (directories[0] / "file").write_bytes(b"." * FILE_SIZE)
    with contextlib.ExitStack() as stack:
        first = map_file(stack, directories[0] / "file")
        if is_first_store_earlier:
            first[0] = ord("a")
        second = map_file(stack, directories[1] / "file")
        first[0::2] = b"a" * (FILE_SIZE // 2)
        second[1::2] = b"b" * (FILE_SIZE // 2)
        for mapping in (first, second) if is_first_save_earlier else (second, first):
            mapping.flush()
        assert first[:] == second[:] == b"ab" * (FILE_SIZE // 2)
    assert (directories[0] / "file").read_bytes() == b"ab" * (FILE_SIZE // 2)


@pytest.mark.parametrize("counter_count", [1, FILE_SIZE // 2])
def test_concurrent_counters_in_one_page_lose_no_increment(directories, counter_count):
    increment_count = 50
    (directories[0] / "file").write_bytes(bytes(2 * counter_count))
    with contextlib.ExitStack() as stack:
        processes = [stack.enter_context(start_python(COUNTER_SCRIPT, path / "file", index, increment_count))
                     for index, path in enumerate(directories)]
        assert [process.wait() for process in processes] == [0, 0]
    assert (directories[0] / "file").read_bytes() == bytes([increment_count]) * (2 * counter_count)


def test_dirty_page_keeps_the_write_of_another_mount(directories):
    (directories[0] / "file").write_bytes(b"....")
    with contextlib.ExitStack() as stack:
        mapping = map_file(stack, directories[0] / "file")
        mapping[0] = ord("a")
        with open_descriptor(directories[1] / "file", os.O_WRONLY) as descriptor:
            os.pwrite(descriptor, b"b", 1)
    assert (directories[1] / "file").read_bytes() == b"ab.."


def test_store_of_the_initial_value_after_a_write_back_is_saved(directories):
    (directories[0] / "file").write_bytes(b"0")
    with contextlib.ExitStack() as stack:
        stack.enter_context(open_descriptor(directories[1] / "file", os.O_WRONLY))
        mapping = map_file(stack, directories[0] / "file")
        for value in (b"1", b"0"):
            mapping[:] = value
            mapping.flush()
            assert (directories[1] / "file").read_bytes() == value


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer retains freed memory")
def test_spliced_pages_do_not_accumulate_in_the_mount(start_cluster, mount_point):
    file_size = 1 << 30
    mount_process = mount_in_foreground(start_cluster(storage_count=1), mount_point)
    with (open_descriptor(mount_point / "file", os.O_RDWR | os.O_CREAT) as descriptor,
          open_descriptor(Path(os.devnull), os.O_WRONLY) as output):
        os.ftruncate(descriptor, file_size)
        offset = 0
        while offset < file_size:
            offset += os.sendfile(output, descriptor, offset, file_size)
        status = Path(f"/proc/{mount_process.pid}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) * 1024 < file_size // 2


# It stores into alternate bytes of the first half of the page, so each write-back rewrites the whole page.
SCATTERED_STORE_SCRIPT = """
import mmap, os, select, sys
mapping, value = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 4096), 0
print("mapped", flush=True)
while not select.select([0], [], [], 0)[0]:
    value = value % 255 + 1
    mapping[0:2048:2] = bytes([value]) * 1024
    mapping.flush()
"""


@pytest.mark.slow
@pytest.mark.parametrize("options", [(), ("-o", "leases")], ids=["default", "leases"])
def test_merged_page_keeps_the_synced_writes_of_another_mount(shared_cluster, directories, mount_point,
                                                              options):
    mount_in_foreground(shared_cluster, mount_point, *options)
    path = directories[0] / "file"
    path.write_bytes(bytes(4096))
    with contextlib.ExitStack() as stack:
        for directory in directories[1], mount_point / directories[0].name:
            mapper = stack.enter_context(start_python(SCATTERED_STORE_SCRIPT, directory / "file"))
            stack.callback(mapper.communicate, "\n")
            assert mapper.stdout.readline() == "mapped\n"
        with open_descriptor(path, os.O_RDWR) as descriptor:
            for offset in range(3000, 3400):
                os.pwrite(descriptor, b"W", offset)
                os.fsync(descriptor)
    assert path.read_bytes()[3000:3400] == b"W" * 400
