"""Writes without O_APPEND whose flags the mount cannot read, or need not."""

import contextlib
import ctypes
import errno
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import COMMAND_TIMEOUT_S, STRACE, make_command
from mount_support import libc, mount_without_caller_access, open_descriptor, requires_root

pytestmark = requires_root


@pytest.fixture
def paths(shared_cluster, store_directory, tmp_path):
    """One empty file, on two mounts that have no access to this process."""
    shared_cluster.write_file(f"{store_directory}/file", b"")
    with contextlib.ExitStack() as stack:
        mounts = [stack.enter_context(mount_without_caller_access(shared_cluster, tmp_path / name))
                  for name in "ab"]
        yield [mount / store_directory[1:] / "file" for mount in mounts]


def write_once(descriptor, data, offset):
    """Unlike os.pwrite, it does not repeat the call after EINTR. Returns the error number."""
    return 0 if libc.pwrite(descriptor, data, len(data), ctypes.c_int64(offset)) > 0 else ctypes.get_errno()


@pytest.mark.parametrize("other_flags", [0, os.RWF_DSYNC], ids=["unsaved", "saved"])
def test_rwf_append_with_unknown_flags_overwrites_nothing(paths, other_flags):
    with (open_descriptor(paths[0], os.O_WRONLY) as writer,
          open_descriptor(paths[1], os.O_WRONLY | os.O_APPEND) as other_writer):
        for _ in range(5):
            os.pwritev(other_writer, [b"b"], 0, other_flags)
            os.pwritev(writer, [b"a"], 0, os.RWF_APPEND)
    assert bytes(sorted(paths[1].read_bytes())) == b"aaaaabbbbb"


def test_concurrent_rwf_appends_with_unknown_flags_all_land(paths):
    def append_records(index):
        records = [b"%d %03d\n" % (index, number) for number in range(100)]
        with open_descriptor(paths[index], os.O_WRONLY) as writer:
            for record in records:
                os.pwritev(writer, [record], 0, os.RWF_APPEND)
        return records

    with ThreadPoolExecutor(2) as pool:
        expected = sum(pool.map(append_records, range(2)), [])
    assert sorted(paths[0].read_bytes().splitlines(keepends=True)) == expected


def test_uncontended_writes_with_unknown_flags_are_not_interrupted(paths):
    with open_descriptor(paths[0], os.O_WRONLY) as writer:
        for letter in (b"a", b"b"):
            assert [write_once(writer, letter * 10, offset) for offset in range(0, 100, 10)] == [0] * 10
        os.ftruncate(writer, 50)
        assert write_once(writer, b"end", 100) == 0
    assert paths[1].read_bytes() == b"b" * 50 + bytes(50) + b"end"


def test_overwrite_at_an_outdated_size_is_interrupted_once(paths):
    with open_descriptor(paths[0], os.O_WRONLY) as writer, open_descriptor(paths[1], os.O_WRONLY) as other:
        os.write(other, b"x" * 100)
        assert write_once(writer, b"y" * 10, 0) == errno.EINTR
        assert [write_once(writer, b"y" * 10, offset) for offset in range(0, 90, 10)] == [0] * 9
    assert paths[1].read_bytes() == b"y" * 90 + b"x" * 10


@pytest.fixture
def traced_file(shared_cluster, store_directory, mount_point, tmp_path):
    """A path on a mount, and that of the trace of the mount's opens and positional reads."""
    trace_path = tmp_path / "trace"
    command = [*STRACE, "-D", "-f", "-qq", "-y", "-o", trace_path, "-e", "trace=openat,pread64",
               *make_command("mount", mount_point)]
    subprocess.run(command, env=shared_cluster.environment, check=True, timeout=COMMAND_TIMEOUT_S)
    return mount_point / store_directory[1:] / "file", trace_path


def count_inspections(trace_path):
    trace = trace_path.read_text()
    return trace.count("/syscall>, ") - trace.count('"running')


def test_most_writes_need_no_flags(traced_file):
    path, trace_path = traced_file
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as writer:
        initial_count = count_inspections(trace_path)
        for offset in [*range(100)] * 2:
            os.pwrite(writer, b"x", offset)
    assert count_inspections(trace_path) - initial_count < 10


def test_appends_reuse_the_descriptor_that_shows_their_flags(traced_file):
    path, trace_path = traced_file
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) as writer:
        for _ in range(100):
            os.write(writer, b"x")
    assert count_inspections(trace_path) >= 100
    assert trace_path.read_text().count('/syscall"') < 10
