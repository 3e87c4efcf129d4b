"""Another client moves an open directory to a name that the kernel has cached for an earlier directory."""

import errno
import os

import pytest
from mount_support import open_descriptor

pytestmark = [
    pytest.mark.parametrize("mode", ["noleases", "leases"]),
    pytest.mark.parametrize("is_name_cached", [False, True]),
]


@pytest.fixture
def moved_directory(start_cluster, mode: str, is_name_cached: bool):
    """Yields the mount's root, and its descriptor of staging/run, which is now named current."""
    cluster = start_cluster(storage_count=2)
    root, other_root = cluster.mount("-o", mode), cluster.mount()
    (other_root / "staging/run").mkdir(parents=True)
    (other_root / "current").mkdir()
    if is_name_cached:
        (root / "current").stat()
    with open_descriptor(root / "staging/run", os.O_RDONLY) as descriptor:
        (other_root / "current").rename(other_root / "previous")
        (other_root / "staging/run").rename(other_root / "current")
        yield root, descriptor


def test_former_parent_moves_into_the_directory(moved_directory) -> None:
    root, descriptor = moved_directory
    results = []
    while len(results) < 3 and "moved" not in results:
        try:
            os.rename(root / "staging", "staging", dst_dir_fd=descriptor)
            results.append("moved")
        except OSError as error:
            results.append(errno.errorcode[error.errno])
    assert results == ["moved"]


def test_parent_follows_the_move_after_a_use_of_the_new_path(moved_directory) -> None:
    root, descriptor = moved_directory
    for _ in range(3):
        assert (root / "current").stat().st_ino == os.fstat(descriptor).st_ino
    os.mkdir("../output", dir_fd=descriptor)
    assert [str(path.relative_to(root)) for path in root.rglob("output")] == ["output"]
