"""The requests of an open, and the results of opens that the kernel ends early."""

import errno
import os
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import Cluster
from mount_support import (PYTHON, Directories, expect_error, mount_without_caller_access, open_descriptor,
                           requires_root, run_program)
from test_mount_parallel_creates import create_concurrently

FILE_COUNT = 40
METHODS = {410: "lookup", 411: "get_inode", 413: "create", 440: "lease_range", 441: "release_ranges"}
NOBODY_ID = 65534


def read_request_counts(mount_point: Path) -> Counter[str]:
    counts: Counter[str] = Counter()
    for line in os.getxattr(mount_point, "ridge.requests").splitlines():
        method, count = map(int, line.split())
        counts[METHODS.get(method, "other")] += count
    return counts


def count_requests(mount_point: Path, action: Callable[[str], object]) -> dict[str, int]:
    """Returns the median number of each request of `action`, without those of a failed open in the directory.

    The median omits the requests that only the first use of a shard, or a delay of seconds, causes.
    """
    def measure(function: Callable[[str], object], name: str) -> Counter[str]:
        start_counts = read_request_counts(mount_point)
        function(name)
        return read_request_counts(mount_point) - start_counts

    def open_missing_file(name: str) -> None:
        with expect_error(errno.ENOENT):
            os.open(mount_point / f"missing-{name}", os.O_RDONLY)

    samples = []
    for index in range(FILE_COUNT):
        counts = measure(action, f"file-{index}")
        counts["get_inode"] -= measure(open_missing_file, f"file-{index}")["get_inode"]
        samples.append(counts)
    names = {*METHODS.values(), "other"} - {"release_ranges"}
    medians = {name: sorted(counts[name] for counts in samples)[FILE_COUNT // 2] for name in names}
    return {name: count for name, count in medians.items() if count > 0}


@pytest.fixture(params=["noleases", "leases"])
def mount_options(request: pytest.FixtureRequest) -> str:
    return request.param


@pytest.fixture(params=[0o777, 0o1777], ids=["ordinary", "sticky"])
def own_mount(start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest,
              mount_options: str) -> Path:
    mount_point = start_cluster(storage_count=1).mount("-o", mount_options)
    mount_point.chmod(request.param)
    return mount_point


@pytest.mark.parametrize("is_create_split", [False, True])
def test_new_file_costs_a_create_and_a_commit(own_mount: Path, is_create_split: bool) -> None:
    def write_file(name: str) -> None:
        with open_descriptor(own_mount / name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) as descriptor:
            os.write(descriptor, b"first")
            os.write(descriptor, b"second")
            os.fsync(descriptor)

    if is_create_split:
        create_concurrently(own_mount)
    counts = count_requests(own_mount, write_file)
    assert counts == {"create": 1, "other": 1}
    assert (own_mount / "file-0").read_bytes() == b"firstsecond"


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR, os.O_RDWR | os.O_CREAT])
def test_open_and_read_cost_one_request_each(own_mount: Path, mount_options: str, flags: int) -> None:
    def read_file(name: str) -> None:
        with open_descriptor(own_mount / name, flags) as descriptor:
            assert os.read(descriptor, len(name)) == name.encode()

    for index in range(FILE_COUNT):
        (own_mount / f"file-{index}").write_text(f"file-{index}")
    counts = Counter(count_requests(own_mount, read_file))
    expected = Counter(lookup=1, other=1)
    assert counts == expected or (mount_options == "leases" and counts < expected)


@requires_root
def test_caller_that_cannot_be_inspected_opens_files(shared_cluster: Cluster, tmp_path: Path,
                                                     store_directory: str) -> None:
    with mount_without_caller_access(shared_cluster, tmp_path / "mount") as mount_point:
        path = mount_point / store_directory[1:] / "file"
        path.write_bytes(b"contents")
        assert path.read_bytes() == b"contents"


def test_call_after_a_failed_open_gets_new_attributes(directories: Directories) -> None:
    first, second = directories
    (first / "file").write_bytes(b"old")
    with open_descriptor(first / "file", os.O_PATH) as descriptor, ThreadPoolExecutor(1) as pool:
        # Its lookup opens the file, and the kernel then sends nothing.
        with expect_error(errno.ENOTDIR):
            os.open(first / "file" / "name", os.O_RDONLY)
        pool.submit((second / "file").write_bytes, b"new contents").result()
        assert os.fstat(descriptor).st_size == len(b"new contents")


REOPEN_SOURCE = """
import ctypes, errno, os, sys
libc = ctypes.CDLL(None, use_errno=True)
descriptor, other_directory = os.open("file", os.O_PATH), os.open(sys.argv[1], os.O_PATH)
os.setuid(int(sys.argv[2]))
libc.prctl(4, 1)  # PR_SET_DUMPABLE gives the user /proc/self/fd.
buffer = ctypes.create_string_buffer(4096)
for name in ("file/name", f"/proc/self/fd/{descriptor}"):
    buffer.value = name.encode()
    # Both calls have the same registers.
    result = libc.syscall(*map(ctypes.c_long, (int(sys.argv[3]), -100, ctypes.addressof(buffer), 0, 0, 0, 0)))
    print("opened" if result >= 0 else errno.errorcode[ctypes.get_errno()])
    os.chmod("file", 0, dir_fd=other_directory)
"""


@requires_root
def test_identical_call_after_a_failed_open_gets_the_new_mode(directories: Directories) -> None:
    first, second = directories
    (first / "file").write_bytes(b"secret")
    os.chown(first / "file", NOBODY_ID, NOBODY_ID)
    openat_number = {"x86_64": 257, "aarch64": 56}[os.uname().machine]
    output = run_program(PYTHON, "-c", REOPEN_SOURCE, second, NOBODY_ID, openat_number, cwd=first)
    assert output.split() == [b"ENOTDIR", b"EACCES"]


@requires_root
def test_open_with_o_creat_finds_a_name_that_it_may_not_create(directories: Directories) -> None:
    """After ENOENT from the lookup, the kernel would fail this call without another request."""
    first, second = directories
    (second / "name").mkdir(mode=0o755)
    (second / "name" / "name").write_bytes(b"contents")
    (second / "name" / "name").chmod(0o666)
    source = f"import os; os.setuid({NOBODY_ID}); os.open('./name/name', os.O_WRONLY | os.O_CREAT)"
    run_program(PYTHON, "-c", source, cwd=first)
