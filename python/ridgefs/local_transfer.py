"""Batched copies between local files and the store. Paths are paired as in AbstractFileSystem.put and get."""

from __future__ import annotations

import os
import pathlib
from typing import TYPE_CHECKING, Any

from fsspec.callbacks import Callback
from fsspec.implementations.local import LocalFileSystem, make_path_posix
from fsspec.utils import other_paths

if TYPE_CHECKING:
    from ridgefs.file_system import RidgeFileSystem

# A larger file is streamed. Together these bound the memory of a batch.
_MAX_BATCHED_FILE_BYTES = 256 * 1024
_BATCH_FILE_COUNT = 1024


def _split_batches(sources: list[str], destinations: list[str], callback: Any) -> list[list[tuple[str, str]]]:
    pairs = list(zip(sources, destinations, strict=True))
    callback.set_size(len(pairs))
    return [pairs[index:index + _BATCH_FILE_COUNT] for index in range(0, len(pairs), _BATCH_FILE_COUNT)]


def upload_files(fs: RidgeFileSystem, local_path: Any, store_path: Any, recursive: bool,
                 callback: Any) -> None:
    callback = Callback.as_callback(callback)
    store_path = fs._strip_protocol(store_path)
    if isinstance(local_path, list) and isinstance(store_path, list):
        sources, destinations = local_path, store_path
    else:
        patterns = local_path if isinstance(local_path, list) else make_path_posix(os.fspath(local_path))
        sources = LocalFileSystem().expand_path(patterns, recursive=recursive)
        is_directory = isinstance(store_path, str) and fs.isdir(store_path)
        destinations = other_paths(sources, store_path, is_dir=is_directory, exists=is_directory)
    for batch in _split_batches(sources, destinations, callback):
        contents: dict[Any, bytes] = {}
        for source, destination in batch:
            if os.path.isfile(source) and os.path.getsize(source) <= _MAX_BATCHED_FILE_BYTES:
                contents[destination] = pathlib.Path(source).read_bytes()
            else:
                fs.put_file(source, destination)
        fs.pipe(contents)
        callback.relative_update(len(batch))


def download_files(fs: RidgeFileSystem, store_path: Any, local_path: Any, recursive: bool,
                   callback: Any) -> None:
    callback = Callback.as_callback(callback)
    if isinstance(local_path, list) and isinstance(store_path, list):
        sources, destinations = store_path, local_path
    else:
        sources = fs._expand_patterns(store_path, recursive)
        is_directory = not isinstance(local_path, list) and os.path.isdir(local_path)
        roots = local_path if isinstance(local_path, list) else make_path_posix(os.fspath(local_path))
        destinations = other_paths(sources, roots, is_dir=is_directory)
    for batch in _split_batches(sources, destinations, callback):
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
        callback.relative_update(len(batch))
