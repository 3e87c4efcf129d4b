"""A call costs one metadata request, and is right if the assumptions that this needs are wrong."""

import errno
import os
import statistics
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import Cluster
from mount_support import PYTHON, expect_error, open_descriptor, requires_root, run_program
from test_mount_cached_paths import GET_INODE_METHOD, count_requests
from test_mount_parallel_creates import create_concurrently
from test_mount_permission_changes import USER_ID, switch_user

pytestmark = requires_root

NAMESPACE_METHODS = range(410, 418)
SAMPLE_COUNT = 9
CREATE_FLAGS = os.O_WRONLY | os.O_CREAT
DEEP_PATH = "a/b/c/d/e/f"


def create_file(path: Path | str, flags: int = 0, **options) -> None:
    os.close(os.open(path, CREATE_FLAGS | flags, **options))


def sum_requests(counts: Counter[int]) -> int:
    """It omits the permission check of the getxattr that has read `counts`, if it was a request."""
    return sum(counts[method] for method in NAMESPACE_METHODS) - min(1, counts[GET_INODE_METHOD])


@pytest.fixture(scope="module", params=["noleases", "leases"])
def mount_options(request) -> str:
    return request.param


@pytest.fixture(scope="module", params=["whole", "split"])
def mounts(request, shared_cluster: Cluster, mount_options: str) -> tuple[Path, Path]:
    mount_points = shared_cluster.mount("-o", mount_options), shared_cluster.mount()
    if request.param == "split":
        create_concurrently(mount_points[0])
    return mount_points


@pytest.fixture
def leaves(mounts, store_directory: str) -> tuple[Path, ...]:
    """One directory on both mounts. The first expects this thread's next open to create its file."""
    paths = tuple(mount_point / store_directory[1:] / DEEP_PATH for mount_point in mounts)
    paths[0].mkdir(parents=True)
    success_count = 0
    for index in range(300):
        counts = count_requests(mounts[0], lambda: create_file(paths[0] / f"first-{index}"))
        success_count += sum_requests(counts) == 1
        # These undo the effect of earlier tests' wrong expectations.
        if success_count == 4:
            return paths
    pytest.fail("each create sends a lookup")


# Each gets a directory, its descriptor, and the name of a file that the thread has just created there.
CALLS: dict[str, Callable[[Path, int, str], object]] = {
    "stat": lambda leaf, _, name: os.stat(leaf / name),
    "access": lambda leaf, _, name: os.access(leaf / name, os.R_OK),
    "stat by a descriptor": lambda _, descriptor, name: os.stat(name, dir_fd=descriptor),
    "stat with dots": lambda leaf, _, name: os.stat(f"{leaf.parent}/./{leaf.name}/././{name}"),
    "open": lambda leaf, _, name: os.close(os.open(leaf / name, os.O_RDONLY)),
    "create": lambda leaf, _, name: create_file(leaf / f"new-{name}"),
    "create by a descriptor": lambda _, descriptor, name: create_file(f"./new-{name}", dir_fd=descriptor),
    "mkdir": lambda leaf, _, name: os.mkdir(leaf / f"new-{name}"),
    "symlink": lambda leaf, _, name: os.symlink(name, leaf / f"new-{name}"),
    "rename": lambda leaf, _, name: os.rename(leaf / name, leaf / f"new-{name}"),
    "rename to the parent": lambda leaf, _, name: os.rename(leaf / name, leaf.parent / name),
    "rename by a descriptor": lambda _, descriptor, name: os.rename(
        name, f"new-{name}", src_dir_fd=descriptor, dst_dir_fd=descriptor),
}


def test_call_costs_one_request(mounts, leaves):
    medians = {}
    with open_descriptor(leaves[0], os.O_PATH) as descriptor:
        for call_index, (call_name, call) in enumerate(CALLS.items()):
            samples = []
            for name in (f"{call_index}-{index}" for index in range(SAMPLE_COUNT)):
                create_file(leaves[0] / name)
                samples.append(count_requests(mounts[0], lambda: call(leaves[0], descriptor, name)))
            medians[call_name] = statistics.median(map(sum_requests, samples))
    assert medians == dict.fromkeys(CALLS, 1)


def test_unlink_of_an_uncached_name_costs_one_request(mounts, leaves):
    paths = [leaves[0] / f"file-{index}" for index in range(SAMPLE_COUNT)]
    for path in paths:
        create_file(leaves[1] / path.name)
    assert statistics.median(sum_requests(count_requests(mounts[0], path.unlink)) for path in paths) == 1
    assert not list(leaves[1].glob("file-*"))


def test_expected_unlink_has_the_result_of_the_present_entry(leaves):
    (leaves[1] / "directory").mkdir()
    for name, error_number in [("absent", errno.ENOENT), ("directory", errno.EISDIR)]:
        create_file(leaves[1] / "file")
        (leaves[0] / "file").unlink()
        with expect_error(error_number):
            (leaves[0] / name).unlink()
    assert (leaves[0] / "directory").is_dir() and not (leaves[0] / "absent").exists()
    (leaves[0] / "first-0").unlink()
    create_file(leaves[1] / "last")
    old_leaf = replace_ancestor(leaves[1])
    with expect_error(errno.ENOENT):
        (leaves[0] / "last").unlink()
    assert (old_leaf / "last").exists()


CONTAINER_SOURCE = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
for _ in range(5):
    print(os.getxattr(descriptor, "ridge.requests").decode().replace("\\n", ","))
    os.stat(sys.argv[2])
os.rename(sys.argv[3], sys.argv[3] + "-old")
print(os.path.exists(sys.argv[2]))
"""


@pytest.mark.parametrize("bound_depth", [None, 3], ids=["the mount point", "a bound subdirectory"])
def test_stat_in_another_mount_namespace_costs_one_request(mounts, mount_options, leaves, tmp_path,
                                                           bound_depth):
    source = mounts[0] if bound_depth is None else leaves[0].parents[bound_depth]
    path = tmp_path / leaves[0].relative_to(source) / "first-0"
    script = 'mount --bind "$1" "$2"; shift 2; exec "$@"'
    lines = run_program("unshare", "--mount", "sh", "-ec", script, "sh", source, tmp_path, PYTHON, "-c",
                        CONTAINER_SOURCE, mounts[0], path, leaves[1].parent).decode().splitlines()
    totals = [Counter(dict(map(int, pair.split()) for pair in line.split(",") if pair))
              for line in lines[:-1]]
    request_count = min(sum_requests(second - first) for first, second in zip(totals, totals[1:]))
    assert request_count == 1 or (mount_options == "leases" and request_count == 0)
    assert lines[-1] == "False"


@pytest.mark.parametrize("flags, contents", [(0, b"old"), (os.O_TRUNC, b"")])
def test_expected_create_opens_the_file_of_another_client(leaves, flags, contents):
    (leaves[1] / "file").write_bytes(b"old")
    inode_number = (leaves[1] / "file").stat().st_ino
    with open_descriptor(leaves[0] / "file", CREATE_FLAGS | flags) as descriptor:
        assert os.fstat(descriptor).st_ino == inode_number
    assert (leaves[1] / "file").read_bytes() == contents


def test_expected_create_follows_a_symbolic_link(leaves):
    (leaves[1] / "link").symlink_to("target")
    create_file(leaves[0] / "link")
    assert (leaves[1] / "link").is_symlink() and (leaves[1] / "target").is_file()


@pytest.mark.parametrize("create_entry, flags, error_number", [
    (Path.touch, os.O_EXCL, errno.EEXIST),
    (Path.mkdir, 0, errno.EISDIR),
    (lambda path: (os.mkfifo(path), path.chmod(0o666)), os.O_NONBLOCK, errno.ENXIO),
    (lambda path: path.touch(0o600), os.O_TRUNC, errno.EACCES),
])
def test_expected_create_fails_on_an_entry_of_another_client(leaves, create_entry, flags, error_number):
    leaves[0].chmod(0o777)
    with open_descriptor(leaves[0], os.O_RDONLY) as directory:
        # This thread's call on the other mount does not change what the first mount expects.
        create_entry(leaves[1] / "entry")
        with switch_user(USER_ID, USER_ID), expect_error(error_number):
            create_file("entry", flags, dir_fd=directory)


def replace_ancestor(leaf: Path) -> Path:
    """Returns the new path of the directory that `leaf` has named."""
    leaf.parent.rename(leaf.parent.with_name("old"))
    leaf.mkdir(parents=True)
    return leaf.parent.with_name("old") / leaf.name


@pytest.mark.parametrize("call", [create_file, os.mkdir, lambda path: os.symlink("target", path)])
def test_new_name_is_in_the_present_directory(leaves, call):
    old_leaf = replace_ancestor(leaves[1])
    call(leaves[0] / "new")
    assert os.listdir(leaves[1]) == ["new"] and "new" not in os.listdir(old_leaf)


def test_rename_of_a_new_file_follows_its_replacement(leaves):
    create_file(leaves[0] / "temporary")
    old_leaf = replace_ancestor(leaves[1])
    (leaves[1] / "temporary").mkdir()
    (leaves[0] / "temporary").rename(leaves[0] / "result")
    assert (leaves[0] / "result").is_dir() and (old_leaf / "temporary").is_file()


def test_rename_of_a_new_file_fails_after_its_removal(leaves):
    create_file(leaves[0] / "temporary")
    (leaves[1] / "temporary").unlink()
    with expect_error(errno.ENOENT):
        (leaves[0] / "temporary").rename(leaves[0] / "result")
    assert not (leaves[0] / "result").exists()


def test_rename_of_an_open_file_keeps_its_size_and_name(leaves):
    (leaves[1] / "result").write_bytes(b"earlier result")
    with open_descriptor(leaves[0] / "temporary", os.O_RDWR | os.O_CREAT) as descriptor:
        os.write(descriptor, b"contents")
        (leaves[0] / "temporary").rename(leaves[0] / "result")
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(leaves[0] / "result")
        assert os.pread(descriptor, 100, 0) == b"contents" and os.lseek(descriptor, 0, os.SEEK_END) == 8
    assert (leaves[1] / "result").read_bytes() == b"contents"


def test_failed_change_keeps_the_name_of_an_open_file(leaves):
    with open_descriptor(leaves[0] / "file", CREATE_FLAGS) as descriptor:
        with expect_error(errno.EEXIST):
            (leaves[0] / "file").mkdir()
        (leaves[0] / "directory").mkdir()
        with expect_error(errno.ENOTDIR):
            (leaves[0] / "directory").rename(leaves[0] / "file")
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(leaves[0] / "file")


def test_mkdir_of_a_cached_name_follows_a_replaced_ancestor(leaves):
    (leaves[0] / "directory").mkdir()
    replace_ancestor(leaves[1])
    (leaves[0] / "directory").mkdir()
    assert os.listdir(leaves[1]) == ["directory"]
