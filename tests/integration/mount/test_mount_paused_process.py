"""Reads that the kernel answers while the mount process cannot run."""

import mmap
import os

import pytest
from mount_support import mount_in_foreground, open_descriptor, pause_processes


@pytest.mark.xfail(reason="Known issue: a paused mount keeps its mapped pages", raises=AssertionError)
def test_paused_mount_does_not_serve_old_mapped_pages(shared_cluster, directories, mount_point):
    process = mount_in_foreground(shared_cluster, mount_point)
    (directories[0] / "file").write_bytes(b"old")
    with (open_descriptor(mount_point / directories[0].name / "file", os.O_RDONLY) as reader,
          mmap.mmap(reader, 3, prot=mmap.PROT_READ) as mapping):
        assert mapping[:] == b"old"
        with pause_processes(process.pid):
            (directories[0] / "file").write_bytes(b"new")
            # A read of a page that is no longer resident would wait for the mount.
            with open("/proc/self/smaps") as file:
                resident_kib = int(file.read().split(str(mount_point))[1].split("Rss:")[1].split()[0])
        assert resident_kib == 0
