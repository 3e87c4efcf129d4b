"""Calls that the kernel would refuse by its cached state, without a request."""

import errno
import os
import time
from pathlib import Path

import pytest
from mount_support import Directories, expect_error, open_descriptor, start_python

FSTAT_LOOP = """
import os, random, sys, time
descriptor = os.open(sys.argv[1], os.O_PATH)
print("opened")
while True:
    os.fstat(descriptor)
    time.sleep(random.uniform(0, 0.002))
"""


@pytest.fixture(params=["noleases", "leases"])
def roots(directories: Directories, request: pytest.FixtureRequest) -> Directories:
    """The directory on the mount under test, and on the other mount."""
    first, second = directories
    return (second, first) if request.param == "leases" else (first, second)


def read_descriptor_path(descriptor: int) -> Path:
    return Path(os.readlink(f"/proc/self/fd/{descriptor}"))


@pytest.mark.parametrize("relative_path", ["child", "child/deep/deeper"])
def test_former_parent_moves_into_a_working_directory(roots, relative_path):
    root, other_root = roots
    (root / "parent" / relative_path).mkdir(parents=True)
    with (open_descriptor(root / "parent" / relative_path, os.O_RDONLY) as child,
          open_descriptor(root / "parent", os.O_RDONLY) as parent):
        (other_root / "parent/child").rename(other_root / "child")
        os.rename(root / "parent", "moved", dst_dir_fd=child)
        assert read_descriptor_path(parent) == root / relative_path / "moved"
    assert os.listdir(other_root / relative_path) == ["moved"]


def test_former_ancestor_with_a_leased_name_moves_into_a_working_directory(start_cluster):
    cluster = start_cluster(storage_count=1)
    root, other_root = cluster.mount("-o", "leases"), cluster.mount()
    (other_root / "top/parent/child").mkdir(parents=True)
    with open_descriptor(root / "top/parent/child", os.O_RDONLY) as child:
        (other_root / "top/parent/child").rename(other_root / "child")
        # The root gets no lease for 2 s after its change.
        deadline = time.monotonic() + 2.5
        while time.monotonic() < deadline:
            (root / "top").stat()
        os.rename(root / "top", "moved", dst_dir_fd=child)
    assert os.listdir(other_root / "child") == ["moved"]


def test_former_parent_moves_into_a_directory_that_has_two_nodes(roots):
    root, other_root = roots
    (root / "parent/child").mkdir(parents=True)
    with open_descriptor(root / "parent/child", os.O_RDONLY) as child:
        (other_root / "parent/child").rename(other_root / "child")
        # This call is not repeated after ESTALE, so its lookups move no node.
        os.mkdir(root / "child/sibling")
        with open_descriptor(root / "child/sibling", os.O_RDONLY):
            os.rename(root / "parent", "moved", dst_dir_fd=child)
    assert sorted(os.listdir(other_root / "child")) == ["moved", "sibling"]


def test_entry_of_a_working_directory_replaces_its_former_parent(roots):
    root, other_root = roots
    (root / "parent/child/source/entry").mkdir(parents=True)
    with open_descriptor(root / "parent/child", os.O_RDONLY) as child:
        (other_root / "parent/child").rename(other_root / "child")
        os.rename("source", root / "parent", src_dir_fd=child)
    assert os.listdir(other_root / "parent") == ["entry"]


@pytest.mark.parametrize("is_moved", [False, True])
def test_directory_does_not_move_into_its_descendant(roots, is_moved):
    root, other_root = roots
    (root / "top/parent/child").mkdir(parents=True)
    with (open_descriptor(root / "top/parent/child", os.O_RDONLY) as child,
          open_descriptor(root / "top", os.O_RDONLY) as top):
        if is_moved:
            (other_root / "top/parent/child").rename(other_root / "top/child")
        with expect_error(errno.EINVAL):
            os.rename(root / "top", "moved", dst_dir_fd=child)
        assert read_descriptor_path(top) == root / "top"


@pytest.mark.parametrize("removal", ["unlink", "rename"])
def test_link_succeeds_after_an_unlink_beside_fstat(roots, removal):
    path, link_path, other_path = (roots[0] / name for name in ("file", "link", "other"))
    path.touch()
    # link(2) checks no permission of a set-user-ID file, and so does not fetch its link count again.
    path.chmod(0o4644)
    with (start_python(FSTAT_LOOP, path) as poller, start_python(FSTAT_LOOP, path) as other_poller,
          open_descriptor(path, os.O_PATH) as descriptor,
          open_descriptor("/proc/self/fd", os.O_PATH) as descriptor_directory):
        assert poller.stdout.readline() == other_poller.stdout.readline() == "opened\n"
        for _ in range(200):
            os.link(str(descriptor), link_path, src_dir_fd=descriptor_directory)
            if removal == "rename":
                other_path.touch()
                other_path.rename(link_path)
            link_path.unlink()
        assert os.fstat(descriptor).st_nlink == 1
