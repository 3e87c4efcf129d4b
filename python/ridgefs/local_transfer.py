"""Batched copies between local files and the store."""

from __future__ import annotations

import contextlib
import errno
import os
import pathlib
import shutil
import tempfile
from collections.abc import Iterator
from typing import IO, TYPE_CHECKING, Any

from fsspec.callbacks import Callback
from fsspec.implementations.local import LocalFileSystem, make_path_posix
from fsspec.utils import other_paths

from ridgefs import patterns
from ridgefs.errors import MISSING_ERRORS, convert_read_errors
from ridgefs.file import RawFile, make_change_error
from ridgefs.path_pairs import PairVisitor, convert_paths

if TYPE_CHECKING:
    from ridgefs.file_system import RidgeFileSystem

# A larger file is streamed. Together these bound the memory of a batch.
_MAX_BATCHED_FILE_BYTES = 256 * 1024
_BATCH_FILE_COUNT = 1024
# A file up to this size is read with one get, which a concurrent change does not fail.
_MAX_WHOLE_FILE_BYTES = 128 * 1024 * 1024
COPY_BUFFER_BYTES = 8 * 1024 * 1024
# In an older fsspec, put creates a tree inside an existing directory, and copy merges it with the directory.
_DOES_PUT_PAIR_LIKE_COPY = patterns.FSSPEC_VERSION >= (2023, 1)


def _make_entry_info(entry: os.DirEntry[str]) -> dict[str, Any]:
    inode = None
    try:
        is_directory = entry.is_dir()
        if is_directory and entry.is_symlink():
            inode = entry.stat().st_dev, entry.stat().st_ino
    except OSError as error:
        # An inaccessible referent may be a directory. The error recurs if the copy enters or reads the link.
        is_directory = error.errno not in (errno.ELOOP, errno.ENOTDIR)
    return {"name": entry.path, "type": "directory" if is_directory else "file",
            "islink": entry.is_symlink(), "ino": inode}


class _LocalSource(LocalFileSystem):  # type: ignore[misc]
    """The inherited walk, which find and glob use, takes a directory that it cannot list for empty."""

    def walk(self, path: str, maxdepth: int | None = None,
             **options: Any) -> Iterator[tuple[str, dict[str, Any], dict[str, Any]]]:
        directories: dict[str, Any] = {}
        files: dict[str, Any] = {}
        try:
            entries = list(os.scandir(path))
        except MISSING_ERRORS:
            return
        for entry in entries:
            info = _make_entry_info(entry)
            (directories if info["type"] == "directory" else files)[entry.name] = info
        yield path, directories, files
        for info in directories.values():
            if maxdepth != 1 and not info["islink"]:
                yield from self.walk(str(info["name"]), maxdepth and maxdepth - 1)


class _PairRecorder:
    def __init__(self) -> None:
        self.pairs: list[tuple[str, str]] = []

    def add_pair(self, source: str, destination: str, **options: Any) -> None:
        self.pairs.append((source, destination))

    def iterate_batches(self, callback: Any) -> Iterator[list[tuple[str, str]]]:
        callback = Callback.as_callback(callback)
        callback.set_size(len(self.pairs))
        for index in range(0, len(self.pairs), _BATCH_FILE_COUNT):
            batch = self.pairs[index:index + _BATCH_FILE_COUNT]
            yield batch
            callback.relative_update(len(batch))


def _remove_parent_components(path: str) -> str:
    """Unlike abspath, it keeps a later ".", which selects the contents of a directory."""
    head, separator, tail = path.rpartition("/../")
    return os.path.abspath(head + "/..").rstrip("/") + "/" + tail if separator else path


def upload_files(fs: RidgeFileSystem, local_path: Any, store_path: Any, recursive: bool, callback: Any,
                 options: dict[str, Any]) -> None:
    recorder = _PairRecorder()
    local_path, store_path = convert_paths(local_path), convert_paths(store_path)
    if isinstance(local_path, str):
        local_path = make_path_posix(local_path)
    visitor = PairVisitor(fs, _LocalSource(), local_path, store_path, recorder.add_pair)
    if recursive:
        visitor.check_sources_exist()
    visitor.run_copy(recursive, **options)
    if not _DOES_PUT_PAIR_LIKE_COPY and isinstance(store_path, str):
        sources = [source for source, _ in recorder.pairs]
        # It appends the last component of the common directory, which must not be "..".
        normalized_sources = [_remove_parent_components(source) for source in sources]
        destinations = other_paths(normalized_sources, store_path, exists=fs.isdir(store_path))
        recorder.pairs = list(zip(sources, destinations))
    mode_option = {"mode": options["mode"]} if "mode" in options else {}
    for batch in recorder.iterate_batches(callback):
        contents: dict[Any, bytes] = {}
        for source, destination in batch:
            if os.path.isfile(source) and os.path.getsize(source) <= _MAX_BATCHED_FILE_BYTES:
                contents[destination] = pathlib.Path(source).read_bytes()
            else:
                fs.put_file(source, destination, **mode_option)
        fs.pipe(contents, **mode_option)


@contextlib.contextmanager
def _open_local_target(path: str) -> Iterator[IO[bytes]]:
    """The contents reach `path` only once they are complete."""
    directory = os.path.dirname(os.path.abspath(path))
    if os.path.lexists(path):
        # An existing file is written in place, so that it keeps its owner, permissions and links.
        is_directory_usable = os.path.isfile(path) and os.access(directory, os.W_OK)
        with tempfile.SpooledTemporaryFile(_MAX_WHOLE_FILE_BYTES,
                                           dir=directory if is_directory_usable else None) as contents:
            yield contents
            contents.seek(0)
            with open(path, "wb") as file:
                shutil.copyfileobj(contents, file, COPY_BUFFER_BYTES)
        return
    os.makedirs(directory, exist_ok=True)
    temporary_path = pathlib.Path(directory, f".ridge-partial-{os.urandom(8).hex()}")
    try:
        with open(temporary_path, "xb") as file:
            yield file
        temporary_path.replace(path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise


def _iterate_blocks(fs: RidgeFileSystem, path: str, size: int) -> Iterator[bytes]:
    """Yields one version of a file that had `size` bytes."""
    with convert_read_errors():
        if size <= _MAX_WHOLE_FILE_BYTES:
            data = fs.cat_file(path, 0, _MAX_WHOLE_FILE_BYTES + 1)
            if len(data) <= _MAX_WHOLE_FILE_BYTES:
                yield data
                return
        with RawFile(fs, path, "rb") as file:
            generation = file.generation
            while True:
                data = file.read(COPY_BUFFER_BYTES)
                if file.generation != generation:
                    raise make_change_error(path)
                if not data:
                    return
                yield data


def download_file(fs: RidgeFileSystem, store_path: str, destination: Any, callback: Callback) -> None:
    """`destination` is a local path or a file object."""
    with convert_read_errors():
        info = fs.info(store_path)
    is_path = not hasattr(destination, "write")
    if is_path and info["type"] == "directory":
        return os.makedirs(destination, exist_ok=True)
    callback.set_size(info["size"])
    with _open_local_target(destination) if is_path else contextlib.nullcontext(destination) as file:
        for data in _iterate_blocks(fs, store_path, info["size"]):
            file.write(data)
            callback.relative_update(len(data))


def download_files(fs: RidgeFileSystem, store_path: Any, local_path: Any, recursive: bool, callback: Any,
                   options: dict[str, Any]) -> None:
    recorder = _PairRecorder()
    PairVisitor(fs, fs, store_path, local_path, recorder.add_pair).run_get(recursive, **options)
    for batch in recorder.iterate_batches(callback):
        paths: list[Any] = [source for source, _ in batch]
        values = fs.cat_ranges(paths, 0, _MAX_BATCHED_FILE_BYTES + 1, on_error="return")
        for (source, destination), value in zip(batch, values):
            if isinstance(value, IsADirectoryError):
                os.makedirs(destination, exist_ok=True)
                continue
            if isinstance(value, OSError):
                with convert_read_errors():
                    raise value
            if len(value) <= _MAX_BATCHED_FILE_BYTES:
                with _open_local_target(destination) as file:
                    file.write(value)
            else:
                fs.get_file(source, destination)
