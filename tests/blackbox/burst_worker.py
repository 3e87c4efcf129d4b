"""Recorded checkpoint bursts: many files at once in a new directory, each written one time.

Nothing overwrites these files, so a lost write cannot go unnoticed. A burst is written through a mount, the
C API, the Python package or `ridge cp`. The worker then records what the system states about its protection.
"""

import contextlib
import os
import random
import sys
import tempfile
import time
from collections import deque
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from administrator import run_on_files
from contents import make_file, make_version
from deployment import Deployment
from history import Recorder
from library_client import LibraryClient
from worker import Worker
from workload import BURST, BURST_FILE_COUNT, CHUNK_BYTES, ROOT, WHOLE, Key, choose_file_size

_THREAD_COUNT = 8
_RETAINED_BURST_COUNT = 6


class BurstWorker:
    def __init__(self, deployment: Deployment, mount_point: str, reader: Worker, recorder: Recorder) -> None:
        """`reader` reads through the mount at `mount_point`."""
        sys.path.insert(0, str(deployment.build_directory / "python"))
        import ridgefs

        self._deployment = deployment
        self._mount_point = mount_point
        self._reader = reader
        self._recorder = recorder
        self._library = LibraryClient(deployment, uses_cache=False)
        self._file_system = ridgefs.RidgeFileSystem(config=str(deployment.config_path))
        self._executor = ThreadPoolExecutor(_THREAD_COUNT)
        self._bursts: deque[list[Key]] = deque()

    def run_burst(self, generator: random.Random) -> None:
        policy = generator.choice(self._deployment.workload.list_policies(BURST))
        keys = _list_burst_keys(policy, time.time_ns())
        with self._recorder.record("make_directory") as reply:
            os.mkdir(self._mount_point + os.path.dirname(keys[0].path))
        if "error" in reply:
            return
        sizes = {key.path: choose_file_size(generator) for key in keys}
        if generator.random() < 0.2:
            sizes[keys[0].path] = generator.randrange(3 * CHUNK_BYTES)
        writers = (self._write_to_mount, self._put_with_library, self._pipe_with_python, self._copy_with_cli)
        generator.choices(writers, weights=(3, 1, 1, 1))[0](sizes)
        self._record_protection(list(sizes), generator)
        self._bursts.append(keys)
        if len(self._bursts) > _RETAINED_BURST_COUNT:
            list(self._executor.map(self._remove_readable_file, self._bursts.popleft()))

    def read_files(self, generator: random.Random) -> None:
        if generator.random() < 0.1:
            self._scan_directory(generator)
        else:
            self._read_newest_burst(generator)

    def _scan_directory(self, generator: random.Random) -> None:
        """Reads files that others overwrite in the order of a listing, which makes the mount prefetch."""
        policy = generator.choice(self._deployment.workload.list_policies(WHOLE))
        for name in self._list_directory(f"{ROOT}/{policy}/{WHOLE}"):
            self._reader.read_file(Key(policy, WHOLE, int(name)))

    def _list_directory(self, path: str) -> list[str]:
        with self._recorder.record("list_directory"):
            return os.listdir(self._mount_point + path)
        return []

    def _read_newest_burst(self, generator: random.Random) -> None:
        """Reads files that another client may still be creating."""
        policy = generator.choice(self._deployment.workload.list_policies(BURST))
        if burst_ids := list(map(int, self._list_directory(f"{ROOT}/{policy}/{BURST}"))):
            for key in generator.sample(_list_burst_keys(policy, max(burst_ids)), 4):
                self._reader.read_file(key)

    def _remove_readable_file(self, key: Key) -> None:
        """A file that cannot be read from the servers is left for the audit."""
        if Worker(self._library, self._recorder).read_file(key):
            self._reader.remove_file(key)

    @contextlib.contextmanager
    def _record_puts(self, sizes: dict[str, int], interface: str) -> Iterator[dict[str, bytes]]:
        """Yields the contents by path. An OSError ends the block, and fails every put."""
        versions = {path: make_version() for path in sizes}
        contents = {path: make_file(path, versions[path], size) for path, size in sizes.items()}
        request_ids = [
            self._recorder.record_request("put", path, version=versions[path], size=size, interface=interface)
            for path, size in sizes.items()
        ]
        message = ""
        try:
            yield contents
        except OSError as error:
            message = str(error)
        for request_id in request_ids:
            self._recorder.record_reply(request_id, error=message)

    def _write_to_mount(self, sizes: dict[str, int]) -> None:
        def write_file(path: str) -> None:
            with self._record_puts({path: sizes[path]}, "mount") as contents:
                Path(self._mount_point + path).write_bytes(contents[path])

        list(self._executor.map(write_file, sizes))

    def _put_with_library(self, sizes: dict[str, int]) -> None:
        def put_file(path: str) -> None:
            with self._record_puts({path: sizes[path]}, "library") as contents:
                self._library.put_file(path, contents[path])

        list(self._executor.map(put_file, sizes))

    def _pipe_with_python(self, sizes: dict[str, int]) -> None:
        with self._record_puts(sizes, "python") as contents:
            self._file_system.pipe(contents)

    def _copy_with_cli(self, sizes: dict[str, int]) -> None:
        with tempfile.TemporaryDirectory() as directory, self._record_puts(sizes, "cp") as contents:
            for path, data in contents.items():
                Path(directory, os.path.basename(path)).write_bytes(data)
            self._deployment.run_checked("cp", "-r", "-T", directory, f"ridge:{os.path.dirname(path)}")

    def _record_protection(self, paths: list[str], generator: random.Random) -> None:
        if generator.random() < 0.5:
            paths = [path for path in paths if os.path.exists(self._mount_point + path)]
            run_on_files(self._deployment, self._recorder, "layout", paths, "layout")
            return
        start = time.time()
        if self._deployment.run("resync", "wait", "--timeout", "2s", paths=paths).exit_code == 0:
            for path in paths:
                self._recorder.record_operation("file_wait", path, start)


def _list_burst_keys(policy: str, burst_id: int) -> list[Key]:
    return [Key(policy, BURST, burst_id * BURST_FILE_COUNT + index) for index in range(BURST_FILE_COUNT)]
