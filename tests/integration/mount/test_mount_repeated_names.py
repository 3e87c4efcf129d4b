"""Calls whose paths repeat a name, and start at a directory of which the kernel has two nodes."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

import pytest
from mount_support import Directories, open_descriptor

# The mount resumes a walk at its last name only while it is busy, which a pause of the test can end.
ATTEMPT_COUNT = 5


def make_mount_busy(directory: Path) -> None:
    for _ in range(20):
        directory.stat()


@contextlib.contextmanager
def open_below_earlier_node(root: Path, other_root: Path) -> Iterator[int]:
    """Opens child/parent, which the kernel has as parent/child/parent. It gets the new entries child/*."""
    (root / "parent/child").mkdir(parents=True)
    with open_descriptor(root / "parent/child", os.O_RDONLY) as child:
        (other_root / "parent/child").rename(other_root / "child")
        (other_root / "parent").rename(other_root / "child/parent")
        with open_descriptor(Path(f"/proc/self/fd/{child}/parent"), os.O_RDONLY) as parent:
            (other_root / "child/parent/child/parent").mkdir(parents=True)
            (other_root / "child/parent/child/source").mkdir()
            yield parent


@pytest.mark.parametrize("call", ["rename", "mkdir", "unlink"])
def test_first_component_is_not_taken_for_the_last(roots: Directories, call: str) -> None:
    for index in range(ATTEMPT_COUNT):
        root, other_root = (path / str(index) for path in roots)
        root.mkdir()
        with open_below_earlier_node(root, other_root) as parent:
            changed_path = other_root / "child/parent/child/parent/child"
            if call == "unlink":
                changed_path.touch()
                # The mount assumes that a name is a file only after a successful unlink of the thread.
                (root / "file").touch()
                (root / "file").unlink()
            make_mount_busy(root)
            if call == "rename":
                os.rename("child/source", "child/parent/child", src_dir_fd=parent, dst_dir_fd=parent)
            else:
                getattr(os, call)("child/parent/child", dir_fd=parent)
            assert changed_path.exists() == (call != "unlink")


def test_source_is_not_taken_for_the_target(roots: Directories) -> None:
    for index in range(ATTEMPT_COUNT):
        root, other_root = (path / str(index) for path in roots)
        (root / "top/parent").mkdir(parents=True)
        with open_descriptor(root / "top/parent", os.O_RDONLY) as parent:
            (other_root / "top/parent").rename(other_root / "parent")
            # The lookup of a rename's last name returns a second node.
            (root / "parent").rename(root / "parent")
            with open_descriptor(root / "parent", os.O_RDONLY):
                (other_root / "parent").rename(other_root / "top/parent")
                (other_root / "top/parent/name").mkdir()
                make_mount_busy(root)
                os.rename("name", root / "top/parent/name", src_dir_fd=parent)
                assert os.listdir(parent) == ["name"]
