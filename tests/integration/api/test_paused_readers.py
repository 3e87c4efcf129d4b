"""Readers that stop in the middle of a read hold a bounded amount of a storage server's memory."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from api_environment import PACKAGE_DIRECTORY
from file_trees import MIB
from harness import IS_SANITIZED

READER_COUNT = 16
READER_SOURCE = """
import mmap, os, signal, threading, ridgefs
file = ridgefs.RidgeFileSystem().open("/file")
buffer = mmap.mmap(-1, file.size)
file.read(1)
threading.Timer(0.005, os.kill, (os.getpid(), signal.SIGSTOP)).start()
file.readinto(buffer)
signal.pause()
"""


def get_resident_bytes(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


@pytest.mark.skipif(IS_SANITIZED, reason="sanitizers keep freed memory resident")
def test_paused_readers_hold_bounded_memory(start_cluster):
    cluster = start_cluster("--cache", "16M", storage_count=1)
    contents = os.urandom(128 * MIB)
    cluster.write_file("/file", contents)
    server_pid = cluster.list_nodes()["storage-0"]["pid"]
    initial_bytes = get_resident_bytes(server_pid)
    environment = {**cluster.environment, "PYTHONPATH": str(PACKAGE_DIRECTORY)}
    readers = []
    try:
        for _ in range(READER_COUNT):
            readers.append(subprocess.Popen([sys.executable, "-c", READER_SOURCE], env=environment))
            assert os.WIFSTOPPED(os.waitpid(readers[-1].pid, os.WUNTRACED)[1])
        assert cluster.read_file("/file") == contents
        assert get_resident_bytes(server_pid) - initial_bytes < 700 * MIB
    finally:
        for reader in readers:
            reader.kill()
            reader.wait()
