"""Truncations that wait for the cluster must not delay calls on other files."""

import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import COMMAND_TIMEOUT_S
from mount_support import open_descriptor, pause_processes, start_python

# Each blocks two notifications, so together they exceed the mount's notification threads.
TRUNCATION_COUNT = 80
CONTENTS = b"x" * 2 * mmap.PAGESIZE
TRUNCATION_SCRIPT = """
import mmap, os, sys, threading
descriptors = [os.open(path, os.O_RDWR) for path in sys.argv[1:]]
mappings = [mmap.mmap(descriptor, 0) for descriptor in descriptors]
for mapping in mappings:
    mapping[:]
print("ready")
input()
for descriptor, mapping in zip(descriptors, mappings):
    os.pwrite(descriptor, b"y", 2 * mmap.PAGESIZE)  # The truncation waits for the save of this write.
    mapping[0] = mapping[mmap.PAGESIZE] = ord("z")
threads = [threading.Thread(target=os.ftruncate, args=(descriptor, 2)) for descriptor in descriptors]
for thread in threads:
    thread.start()
print("calling")
for thread in threads:
    thread.join()
"""


def test_write_to_a_mapped_file_returns_beside_blocked_truncations(start_cluster):
    cluster = start_cluster(storage_count=1, has_trash=True)
    root = cluster.mount()
    other_path, *paths = (root / str(index) for index in range(TRUNCATION_COUNT + 1))
    for path in (other_path, *paths):
        path.write_bytes(CONTENTS)
    with (open_descriptor(other_path, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping,
          start_python(TRUNCATION_SCRIPT, *paths) as truncator, ThreadPoolExecutor(1) as executor):
        assert truncator.stdout.readline() == "ready\n"
        assert mapping[:] == CONTENTS
        with pause_processes(cluster.list_nodes()["storage-0"]["pid"]):
            print(file=truncator.stdin, flush=True)
            assert truncator.stdout.readline() == "calling\n"
            time.sleep(0.5)  # The notifications reach the dirty pages.
            assert executor.submit(os.pwrite, descriptor, b"new", 0).result(COMMAND_TIMEOUT_S) == 3
            assert len(os.listdir(f"/proc/{truncator.pid}/task")) == TRUNCATION_COUNT + 1
        assert truncator.wait(COMMAND_TIMEOUT_S) == 0
    assert {path.read_bytes() for path in paths} == {b"zx"}
