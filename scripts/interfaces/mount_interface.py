"""The jobs through one mount, with system calls and coreutils."""

import multiprocessing
import os
from collections.abc import Callable
from pathlib import Path

from cluster import run_program
from interface import RECORD_SIZE, Files, Interface

PROCESS_COUNT = 64
# Forked workers inherit the contents, so that no pipe has to carry them.
_inherited_files: list[tuple[str, bytes]] = []


def write_blocks(path: str, blocks: list[bytes]) -> None:
    with open(path, "xb") as file:
        file.writelines(blocks)


def verify_blocks(path: str, blocks: list[bytes]) -> bool:
    descriptor = os.open(path, os.O_RDONLY)
    is_equal = all(os.read(descriptor, len(block)) == block for block in blocks)
    is_at_end = not os.read(descriptor, 1)
    os.close(descriptor)
    return is_equal and is_at_end


def _write_share(process_index: int) -> bool:
    is_complete = True
    for path, contents in _inherited_files[process_index::PROCESS_COUNT]:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        is_complete &= os.write(descriptor, contents) == len(contents)
        os.fsync(descriptor)
        os.close(descriptor)
    return is_complete


def _verify_share(process_index: int) -> bool:
    share = _inherited_files[process_index::PROCESS_COUNT]
    return all(verify_blocks(path, [contents]) for path, contents in share)


class MountInterface(Interface):
    def __init__(self, mount_point: Path) -> None:
        self._root = str(mount_point)

    def _run_processes(self, process_share: Callable[[int], bool], files: Files) -> bool:
        _inherited_files[:] = [(self._root + path, contents) for path, contents in files.items()]
        with multiprocessing.get_context("fork").Pool(PROCESS_COUNT) as pool, self.measure_time():
            return all(pool.map(process_share, range(PROCESS_COUNT), 1))

    def write_files(self, directory: str, files: Files) -> None:
        if not self._run_processes(_write_share, files):
            raise OSError(f"a write below {directory} was short")

    def verify_files(self, directory: str, files: Files) -> bool:
        return self._run_processes(_verify_share, files)

    def sum_listed_sizes(self, directory: str) -> int:
        with self.measure_time():
            output = run_program("ls", "-ln", self._root + directory)
        return sum(int(line.split()[4]) for line in output.splitlines()[1:])

    def count_files_recursively(self, directory: str) -> int:
        with self.measure_time():
            return run_program("find", self._root + directory, "-type", "f").count(b"\n")

    def remove_tree(self, directory: str) -> None:
        with self.measure_time():
            run_program("rm", "-r", self._root + directory)

    def write_stream(self, path: str, blocks: list[bytes]) -> None:
        with self.measure_time():
            write_blocks(self._root + path, blocks)

    def verify_stream(self, path: str, blocks: list[bytes]) -> bool:
        with self.measure_time():
            return verify_blocks(self._root + path, blocks)

    def read_sizes(self, paths: list[str]) -> list[int]:
        with self.measure_time():
            return [os.stat(self._root + path).st_size for path in paths]

    def read_records(self, path: str, offsets: list[int]) -> list[bytes]:
        with open(self._root + path, "rb") as file, self.measure_time():
            return [os.pread(file.fileno(), RECORD_SIZE, offset) for offset in offsets]

    def append_records(self, path: str, records: list[bytes]) -> None:
        with open(self._root + path, "ab", buffering=0) as file, self.measure_time():
            for record in records:
                file.write(record)
                os.fsync(file)
