"""A write that does not fit a quota fails itself, and the earlier writes are kept."""

import contextlib
import errno
import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from known_issues import check_outcome, mark_known_issue
from mount_support import expect_error, pause_processes

LIMIT_BYTES = 1 << 20
BLOCK = b"n" * 30_000


@pytest.fixture
def path(shared_cluster, directories):
    shared_cluster.run("quota", "set", directories[0], "--bytes", LIMIT_BYTES)
    path = directories[0] / "file"
    path.write_bytes(b"old")
    return path


@contextlib.contextmanager
def open_for_writing(path, flags=0):
    """Ignores the result of the close."""
    descriptor = os.open(path, os.O_WRONLY | flags)
    try:
        yield descriptor
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)


@pytest.mark.parametrize("flags", [0, os.O_APPEND], ids=["offset", "append"])
@pytest.mark.parametrize("competitor", ["none", "same mount", "other mount"])
def test_successful_writes_are_saved(shared_cluster, directories, path, flags, competitor):
    path.write_bytes(b"")
    written_bytes = 0
    with open_for_writing(path, flags) as descriptor:
        if competitor != "none":
            (directories[competitor == "other mount"] / "filler").write_bytes(bytes(LIMIT_BYTES - 100_000))
        if competitor == "other mount":
            time.sleep(1.1)  # Longer than kRoomLifetime.
        with expect_error(errno.EDQUOT):
            while written_bytes <= LIMIT_BYTES:
                written_bytes += os.write(descriptor, BLOCK)
    room_bytes = LIMIT_BYTES if competitor == "none" else 100_000
    assert written_bytes == room_bytes - room_bytes % len(BLOCK)
    assert (directories[1] / "file").read_bytes() == b"n" * written_bytes
    assert "failed_save" not in shared_cluster.get_layout(f"/{directories[0].name}/file")


def test_refused_extension_keeps_an_overwrite(directories, path):
    with open_for_writing(path) as descriptor:
        os.write(descriptor, b"new")
        with expect_error(errno.EDQUOT):
            os.pwrite(descriptor, b"x", LIMIT_BYTES)
    assert (directories[1] / "file").read_bytes() == b"new"


def test_second_file_at_the_quota_keeps_the_writes_of_the_first(directories, path):
    filler_path = directories[0] / "filler"
    filler_path.touch()
    with open_for_writing(path) as descriptor, open_for_writing(filler_path) as filler:
        os.write(descriptor, BLOCK)
        with expect_error(errno.EDQUOT):
            for _ in range(LIMIT_BYTES // len(BLOCK) + 1):
                os.write(filler, BLOCK)
    assert (directories[1] / "file").stat().st_size == len(BLOCK)


@pytest.mark.parametrize("extend_file", [os.ftruncate, lambda file, size: os.posix_fallocate(file, 0, size)],
                         ids=["ftruncate", "fallocate"])
@pytest.mark.parametrize("is_write_first", [True, False], ids=["write first", "extension first"])
def test_extension_of_a_second_file_discards_no_write(directories, path, extend_file, is_write_first):
    filler_path = path.with_name("filler")
    with open_for_writing(path) as descriptor, open_for_writing(filler_path, os.O_CREAT) as filler:
        calls = [lambda: os.write(descriptor, BLOCK), lambda: extend_file(filler, LIMIT_BYTES - 3)]
        first_call, second_call = calls if is_write_first else reversed(calls)
        first_call()
        with expect_error(errno.EDQUOT):
            second_call()
    assert (directories[1] / "file").read_bytes() == (BLOCK if is_write_first else b"old")


def test_writes_that_wait_for_buffer_space_do_not_share_room(start_cluster):
    file_count = 64  # One BLOCK fits the reservation of a shard, and all of them exceed the quota.
    cluster = start_cluster(storage_count=1, has_trash=True)
    root = cluster.mount("--write-buffer", "1M")
    paths = [root / "limited" / str(index) for index in range(file_count)]
    paths[0].parent.mkdir()
    cluster.run("quota", "set", paths[0].parent, "--bytes", LIMIT_BYTES)
    for path in paths:
        path.write_bytes(b"n")  # The shard reserves room.

    def write_block(descriptor):
        with contextlib.suppress(OSError):
            return os.pwrite(descriptor, BLOCK, 0)
        return 1

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(file_count + 1) as executor:
        filler = stack.enter_context(open_for_writing(root / "filler", os.O_CREAT))
        descriptors = [stack.enter_context(open_for_writing(path)) for path in paths]
        with pause_processes(cluster.list_nodes()["storage-0"]["pid"]):
            executor.submit(os.write, filler, bytes(8 << 20))
            time.sleep(0.2)  # That write fills the buffer.
            sizes = executor.map(write_block, descriptors)
            time.sleep(0.2)
    assert [path.stat().st_size for path in paths] == list(sizes)


def test_other_mount_cannot_take_the_room_of_a_lock_owner(directories, path):
    (directories[1] / "filler").touch()
    with open_for_writing(path.with_name("lock"), os.O_CREAT) as lock, open_for_writing(path) as descriptor:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        os.write(descriptor, BLOCK)
        with expect_error(errno.EDQUOT):
            os.truncate(directories[1] / "filler", LIMIT_BYTES - 3)
    assert (directories[1] / "file").read_bytes() == BLOCK


def test_write_of_a_lock_owner_fails_at_a_new_quota(shared_cluster, directories):
    with open_for_writing(directories[0] / "file", os.O_CREAT) as descriptor:
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        shared_cluster.run("quota", "set", directories[0], "--bytes", len(BLOCK))
        os.write(descriptor, BLOCK)
        with expect_error(errno.EDQUOT):
            os.write(descriptor, BLOCK)
    assert (directories[1] / "file").read_bytes() == BLOCK


# The test passes if the background save precedes the truncation.
@mark_known_issue("another client can take the room of a writer without POSIX locks", is_deterministic=False)
def test_other_mount_cannot_take_the_room_of_a_buffered_write(directories, path):
    (directories[1] / "filler").touch()
    with open_for_writing(path) as descriptor:
        os.write(descriptor, BLOCK)
        with contextlib.suppress(OSError):
            os.truncate(directories[1] / "filler", LIMIT_BYTES - 3)
    check_outcome((directories[1] / "file").stat().st_size, len(BLOCK))
