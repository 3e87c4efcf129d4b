"""Applies seeded random operations to two mounts and to a local directory, and compares every result.

Background resync runs meanwhile. RIDGE_SEED_COUNT sets the number of seeds.
"""

import errno
import os
import random
import stat
from collections.abc import Callable
from pathlib import Path

import pytest
from file_trees import CHUNK_SIZE
from harness import Cluster
from mount_support import (
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    KERNEL_VERSION,
    PYTHON,
    allocate_range,
    describe_tree,
    run_program,
)

SEEDS = range(int(os.environ.get("RIDGE_SEED_COUNT", 4)))
OPERATION_COUNT = 600
MAX_OPEN_FILE_COUNT = 6
PUNCH_MODE = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
OPEN_FLAGS = (os.O_CREAT, os.O_CREAT, os.O_CREAT | os.O_EXCL, os.O_CREAT | os.O_TRUNC, os.O_APPEND, 0)


class RandomWorkload:
    """Each operation goes to a random mount. A mount's writes are synced before the other one is used."""

    def __init__(self, seed: int, mounts: tuple[Path, Path], reference: Path) -> None:
        self.random = random.Random(seed)
        self.mounts = mounts
        self.reference = reference
        self.mount_index = 0
        # For each mount: pairs of a descriptor in it and a descriptor in `reference`.
        self.open_files: tuple[list[tuple[int, int]], ...] = ([], [])
        self.success_count = 0

    def draw_path(self) -> str:
        return self.random.choice(("", "", "", "d/", "e/", "d/e/")) + self.random.choice("aabbcde")

    def draw_offset(self) -> int:
        return max(0, self.random.choice((0, 0, 0, 65536, CHUNK_SIZE)) + self.random.randint(-3000, 3000))

    def draw_length(self) -> int:
        return self.random.randint(1, 1 << self.random.randint(1, 18))

    def compare(self, description: str, operation: Callable, actual: object, expected: object) -> None:
        results = []
        for subject in (actual, expected):
            try:
                results.append(operation(subject))
            except OSError as error:
                results.append(errno.errorcode[error.errno])
        is_equal = results[0] == results[1]  # Keeps pytest from comparing megabytes for its message.
        assert is_equal, f"{description}: got {results[0]!r:.200}, expected {results[1]!r:.200}"
        self.success_count += not isinstance(results[0], str)

    def run_name_operation(self) -> None:
        path, other_path, offset = self.draw_path(), self.draw_path(), self.draw_offset()
        value, mode = self.random.randbytes(8), 0o700 | self.random.randrange(0o100)

        def get_status(root: Path) -> tuple[int, ...]:
            status = (root / path).lstat()
            return (status.st_mode,) + ((status.st_size, status.st_nlink) * stat.S_ISREG(status.st_mode))

        operations: dict[str, Callable[[Path], object]] = {
            "mkdir": lambda root: (root / path).with_name("de"[offset % 2]).mkdir(),
            "rmdir": lambda root: (root / path).rmdir(),
            "unlink": lambda root: (root / path).unlink(),
            "rename": lambda root: os.rename(root / path, root / other_path),
            "link": lambda root: os.link(root / path, root / other_path, follow_symlinks=False),
            "symlink": lambda root: (root / path).with_name("c").symlink_to(other_path),
            "truncate": lambda root: os.truncate(root / path, offset),
            "chmod": lambda root: (root / path).chmod(mode),
            "setxattr": lambda root: os.setxattr(root / path, "user.a", value),
            "getxattr": lambda root: os.getxattr(root / path, "user.a"),
            "listdir": lambda root: sorted(os.listdir((root / path).parent)),
            "lstat": get_status,
            "read": lambda root: (root / path).read_bytes(),
        }
        name = self.random.choice(list(operations))
        self.compare(f"{name} {path} {other_path} {offset}", operations[name], self.mounts[self.mount_index],
                     self.reference)

    def run_file_operation(self) -> None:
        offset, length = self.draw_offset(), self.draw_length()
        data = self.random.randbytes(length)
        operations: dict[str, Callable[[int], object]] = {
            "pwrite": lambda file: os.pwrite(file, data, offset),
            "pwrite-short": lambda file: os.pwrite(file, data[:100], offset),
            "pread": lambda file: os.pread(file, length, offset),
            "pread-start": lambda file: os.pread(file, length, 0),
            "ftruncate": lambda file: os.ftruncate(file, offset),
            "punch": lambda file: allocate_range(file, PUNCH_MODE, offset, length),
            "fallocate": lambda file: allocate_range(file, 0, offset, length),
            "fstat": lambda file: (os.fstat(file).st_size, os.fstat(file).st_nlink),
        }
        name = self.random.choice(list(operations))
        descriptors = self.random.choice(self.open_files[self.mount_index])
        self.compare(f"{name} {offset} {length}", operations[name], *descriptors)

    def open_file(self) -> None:
        path, flags = self.draw_path(), os.O_RDWR | self.random.choice(OPEN_FLAGS)
        descriptors: list[int] = []
        self.compare(f"open {path} {flags:#o}", lambda root: descriptors.append(os.open(root / path, flags)),
                     self.mounts[self.mount_index], self.reference)
        open_files = self.open_files[self.mount_index]
        if descriptors:
            open_files.append((descriptors[0], descriptors[1]))
        if len(open_files) > MAX_OPEN_FILE_COUNT:
            for descriptor in open_files.pop(self.random.randrange(len(open_files))):
                os.close(descriptor)

    def run_step(self) -> None:
        choice = self.random.random()
        if choice < 0.1:
            for descriptor, _ in self.open_files[self.mount_index]:
                os.fsync(descriptor)
            self.mount_index = 1 - self.mount_index
        elif choice < 0.22 or not self.open_files[self.mount_index]:
            self.open_file()
        elif choice < 0.6:
            self.run_name_operation()
        else:
            self.run_file_operation()

    def close_files(self) -> None:
        for descriptors in self.open_files[0] + self.open_files[1]:
            for descriptor in descriptors:
                os.close(descriptor)


@pytest.mark.parametrize("seed", SEEDS)
def test_mounts_behave_like_a_local_directory(shared_cluster: Cluster, directories: tuple[Path, Path],
                                              tmp_path: Path, seed: int) -> None:
    workload = RandomWorkload(seed, directories, tmp_path)
    try:
        for _ in range(OPERATION_COUNT):
            workload.run_step()
    finally:
        workload.close_files()
    assert workload.success_count > OPERATION_COUNT / 4
    expected_tree = describe_tree(tmp_path)
    assert describe_tree(directories[0]) == expected_tree
    shared_cluster.wait_for_resync()
    assert describe_tree(directories[1]) == expected_tree


@pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="shared mappings need Linux 6.6")
@pytest.mark.parametrize("seed", SEEDS)
def test_mappings_and_kernel_copies_match_a_local_file(directories: tuple[Path, Path], tmp_path: Path,
                                                       seed: int) -> None:
    program = Path(__file__).with_name("file_exerciser.py")
    run_program(PYTHON, program, seed, OPERATION_COUNT // 2, tmp_path, *directories[:1 + seed % 2])
