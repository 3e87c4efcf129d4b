"""A client that sends one recorded request at a time.

Kinds of operation: put, remove and get of whole files; write, erase and read of blocks; append and read_log.
Each change is saved (by sync or close) before its reply is recorded.
"""

import contextlib
import os
import random
from collections.abc import Iterator

from contents import (
    BLOCK_BYTES,
    EMPTY_VERSION,
    decode_blocks,
    decode_new_file,
    make_block,
    make_file,
    make_version,
)
from history import Recorder
from library_client import LibraryClient
from mount_client import MountClient
from workload import BURST, LOG, SHARED, SHARED_BLOCK_COUNT, TRASHED, WHOLE, Key, Workload, choose_file_size

MAX_OPEN_FILE_COUNT = 8
MAX_RANGE_BLOCK_COUNT = 6


class Worker:
    def __init__(self, client: LibraryClient | MountClient, recorder: Recorder) -> None:
        self._client = client
        self._recorder = recorder
        # Shared files stay open between operations, so that reads also use handles older than the write.
        self._open_files: dict[str, int] = {}

    def run_random_operation(self, workload: Workload, generator: random.Random) -> None:
        family = generator.choices((WHOLE, SHARED, LOG, TRASHED), weights=(10, 9, 1, 1))[0]
        key = workload.choose_key(generator, family)
        is_read = generator.random() < (0.2 if family == LOG else 0.55)
        is_erase = key.is_erasable and generator.random() < 0.25
        first = generator.randrange(SHARED_BLOCK_COUNT)
        blocks = range(first, min(first + generator.randint(1, MAX_RANGE_BLOCK_COUNT), SHARED_BLOCK_COUNT))
        if family == TRASHED:
            self.put_file(key, choose_file_size(generator))
            self.remove_file(key, is_trashed=True)
        elif family == SHARED and is_read:
            self.read_blocks(key, blocks)
        elif is_read:
            self.read_file(key)
        elif family == LOG:
            self.append_block(key)
        elif family == WHOLE and is_erase:
            self.remove_file(key)
        elif family == WHOLE:
            self.put_file(key, choose_file_size(generator))
        elif is_erase:
            self.erase_blocks(key, blocks if generator.random() < 0.7 else range(first, SHARED_BLOCK_COUNT))
        else:
            self.write_blocks(key, blocks, should_close=generator.random() < 0.3)

    def put_file(self, key: Key, size: int) -> None:
        version = make_version()
        data = make_file(key.path, version, size)
        with self._recorder.record("put", key.path, version=version, size=len(data)):
            self._client.put_file(key.path, data)

    def remove_file(self, key: Key, **fields: bool) -> None:
        with self._recorder.record("remove", key.path, **fields) as reply:
            try:
                self._client.remove_file(key.path)
            except FileNotFoundError:
                reply["versions"] = [EMPTY_VERSION]

    def read_file(self, key: Key, **fields: bool) -> bool:
        """Reads all of a file with a new handle, and records `fields`. Returns whether it succeeded."""
        blocks = range(SHARED_BLOCK_COUNT)
        if key.family == SHARED:
            with self._recorder.record("read", key.path, blocks=[0, len(blocks)], **fields) as reply:
                reply["versions"] = self.read_block_versions(key, blocks, key.path, should_close=True)
            return "versions" in reply
        with self._recorder.record("read_log" if key.family == LOG else "get", key.path, **fields) as reply:
            try:
                if key.family in (WHOLE, TRASHED):
                    reply["versions"] = self._client.read_file_versions(key.path)
                elif key.family == BURST:
                    reply["versions"] = [decode_new_file(key.path, self._client.get_file(key.path))]
                else:
                    reply["versions"] = decode_blocks(key.path, self._client.get_file(key.path), None)
            except FileNotFoundError:
                reply["versions"] = [] if key.family == LOG else [EMPTY_VERSION]
        return "versions" in reply

    def clear_file(self, key: Key) -> None:
        """Removes the file, or replaces it with an empty one if it is a shared file."""
        if key.family != SHARED:
            self.remove_file(key)
            return
        with self._recorder.record("erase", key.path, blocks=[0, SHARED_BLOCK_COUNT]):
            self._client.put_file(key.path, b"")

    def append_block(self, key: Key) -> None:
        version = make_version()
        with self._recorder.record("append", key.path, version=version):
            with self._use_file(key.path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, should_close=True) as file:
                self._client.write_range(file, make_block(key.path, version, 0), 0)

    def write_blocks(self, key: Key, blocks: range, should_close: bool) -> None:
        version = make_version()
        data = b"".join(make_block(key.path, version, index) for index in blocks)
        with self._recorder.record("write", key.path, version=version, blocks=[blocks.start, blocks.stop]):
            with self._use_file(key.path, os.O_RDWR, should_close) as file:
                self._client.write_range(file, data, key.get_block_offset(blocks.start))
                if not should_close:
                    self._client.sync_file(file)

    def erase_blocks(self, key: Key, blocks: range) -> None:
        """Truncates the file if `blocks` includes the last one, and otherwise punches a hole."""
        offset = key.get_block_offset(blocks.start)
        with self._recorder.record("erase", key.path, blocks=[blocks.start, blocks.stop]):
            with self._use_file(key.path, os.O_RDWR) as file:
                if blocks.stop == SHARED_BLOCK_COUNT:
                    self._client.truncate_file(file, offset)
                else:
                    self._client.punch_hole(file, offset, len(blocks) * BLOCK_BYTES)
                self._client.sync_file(file)

    def read_blocks(self, key: Key, blocks: range) -> None:
        with self._recorder.record("read", key.path, blocks=[blocks.start, blocks.stop]) as reply:
            reply["versions"] = self.read_block_versions(key, blocks, key.path, should_close=False)

    def read_block_versions(self, key: Key, blocks: range, path: str, should_close: bool) -> list[int | None]:
        """Reads `path`, which has contents that were written to `key`. Blocks past the end are empty."""
        size = len(blocks) * BLOCK_BYTES
        with self._use_file(path, os.O_RDWR, should_close) as file:
            data = self._client.read_range(file, size, key.get_block_offset(blocks.start))
        versions = decode_blocks(key.path, data, blocks.start)
        return versions + [EMPTY_VERSION] * (len(blocks) - len(versions))

    @contextlib.contextmanager
    def _use_file(self, path: str, flags: int, should_close: bool = False) -> Iterator[int]:
        """A handle is closed after a failure, because its later writes would fail too."""
        file = self._open_files.pop(path) if path in self._open_files else self._client.open_file(path, flags)
        try:
            yield file
        except OSError:
            with contextlib.suppress(OSError):
                self._client.close_file(file)
            raise
        if should_close:
            self._client.close_file(file)
            return
        self._open_files[path] = file
        if len(self._open_files) > MAX_OPEN_FILE_COUNT:
            self._client.close_file(self._open_files.pop(next(iter(self._open_files))))
