"""Legal renames that form a cycle in the outdated tree of the kernel."""

import contextlib
import os
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import run_ridge
from mount_support import Directories, open_descriptor, requires_root

USER_ID = 54321


@pytest.fixture
def child(roots: Directories) -> Iterator[int]:
    """The open directory top/parent/child. An open directory has had the name top/parent before."""
    root, other_root = roots
    (root / "top/parent").mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        stack.enter_context(open_descriptor(root / "top/parent", os.O_RDONLY))
        (other_root / "top/parent").rename(other_root / "previous")
        (other_root / "top/parent/child/source").mkdir(parents=True)
        yield stack.enter_context(open_descriptor(root / "top/parent/child", os.O_RDONLY))


def test_former_parent_with_a_reused_name_moves_into_its_child(roots: Directories, child: int) -> None:
    root, other_root = roots
    (other_root / "top/parent/child").rename(other_root / "child")
    os.rename(root / "top/parent", "moved", dst_dir_fd=child)
    assert sorted(os.listdir(other_root / "child")) == ["moved", "source"]


def test_new_ancestor_of_an_own_rename_moves_into_the_child(roots: Directories, child: int) -> None:
    root, other_root = roots
    (root / "new").mkdir()
    (root / "top/parent").rename(root / "new/parent")
    (other_root / "new/parent/child").rename(other_root / "child")
    os.rename(root / "new", "moved", dst_dir_fd=child)
    assert sorted(os.listdir(other_root / "child")) == ["moved", "source"]


def test_entry_replaces_a_former_parent_that_has_a_new_name(roots: Directories, child: int) -> None:
    root, other_root = roots
    # Otherwise the mount answers the lookup of the target from memory.
    (root / "top/renamed").mkdir()
    (other_root / "top/parent/child").rename(other_root / "child")
    (other_root / "top/parent").rename(other_root / "top/renamed")
    os.rename("source", root / "top/renamed", src_dir_fd=child)
    assert os.listdir(other_root / "child") == []


@requires_root
def test_user_key_renames_in_a_moved_working_directory(shared_cluster, directories, mount_point, tmp_path):
    """A user key may not ask for the directory's new path, so the kernel's tree stays outdated."""
    key_path = tmp_path / "user.toml"
    shared_cluster.run("key", "create", "--config", shared_cluster.directory / "node.toml", "--role", "user",
                       "--uid", USER_ID, "--gid", USER_ID, key_path)
    run_ridge("mount", "-o", "leases", mount_point, config_path=key_path)
    directories[0].chmod(0o777)
    project = mount_point / directories[0].name
    (project / "running/job/output").mkdir(parents=True)
    (project / "input").touch()
    with contextlib.chdir(project / "running/job"):
        (directories[0] / "running/job").rename(directories[0] / "job")
        # No name is leased for 2 s after a change or a refusal.
        for index in range(50):
            for _ in range(10):
                (project / "input").stat()
            Path("partial").touch()
            os.rename("partial", f"output/{index}")
            time.sleep(0.1)
    assert len(os.listdir(directories[0] / "job/output")) == 50
