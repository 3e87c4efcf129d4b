"""A rename into an open directory that another client has moved, beside unrelated renames on the mount."""

import contextlib
import errno
import os

import pytest
from mount_support import open_descriptor, start_python

TRIAL_COUNT = 8
# Each rename between two directories holds the kernel's rename mutex of the mount.
RENAMER_SCRIPT = """
import os, sys
os.chdir(sys.argv[1])
os.makedirs("unrelated/a")
os.mkdir("unrelated/b")
os.mknod("unrelated/a/file")
print("ready")
while sys.argv[2] == "True":
    os.rename("unrelated/a/file", "unrelated/b/file")
    os.rename("unrelated/b/file", "unrelated/a/file")
"""


@pytest.mark.parametrize("mode", ["noleases", "leases"])
@pytest.mark.parametrize("has_other_renames", [False, True])
@pytest.mark.parametrize("first_call", ["stat", "rename"])
def test_former_parent_moves_into_an_open_directory(start_cluster, mode: str, has_other_renames: bool,
                                                    first_call: str) -> None:
    """With `first_call` "stat", the other renames have ended before the rename that is checked."""
    cluster = start_cluster(storage_count=2)
    root, other_root = cluster.mount("-o", mode), cluster.mount()

    def move_former_parent(index: int) -> str:
        try:
            os.rename(root / f"{index}/old", "old", dst_dir_fd=descriptors[index])
        except OSError as error:
            return errno.errorcode[error.errno]
        return "moved"

    with contextlib.ExitStack() as stack:
        descriptors = []
        for index in range(TRIAL_COUNT):
            (other_root / f"{index}/old/run").mkdir(parents=True)
            (other_root / f"{index}/new").mkdir()
            descriptors.append(stack.enter_context(open_descriptor(root / f"{index}/old/run", os.O_RDONLY)))
            (other_root / f"{index}/old/run").rename(other_root / f"{index}/new/run")
        with start_python(RENAMER_SCRIPT, root, has_other_renames) as renamer:
            assert renamer.stdout.readline() == "ready\n"
            if first_call == "rename":
                results = [move_former_parent(index) for index in range(TRIAL_COUNT)]
            else:
                for index in range(TRIAL_COUNT):
                    (root / f"{index}/new/run").stat()
        if first_call == "stat":
            results = [move_former_parent(index) for index in range(TRIAL_COUNT)]
    assert results == ["moved"] * TRIAL_COUNT
