"""Open bugs and limits of the mount. The README and docs/limits.md list them."""

import fcntl
import os
import time

import pytest
from known_issues import check_outcome, mark_known_issue
from mount_support import (KERNEL_VERSION, check_libc_result, libc, mount_without_caller_access,
                           open_descriptor, requires_root)
from test_mount_kernel_size import RWF_NOAPPEND

# A save in the background can hide an issue in one attempt, so a test repeats it with each of these files.
FILE_NAMES = [f"file-{index}" for index in range(50)]


def test_incremental_backup_sees_a_later_save(directories):
    path, other_path = (directory / "file" for directory in directories)
    path.write_bytes(b"old")
    with open_descriptor(path, os.O_WRONLY) as writer:
        os.write(writer, b"new")
        backup_time_ns = time.time_ns()
        backup_contents = other_path.read_bytes()
    status = other_path.stat()
    if max(status.st_mtime_ns, status.st_ctime_ns) >= backup_time_ns:
        backup_contents = other_path.read_bytes()
    check_outcome(backup_contents, b"new")


@mark_known_issue("FUSE omits the flags of a write call")
@requires_root
@pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="RWF_NOAPPEND needs Linux 6.9")
def test_rwf_noappend_at_the_size_keeps_its_offset(shared_cluster, directories, tmp_path):
    flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
    with mount_without_caller_access(shared_cluster, tmp_path / "mount") as root:
        for name in FILE_NAMES:
            with (open_descriptor(root / directories[0].name / name, flags) as writer,
                  open_descriptor(directories[0] / name, flags) as other_writer):
                os.write(other_writer, b"record")
                os.pwritev(writer, [b"header"], 0, RWF_NOAPPEND)
            check_outcome((directories[0] / name).read_bytes()[:6], b"header")


@mark_known_issue("the kernel does not send syncfs")
def test_syncfs_saves_buffered_writes(directories):
    for name in FILE_NAMES:
        with open_descriptor(directories[0] / name, os.O_WRONLY | os.O_CREAT) as writer:
            os.write(writer, b"buffered")
            check_libc_result(libc.syncfs(writer))
            check_outcome((directories[1] / name).read_bytes(), b"buffered")


@mark_known_issue("the kernel decides the flock of a directory")
def test_flock_of_a_directory_excludes_another_mount(directories):
    with (open_descriptor(directories[0], os.O_RDONLY) as holder,
          open_descriptor(directories[1], os.O_RDONLY) as contender):
        fcntl.flock(holder, fcntl.LOCK_EX)
        with pytest.raises(BlockingIOError):
            fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)


@mark_known_issue("the kernel computes the offset from its cached size")
def test_offset_after_an_append_is_its_end(directories):
    flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
    for name in FILE_NAMES:
        with (open_descriptor(directories[0] / name, flags) as writer,
              open_descriptor(directories[1] / name, flags) as other_writer):
            records = {writer: b"first", other_writer: b"other"}
            for descriptor, record in records.items():
                os.write(descriptor, record)
            offsets = [os.lseek(descriptor, 0, os.SEEK_CUR) for descriptor in records]
        check_outcome(sorted(offsets), [5, 10])
