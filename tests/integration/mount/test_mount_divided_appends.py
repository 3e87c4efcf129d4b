"""The kernel divides a long `writev` into several requests, and its record must stay in one piece."""

import itertools
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from mount_support import open_descriptor

SEGMENT_COUNT = 1000
RECORD_COUNT = 1000


def test_close_of_another_descriptor_divides_no_record(directories):
    paths = [directory / "log" for directory in directories]
    paths[0].touch()
    is_finished = threading.Event()

    def append_markers():
        with open_descriptor(paths[1], os.O_WRONLY | os.O_APPEND | os.O_DSYNC) as descriptor:
            while not is_finished.is_set():
                os.write(descriptor, b"b")

    def reopen_file():
        while not is_finished.is_set():
            os.close(os.open(paths[0], os.O_WRONLY | os.O_APPEND))

    with ThreadPoolExecutor(2) as pool, open_descriptor(paths[0], os.O_WRONLY | os.O_APPEND) as descriptor:
        results = [pool.submit(append_markers), pool.submit(reopen_file)]
        try:
            for _ in range(RECORD_COUNT):
                assert os.writev(descriptor, [b"a"] * SEGMENT_COUNT) == SEGMENT_COUNT
        finally:
            is_finished.set()
    for result in results:
        result.result()
    sizes = [len(list(run)) for byte, run in itertools.groupby(paths[1].read_bytes()) if byte == ord("a")]
    assert sum(sizes) == RECORD_COUNT * SEGMENT_COUNT
    assert [size for size in sizes if size % SEGMENT_COUNT != 0] == []
