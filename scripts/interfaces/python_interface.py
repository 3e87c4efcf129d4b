"""The jobs through the fsspec file system."""

import sys

from cluster import BUILD_DIRECTORY
from interface import RECORD_SIZE, Files, Interface

sys.path.insert(0, str(BUILD_DIRECTORY / "python"))

from ridgefs import RidgeFileSystem  # noqa: E402


def connect_file_system() -> RidgeFileSystem:
    file_system = RidgeFileSystem()
    file_system.info("/")
    return file_system


class PythonInterface(Interface):
    def __init__(self) -> None:
        self._file_system = connect_file_system()

    def write_files(self, directory: str, files: Files) -> None:
        with self.measure_time():
            self._file_system.pipe(files)

    def verify_files(self, directory: str, files: Files) -> bool:
        with self.measure_time():
            return bool(self._file_system.cat(list(files)) == files)

    def sum_listed_sizes(self, directory: str) -> int:
        with self.measure_time():
            return sum(info["size"] for info in self._file_system.ls(directory, detail=True))

    def count_files_recursively(self, directory: str) -> int:
        with self.measure_time():
            return len(self._file_system.find(directory))

    def remove_tree(self, directory: str) -> None:
        with self.measure_time():
            self._file_system.rm(directory, recursive=True)

    def write_stream(self, path: str, blocks: list[bytes]) -> None:
        with self.measure_time(), self._file_system.open(path, "xb") as file:
            file.writelines(blocks)

    def verify_stream(self, path: str, blocks: list[bytes]) -> bool:
        with self.measure_time(), self._file_system.open(path, "rb") as file:
            return all(file.read(len(block)) == block for block in blocks) and not file.read(1)

    def read_sizes(self, paths: list[str]) -> list[int]:
        with self.measure_time():
            return [self._file_system.info(path)["size"] for path in paths]

    def read_records(self, path: str, offsets: list[int]) -> list[bytes]:
        records = []
        with self._file_system.open(path, "rb") as file, self.measure_time():
            for offset in offsets:
                file.seek(offset)
                records.append(file.read(RECORD_SIZE))
        return records

    def append_records(self, path: str, records: list[bytes]) -> None:
        with self._file_system.open(path, "ab") as file, self.measure_time():
            for record in records:
                file.write(record)
                file.sync()
