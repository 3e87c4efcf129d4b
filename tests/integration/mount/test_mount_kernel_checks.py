"""Calls that the kernel would refuse by its cached state, without a request."""

import contextlib
import errno
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import Cluster
from mount_support import (expect_error, mount_without_caller_access, open_descriptor, requires_root,
                           start_python)

FSTAT_LOOP = """
import os, random, sys, time
descriptor = os.open(sys.argv[1], os.O_PATH)
print("opened")
while True:
    os.fstat(descriptor)
    time.sleep(random.uniform(0, 0.002))
"""

# No name is leased for 2 s after a change.
STAT_LOOP = """
import os, sys, time
def repeat_stat(duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        os.access(sys.argv[1], os.F_OK, dir_fd=int(sys.argv[2]))
        time.sleep(0.001)
repeat_stat(2.5)
print("leased", flush=True)
repeat_stat(60)
"""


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
        # The mount does not follow a mkdir with a trailing slash, so its lookups move no node.
        os.mkdir(f"{root}/child/sibling/")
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


@pytest.mark.parametrize("is_source_ancestor", [False, True])
@pytest.mark.parametrize("has_two_nodes", [False, True])
def test_rename_of_a_leased_name_follows_a_move(start_cluster, is_source_ancestor, has_two_nodes):
    cluster = start_cluster(storage_count=1)
    root, other_root = cluster.mount("-o", "leases"), cluster.mount()
    names = [str(index) for index in range(5)]
    with contextlib.ExitStack() as stack:
        children = []
        for name in names:
            (other_root / name / "parent/child/source").mkdir(parents=True)
            children.append(stack.enter_context(open_descriptor(root / name / "parent/child", os.O_RDONLY)))
            (other_root / name / "parent/child").rename(other_root / name / "child")
            if has_two_nodes:
                # The mount does not follow a mkdir with a trailing slash, so its lookups move no node.
                os.mkdir(f"{root}/{name}/child/sibling/")
                stack.enter_context(open_descriptor(root / name / "child/sibling", os.O_RDONLY))
        executor = stack.enter_context(ThreadPoolExecutor(1))
        for name, child in zip(names, children):
            source, target = ((root / name / "parent", "moved") if is_source_ancestor else
                              ("source", root / name / "parent"))
            # No name is leased for 2 s after a change or a correction.
            deadline = time.monotonic() + (2.5 if name == names[0] else 0.05)
            while time.monotonic() < deadline:
                os.stat(source, dir_fd=child)
            # That thread has not looked up the source.
            executor.submit(os.rename, source, target, src_dir_fd=child, dst_dir_fd=child).result()
            assert ("moved" in os.listdir(child)) == ("source" in os.listdir(child)) == is_source_ancestor


@contextlib.contextmanager
def open_moved_directory(cluster: Cluster, mount_point: Path, mode: str) -> Iterator[int]:
    """The mount cannot inspect this process. Its kernel has the result below top/parent, and top/child has
    another node."""
    other_root = cluster.mount()
    (other_root / "top/parent/child/source").mkdir(parents=True)
    with (mount_without_caller_access(cluster, mount_point, "-o", mode) as root,
          open_descriptor(root / "top/parent/child", os.O_RDONLY) as child):
        (other_root / "top/parent/child").rename(other_root / "top/child")
        # The mount does not follow a mkdir with a trailing slash, so its lookups move no node.
        os.mkdir(f"{root}/top/child/sibling/")
        with open_descriptor(root / "top/child/sibling", os.O_RDONLY):
            yield child


@contextlib.contextmanager
def repeat_stat(path: Path | str, directory: int, is_inspectable: bool) -> Iterator[None]:
    """mount_without_caller_access() can inspect a process that has no more capabilities than the mount."""
    prefix = ["setpriv", "--bounding-set=-sys_ptrace"] if is_inspectable else []
    with subprocess.Popen([*prefix, sys.executable, "-c", STAT_LOOP, path, str(directory)],
                          pass_fds=[directory], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "leased\n"
            yield
        finally:
            process.kill()


@requires_root
@pytest.mark.parametrize("mode, is_lease_inspectable",
                         [("noleases", False), ("leases", False), ("leases", True)])
@pytest.mark.parametrize("is_source_ancestor", [False, True])
def test_uninspectable_rename_follows_a_move(start_cluster, tmp_path, mode, is_lease_inspectable,
                                             is_source_ancestor):
    cluster = start_cluster(storage_count=1)
    parent = tmp_path / "mount/top/parent"
    source, target = (parent, "moved") if is_source_ancestor else ("source", parent)
    with open_moved_directory(cluster, tmp_path / "mount", mode) as child:
        with repeat_stat(source, child, is_lease_inspectable):
            os.rename(source, target, src_dir_fd=child, dst_dir_fd=child)
        assert sorted(os.listdir(child)) == (["moved", "sibling", "source"] if is_source_ancestor else
                                             ["sibling"])


@requires_root
@pytest.mark.parametrize("is_lease_inspectable", [False, True])
def test_uninspectable_mkdir_follows_a_move(start_cluster, tmp_path, is_lease_inspectable):
    cluster = start_cluster(storage_count=1)
    with (open_moved_directory(cluster, tmp_path / "mount", "leases") as child,
          repeat_stat(tmp_path / "mount/top/parent", child, is_lease_inspectable)):
        os.mkdir("created", dir_fd=child)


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


@pytest.mark.parametrize("mode", [0o644, 0o4644], ids=oct)
@pytest.mark.parametrize("removal", ["unlink", "rename"])
def test_link_succeeds_after_an_unlink_beside_fstat(roots, removal, mode):
    path, link_path, other_path = (roots[0] / name for name in ("file", "link", "other"))
    path.touch()
    # link(2) checks no permission of a set-user-ID file, and so does not fetch its link count again.
    path.chmod(mode)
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


@pytest.mark.parametrize("removal", ["unlink", "rename"])
def test_link_succeeds_after_an_unlink_beside_the_link_of_another_mount(roots, removal):
    path, other_path = (root / "file" for root in roots)
    link_path, replacement_path = roots[0] / "link", roots[0] / "replacement"
    with open_descriptor("/proc/self/fd", os.O_PATH) as descriptor_directory:
        for index in range(100):
            path.touch()
            path.chmod(0o4644)
            replacement_path.touch()
            with (open_descriptor(path, os.O_PATH) as descriptor,
                  open_descriptor(other_path, os.O_PATH) as other_descriptor,
                  ThreadPoolExecutor(1) as executor):
                other_link = executor.submit(os.link, str(other_descriptor), roots[1] / f"other-{index}",
                                             src_dir_fd=descriptor_directory)
                time.sleep(index % 10 * 0.0001)
                if removal == "rename":
                    replacement_path.rename(path)
                else:
                    path.unlink()
                if other_link.exception() is None:
                    os.link(str(descriptor), link_path, src_dir_fd=descriptor_directory)
                    link_path.unlink()
