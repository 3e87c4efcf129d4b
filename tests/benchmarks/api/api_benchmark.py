"""Times the jobs of api_benchmark.cc through fsspec. Usage: api_benchmark.py NEW_DIRECTORY."""

import contextlib
import os
import random
import sys
import time
from collections.abc import Iterator

import ridgefs

SMALL_FILE_COUNT = 10_000
SMALL_FILE_SIZE = 32 << 10
LARGE_FILE_SIZE = 512 << 20
PIECE_SIZE = 1 << 20
RECORD_SIZE = 4096
SERIAL_CALL_COUNT = 1000


@contextlib.contextmanager
def measure_job(name: str, unit_count: int, unit: str) -> Iterator[None]:
    start_s, start_cpu_s = time.monotonic(), time.process_time()
    yield
    cpu_us = (time.process_time() - start_cpu_s) * 1e6 / unit_count
    print(f"{name:22} {unit_count / (time.monotonic() - start_s):9.0f} {unit}/s {cpu_us:8.1f} us of CPU each")


def measure_small_files(fs: ridgefs.RidgeFileSystem, directory: str, data: bytes) -> None:
    contents = {f"{directory}/{index}": data[index * SMALL_FILE_SIZE:(index + 1) * SMALL_FILE_SIZE]
                for index in range(SMALL_FILE_COUNT)}
    with measure_job("batched put, 32 KiB", SMALL_FILE_COUNT, "files"):
        fs.pipe(contents)
    with measure_job("batched get, 32 KiB", SMALL_FILE_COUNT, "files"):
        assert fs.cat(list(contents)) == contents
    serial_paths = list(contents)[:SERIAL_CALL_COUNT]
    with measure_job("serial put, 32 KiB", SERIAL_CALL_COUNT, "files"):
        for path in serial_paths:
            fs.pipe_file(f"{path}-serial", contents[path])
    with measure_job("serial get, 32 KiB", SERIAL_CALL_COUNT, "files"):
        for path in serial_paths:
            assert fs.cat_file(f"{path}-serial") == contents[path]


def measure_open_files(fs: ridgefs.RidgeFileSystem, directory: str, data: bytes) -> None:
    path, view = f"{directory}/large", memoryview(data)
    offsets = range(0, LARGE_FILE_SIZE, PIECE_SIZE)
    with measure_job("write in 1 MiB, sync", len(offsets), "MiB"), fs.open(path, "wb") as file:
        for offset in offsets:
            file.write(view[offset:offset + PIECE_SIZE])
    with measure_job("read in 1 MiB", len(offsets), "MiB"), fs.open(path) as file:
        for offset in offsets:
            assert data.startswith(piece := file.read(PIECE_SIZE), offset) and len(piece) == PIECE_SIZE
    with measure_job("random read, 4 KiB", 5 * SERIAL_CALL_COUNT, "reads"), fs.open(path) as file:
        for _ in range(5 * SERIAL_CALL_COUNT):
            offset = file.seek(random.randrange(LARGE_FILE_SIZE - RECORD_SIZE))
            assert file.read(RECORD_SIZE) == data[offset:offset + RECORD_SIZE]
    with measure_job("get of 512 MiB", len(offsets), "MiB"):
        assert fs.cat_file(path) == data
    fs.rm(path)
    with measure_job("put of 512 MiB", len(offsets), "MiB"):
        fs.pipe_file(path, data)
    with measure_job("append 4 KiB, sync", SERIAL_CALL_COUNT, "syncs"), fs.open(f"{path}.log", "ab") as file:
        for index in range(SERIAL_CALL_COUNT):
            file.write(view[index * RECORD_SIZE:(index + 1) * RECORD_SIZE])
            file.sync()
    assert fs.cat_file(f"{path}.log") == data[:SERIAL_CALL_COUNT * RECORD_SIZE]


def main() -> None:
    [directory] = sys.argv[1:]
    data = os.urandom(LARGE_FILE_SIZE)
    fs = ridgefs.RidgeFileSystem()
    fs.mkdir(directory)
    measure_small_files(fs, directory, data)
    measure_open_files(fs, directory, data)
    fs.rm(directory, recursive=True)


if __name__ == "__main__":
    main()
