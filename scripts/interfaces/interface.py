"""The jobs that each interface implements. Paths are absolute in the store."""

import abc
import contextlib
import time
from collections.abc import Iterator

RECORD_SIZE = 4096
STREAM_BLOCK_SIZE = 4 << 20

Files = dict[str, bytes]


class Interface(abc.ABC):
    """A method times its work with `measure_time`, and raises NotImplementedError if it has no equivalent."""

    elapsed_s = 0.0

    @contextlib.contextmanager
    def measure_time(self) -> Iterator[None]:
        start_time = time.perf_counter()
        yield
        self.elapsed_s = time.perf_counter() - start_time

    @abc.abstractmethod
    def write_files(self, directory: str, files: Files) -> None:
        """`files` are in existing subdirectories of `directory`."""

    @abc.abstractmethod
    def verify_files(self, directory: str, files: Files) -> bool: ...

    @abc.abstractmethod
    def sum_listed_sizes(self, directory: str) -> int: ...

    @abc.abstractmethod
    def count_files_recursively(self, directory: str) -> int: ...

    @abc.abstractmethod
    def remove_tree(self, directory: str) -> None: ...

    @abc.abstractmethod
    def write_stream(self, path: str, blocks: list[bytes]) -> None: ...

    @abc.abstractmethod
    def verify_stream(self, path: str, blocks: list[bytes]) -> bool: ...

    @abc.abstractmethod
    def read_sizes(self, paths: list[str]) -> list[int]:
        """Makes one call at a time."""

    def read_records(self, path: str, offsets: list[int]) -> list[bytes]:
        raise NotImplementedError

    def append_records(self, path: str, records: list[bytes]) -> None:
        """Syncs after each record."""
        raise NotImplementedError
