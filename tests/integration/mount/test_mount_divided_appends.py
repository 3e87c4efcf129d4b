"""The kernel divides a long `writev` into several requests, and its record must stay in one piece."""

import itertools
import mmap
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from mount_support import KERNEL_VERSION, open_descriptor

SEGMENT_COUNT = 1000


def reopen_file(path, is_finished):
    while not is_finished.is_set():
        os.close(os.open(path, os.O_WRONLY | os.O_APPEND))


def append_beside_other_mount(paths, record_count, run_concurrent_calls=None, prepare_append=None):
    is_finished = threading.Event()

    def append_markers():
        with open_descriptor(paths[1], os.O_WRONLY | os.O_APPEND | os.O_DSYNC) as descriptor:
            while not is_finished.is_set():
                os.write(descriptor, b"b")

    with ThreadPoolExecutor(2) as pool, open_descriptor(paths[0], os.O_WRONLY | os.O_APPEND) as descriptor:
        results = [pool.submit(append_markers)]
        if run_concurrent_calls:
            results.append(pool.submit(run_concurrent_calls, paths[0], is_finished))
        try:
            for _ in range(record_count):
                if prepare_append:
                    prepare_append()
                assert os.writev(descriptor, [b"a"] * SEGMENT_COUNT) == SEGMENT_COUNT
        finally:
            is_finished.set()
    for result in results:
        result.result()
    sizes = [len(list(run)) for byte, run in itertools.groupby(paths[1].read_bytes()) if byte == ord("a")]
    assert sum(sizes) == record_count * SEGMENT_COUNT
    assert [size for size in sizes if size % SEGMENT_COUNT != 0] == []


def test_close_of_another_descriptor_divides_no_record(directories):
    paths = [directory / "log" for directory in directories]
    paths[0].touch()
    append_beside_other_mount(paths, 1000, reopen_file)


def test_close_of_a_truncating_descriptor_divides_no_record(directories):
    """The kernel sends the release after the close has returned, and without the inode's lock."""
    def close_during_append(_path, _is_finished):
        time.sleep(random.uniform(0, 0.005))
        os.close(descriptor)

    paths = [directory / "log" for directory in directories]
    paths[0].touch()
    for _ in range(30):
        descriptor = os.open(paths[0], os.O_WRONLY | os.O_TRUNC)
        append_beside_other_mount(paths, 10, close_during_append)


@pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="shared mmap with direct I/O needs Linux 6.6")
def test_write_back_of_a_mapping_divides_no_record(directories):
    paths = [directory / "log" for directory in directories]
    paths[0].write_bytes(b"0")
    with open_descriptor(paths[0], os.O_RDWR) as descriptor, mmap.mmap(descriptor, 1) as mapping:
        def store_byte():
            mapping[0] ^= 1

        append_beside_other_mount(paths, 50, prepare_append=store_byte)
