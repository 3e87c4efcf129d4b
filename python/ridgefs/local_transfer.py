"""Batched copies between local files and the store. Paths are paired as in AbstractFileSystem.put and get."""

from __future__ import annotations

import os
import pathlib
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

from fsspec import AbstractFileSystem
from fsspec.callbacks import Callback

if TYPE_CHECKING:
    from ridgefs.file_system import RidgeFileSystem

# A larger file is streamed. Together these bound the memory of a batch.
_MAX_BATCHED_FILE_BYTES = 256 * 1024
_BATCH_FILE_COUNT = 1024


class _PairRecorder:
    """Acts as `fs` in AbstractFileSystem.put and get, whose rules for paths depend on fsspec's version."""

    def __init__(self, fs: RidgeFileSystem) -> None:
        self._fs = fs
        self.pairs: list[tuple[str, str]] = []

    def __getattr__(self, name: str) -> Any:
        return getattr(self._fs, name)

    def put_file(self, source: str, destination: str, **options: Any) -> None:
        self.pairs.append((source, destination))

    get_file = put_file

    def record_pairs(self, method: Any, source: Any, destination: Any, recursive: bool,
                     options: dict[str, Any]) -> None:
        # fsspec 2022.11 would sort the sources but not the destinations.
        if isinstance(source, list) and isinstance(destination, list):
            self.pairs = list(zip(source, destination, strict=True))
        else:
            method(self, source, destination, recursive, **options)

    def iterate_batches(self, callback: Any) -> Iterator[list[tuple[str, str]]]:
        callback = Callback.as_callback(callback)
        callback.set_size(len(self.pairs))
        for index in range(0, len(self.pairs), _BATCH_FILE_COUNT):
            batch = self.pairs[index:index + _BATCH_FILE_COUNT]
            yield batch
            callback.relative_update(len(batch))


def upload_files(fs: RidgeFileSystem, local_path: Any, store_path: Any, recursive: bool, callback: Any,
                 options: dict[str, Any]) -> None:
    recorder = _PairRecorder(fs)
    recorder.record_pairs(AbstractFileSystem.put, local_path, store_path, recursive, options)
    mode_option = {"mode": options["mode"]} if "mode" in options else {}
    for batch in recorder.iterate_batches(callback):
        contents: dict[Any, bytes] = {}
        for source, destination in batch:
            if os.path.isfile(source) and os.path.getsize(source) <= _MAX_BATCHED_FILE_BYTES:
                contents[destination] = pathlib.Path(source).read_bytes()
            else:
                fs.put_file(source, destination, **mode_option)
        fs.pipe(contents, **mode_option)


def download_files(fs: RidgeFileSystem, store_path: Any, local_path: Any, recursive: bool, callback: Any,
                   options: dict[str, Any]) -> None:
    recorder = _PairRecorder(fs)
    recorder.record_pairs(AbstractFileSystem.get, store_path, local_path, recursive, options)
    for batch in recorder.iterate_batches(callback):
        paths: list[Any] = [source for source, _ in batch]
        values = fs.cat_ranges(paths, 0, _MAX_BATCHED_FILE_BYTES + 1, on_error="return")
        for (source, destination), value in zip(batch, values):
            if isinstance(value, IsADirectoryError):
                os.makedirs(destination, exist_ok=True)
                continue
            if isinstance(value, OSError):
                raise value
            os.makedirs(os.path.dirname(os.path.abspath(destination)), exist_ok=True)
            if len(value) <= _MAX_BATCHED_FILE_BYTES:
                pathlib.Path(destination).write_bytes(value)
            else:
                fs.get_file(source, destination)
