"""The jobs through libridge.so. ctypes adds about a microsecond to each call."""

import contextlib
import ctypes
import os
import stat
from collections.abc import Iterator
from ctypes import POINTER, byref, c_char_p, c_int, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from typing import Any

from cluster import BUILD_DIRECTORY
from interface import RECORD_SIZE, STREAM_BLOCK_SIZE, Files, Interface

# The declarations of ridge.h.
PUT, GET, STAT, LIST, REMOVE = 1, 2, 3, 4, 6
RECURSIVE = 8
RESULT_BATCH_SIZE = 64


class Request(ctypes.Structure):
    _fields_ = [("operation", c_uint32), ("flags", c_uint32), ("path", c_char_p), ("new_path", c_char_p),
                ("offset", c_uint64), ("size", c_uint64), ("data", c_char_p), ("release_data", c_void_p),
                ("release_context", c_void_p), ("user_data", c_size_t), ("mode", c_uint32),
                ("reserved", c_uint32 * 7)]


class Attributes(ctypes.Structure):
    _fields_ = [("inode", c_uint64), ("size", c_uint64), ("data_generation", c_uint64),
                ("modification_time_ns", c_int64), ("change_time_ns", c_int64), ("mode", c_uint32),
                ("user_id", c_uint32), ("group_id", c_uint32), ("link_count", c_uint32)]


class Entry(ctypes.Structure):
    _fields_ = [("name", c_char_p), ("attributes", Attributes)]


class Result(ctypes.Structure):
    _fields_ = [("error_number", c_int), ("error_message", c_char_p), ("user_data", c_size_t),
                ("attributes", Attributes), ("data_size", c_uint64), ("entries", POINTER(Entry)),
                ("entry_count", c_size_t), ("next_offset", c_uint64)]


libc = ctypes.CDLL(None)
library = ctypes.CDLL(str(BUILD_DIRECTORY / "lib" / "libridge.so"))
library.ridge_get_error_message.restype = c_char_p


def check_status(status: int) -> int:
    if status < 0:
        raise OSError(-status, library.ridge_get_error_message().decode())
    return status


def has_contents(buffer: Any, size: int, expected: bytes) -> bool:
    return size == len(expected) and libc.memcmp(buffer, expected, c_size_t(size)) == 0


class CInterface(Interface):
    def __init__(self) -> None:
        self._client = c_void_p()
        self._queue = c_void_p()
        check_status(library.ridge_connect(None, byref(self._client)))
        check_status(library.ridge_create_queue(self._client, byref(self._queue)))

    def _execute_requests(self, requests: list[Request]) -> Iterator[Result]:
        """Yields the results in any order. Each is valid until the next."""
        array = (Request * len(requests)).from_buffer_copy(b"".join(requests))
        check_status(library.ridge_submit(self._queue, array, c_size_t(len(requests))))
        results = (POINTER(Result) * RESULT_BATCH_SIZE)()
        while result_count := library.ridge_wait(self._queue, results, c_size_t(len(results)), c_int64(-1)):
            for pointer in results[:check_status(result_count)]:
                result = pointer.contents
                if result.error_number != 0:
                    raise OSError(result.error_number, result.error_message.decode())
                yield result
                library.ridge_free_result(pointer)

    @contextlib.contextmanager
    def _open_file(self, path: str, flags: int) -> Iterator[c_void_p]:
        file = c_void_p()
        check_status(library.ridge_open(self._client, path.encode(), flags, 0o644, byref(file)))
        yield file
        check_status(library.ridge_close(file))

    def write_files(self, directory: str, files: Files) -> None:
        # With a release function the library uses the data in place. free(NULL) does nothing.
        release_data = ctypes.cast(libc.free, c_void_p)
        requests = [Request(PUT, path=path.encode(), size=len(data), data=data, release_data=release_data)
                    for path, data in files.items()]
        with self.measure_time():
            list(self._execute_requests(requests))

    def verify_files(self, directory: str, files: Files) -> bool:
        requests = [Request(GET, path=path.encode(), user_data=index) for index, path in enumerate(files)]
        contents = list(files.values())
        buffer = ctypes.create_string_buffer(max(map(len, contents)))
        match_count = 0
        with self.measure_time():
            for result in self._execute_requests(requests):
                library.ridge_copy_data(byref(result), buffer)
                match_count += has_contents(buffer, result.data_size, contents[result.user_data])
        return match_count == len(files)

    def sum_listed_sizes(self, directory: str) -> int:
        with self.measure_time():
            results = self._execute_requests([Request(LIST, path=directory.encode())])
            result = next(results)
        total_size: int = sum(entry.attributes.size for entry in result.entries[:result.entry_count])
        list(results)
        return total_size

    def count_files_recursively(self, directory: str) -> int:
        file_count = 0
        paths = [directory.encode()]
        with self.measure_time():
            while paths:
                requests = [Request(LIST, path=path, user_data=index) for index, path in enumerate(paths)]
                paths = []
                for result in self._execute_requests(requests):
                    names = [entry.name for entry in result.entries[:result.entry_count]
                             if stat.S_ISDIR(entry.attributes.mode)]
                    paths += [requests[result.user_data].path + b"/" + name for name in names]
                    file_count += result.entry_count - len(names)
        return file_count

    def remove_tree(self, directory: str) -> None:
        with self.measure_time():
            list(self._execute_requests([Request(REMOVE, RECURSIVE, directory.encode())]))

    def write_stream(self, path: str, blocks: list[bytes]) -> None:
        with self.measure_time(), self._open_file(path, os.O_WRONLY | os.O_CREAT) as file:
            for index, block in enumerate(blocks):
                offset = c_uint64(index * STREAM_BLOCK_SIZE)
                check_status(library.ridge_write(file, block, c_size_t(len(block)), offset))

    def verify_stream(self, path: str, blocks: list[bytes]) -> bool:
        buffer = ctypes.create_string_buffer(STREAM_BLOCK_SIZE)
        with self.measure_time(), self._open_file(path, os.O_RDONLY) as file:
            return all(has_contents(buffer, self._read_into(file, buffer, index * STREAM_BLOCK_SIZE), block)
                       for index, block in enumerate([*blocks, b""]))

    @staticmethod
    def _read_into(file: c_void_p, buffer: Any, offset: int) -> int:
        return check_status(library.ridge_read(file, buffer, c_size_t(len(buffer)), c_uint64(offset)))

    def read_sizes(self, paths: list[str]) -> list[int]:
        with self.measure_time():
            return [result.attributes.size for path in paths
                    for result in self._execute_requests([Request(STAT, path=path.encode())])]

    def read_records(self, path: str, offsets: list[int]) -> list[bytes]:
        buffer = ctypes.create_string_buffer(RECORD_SIZE)
        with self._open_file(path, os.O_RDONLY) as file, self.measure_time():
            return [ctypes.string_at(buffer, self._read_into(file, buffer, offset)) for offset in offsets]

    def append_records(self, path: str, records: list[bytes]) -> None:
        with self._open_file(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) as file, self.measure_time():
            for record in records:
                check_status(library.ridge_write(file, record, c_size_t(len(record)), c_uint64(0)))
                check_status(library.ridge_sync(file))
