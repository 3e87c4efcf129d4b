"""File objects."""

from __future__ import annotations

import contextlib
import errno
import functools
import io
import os
import sys
import threading
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, SupportsIndex, TypeVar

from fsspec.caching import MMapCache
from fsspec.implementations.cached import CachingFileSystem
from fsspec.spec import AbstractBufferedFile

from ridgefs import _binding
from ridgefs.connection import encode_path, get_client
from ridgefs.errors import convert_read_errors

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer, WriteableBuffer

    from ridgefs.file_system import RidgeFileSystem

_OPEN_FLAGS = {
    "rb": os.O_RDONLY,
    "r+b": os.O_RDWR,
    "wb": os.O_WRONLY | os.O_CREAT | os.O_TRUNC,
    "w+b": os.O_RDWR | os.O_CREAT | os.O_TRUNC,
    "xb": os.O_WRONLY | os.O_CREAT | os.O_EXCL,
    "x+b": os.O_RDWR | os.O_CREAT | os.O_EXCL,
    "ab": os.O_WRONLY | os.O_CREAT | os.O_APPEND,
    "a+b": os.O_RDWR | os.O_CREAT | os.O_APPEND,
}
WRITE_BUFFER_BYTES = 1024 * 1024
_MAX_READ_ATTEMPT_COUNT = 16
# The library reads up to this many bytes with one layout, and so from one version.
_MAX_ATOMIC_READ_BYTES = 64 * 1024 * 1024
_PEEK_BYTES = 4096
_FORWARDED_METHODS = ("_dealloc_warn", "close", "detach", "flush", "peek", "read", "read1", "readable",
                      "readinto", "readinto1", "readline", "seek", "seekable", "tell", "truncate", "writable",
                      "write")

Value = TypeVar("Value")


def make_change_error(path: str) -> OSError:
    return OSError(errno.EBUSY, f"{path}: the file changed during every attempt to read it")


def _check_inode(path: str, inode: int | None, expected_inode: int | None) -> None:
    if inode != expected_inode:
        raise OSError(errno.ESTALE, "the name was replaced after the file was first opened", path)


class RawFile(io.RawIOBase):
    """An unbuffered file. Every read sees all that any client saved before it; `close` and `sync` save.

    Without `autocommit` the file has no name until `commit`, as fsspec's transactions require.
    """

    # At exit, a buffer's finalizer may write and close the file after Python has cleared the globals of all
    # modules and the builtins. So the methods that it calls use only attributes.
    _get_process_id = staticmethod(os.getpid)
    _base_class = io.RawIOBase
    _get_buffer_size = staticmethod(_binding.get_buffer_size)
    _map, _BaseException = map, BaseException
    _SEEK_SET, _SEEK_CUR, _SEEK_END = os.SEEK_SET, os.SEEK_CUR, os.SEEK_END

    def __init__(self, fs: RidgeFileSystem, path: str, mode: str, autocommit: bool = True) -> None:
        self._is_open = False
        self.is_wrapped = False  # The finalizer of a buffer or a compression layer closes it.
        self.fs = fs
        self.path = self.name = path
        self.mode = mode.replace("b+", "+b")
        if self.mode not in _OPEN_FLAGS:
            raise ValueError(f"mode is {mode!r}, but must be one of {', '.join(_OPEN_FLAGS)}")
        self._flags = _OPEN_FLAGS[self.mode]
        self._is_readable = self._flags & os.O_ACCMODE != os.O_WRONLY
        self._is_writable = self._flags & os.O_ACCMODE != os.O_RDONLY
        self._is_appending = self._flags & os.O_APPEND != 0
        self._is_unnamed = not autocommit and self.mode != "rb"
        if self._is_unnamed and not self.mode.startswith("w"):
            raise ValueError(f"mode {mode!r} is not supported in a transaction")
        client = get_client(fs.settings)
        self._replaced_handle: _binding.File | None = None
        if self._is_unnamed:
            self._handle = client.open_unnamed(encode_path(path))
            # An open file does not expire, so a rollback finds it. It may be missing or unreadable.
            with contextlib.suppress(OSError):
                self._replaced_handle = client.open(encode_path(path), os.O_RDONLY)
        else:
            self._handle = client.open(encode_path(path), self._flags)
        self._process_id = os.getpid()
        self._is_open = True
        self._inode = self._handle.get_attributes().inode if self.mode == "rb" else None
        self._position = self.size if self._is_appending else 0

    @property
    def _file(self) -> _binding.File:
        """A forked child opens a read-only file again."""
        if self._inode is not None and self._is_open and self._process_id != os.getpid():
            handle = get_client(self.fs.settings).open(encode_path(self.path), self._flags)
            _check_inode(self.path, handle.get_attributes().inode, self._inode)
            self._handle, self._process_id = handle, os.getpid()
        return self._handle

    @property
    def size(self) -> int:
        return self._file.get_attributes().size

    @property
    def generation(self) -> int:
        return self._file.get_attributes().data_generation

    def readable(self) -> bool:
        return self._is_readable

    def writable(self) -> bool:
        return self._is_writable

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        if whence == self._SEEK_CUR:
            offset += self._position
        elif whence == self._SEEK_END:
            offset += self.size
        elif whence != self._SEEK_SET:
            raise ValueError(f"whence is {whence}, but must be 0, 1 or 2")
        if offset < 0:
            raise OSError(errno.EINVAL, f"cannot seek to the negative offset {offset}", self.path)
        self._position = offset
        return offset

    def readinto(self, buffer: WriteableBuffer, /) -> int:
        size = self._file.read_into(buffer, self._position)
        self._position += size
        return size

    def _read_one_version(self, read_contents: Callable[[int], Value]) -> Value:
        """Repeats `read_contents`, which takes the size, until the file does not change during the call."""
        attributes = self._file.get_attributes()
        for _ in range(_MAX_READ_ATTEMPT_COUNT):
            value = read_contents(attributes.size)
            generation, attributes = attributes.data_generation, self._file.get_attributes()
            if attributes.data_generation == generation:
                return value
        raise make_change_error(self.path)

    def read_range(self, start: int, end: int) -> bytes:
        if end - start <= _MAX_ATOMIC_READ_BYTES:
            return self._file.read(max(end - start, 0), start)
        return self._read_one_version(lambda size: self._file.read(max(min(end, size) - start, 0), start))

    def _read_to_end(self, start: int) -> bytes:
        # The size may be that of an older version, so only a short read proves that the end was reached.
        read_size = max(self.size - start, 0) + 1
        while read_size <= _MAX_ATOMIC_READ_BYTES:
            data = self._file.read(read_size, start)
            if len(data) < read_size:
                return data
            read_size = max(2 * read_size, self.size - start + 1)
        return self.read_range(start, sys.maxsize)

    def read(self, size: int | None = -1, /) -> bytes:
        if not self.readable():
            raise io.UnsupportedOperation(f"mode {self.mode!r} does not allow reading")
        start = self._position
        data = self._read_to_end(start) if size is None or size < 0 else self.read_range(start, start + size)
        self._position += len(data)
        return data

    def readall(self) -> bytes:
        return self.read()

    def readline(self, size: int | None = -1, /) -> bytes:
        """A line longer than one read is read again from its start, so that it is of one version."""
        max_size = sys.maxsize if size is None or size < 0 else size
        read_size = _PEEK_BYTES
        while True:
            data = self.read_range(self._position, self._position + min(read_size, max_size))
            line_size = data.find(b"\n") + 1
            if line_size > 0 or len(data) < read_size:
                line = data[:line_size] if line_size > 0 else data
                self._position += len(line)
                return line
            read_size *= 4

    def write(self, data: ReadableBuffer, /) -> int:
        size = self._get_buffer_size(data)
        # An append leaves the position at its end. The size is read first, so that no error follows a write.
        offset = self.size if self._is_appending else self._position
        # The position advances before the write releases the GIL, so that another thread writes after it.
        initial_position = self._position
        if size > 0:
            self._position = offset + size
        try:
            # CPython runs signal handlers after a call, but not after an unpacking. After a handler's
            # exception, a buffer would write `data` again.
            [size] = self._map(self._file.write, [data], [offset])
        except self._BaseException:
            # Another thread may have written after `data`, and no later write may overwrite that.
            if self._position == offset + size:
                self._position = initial_position
            raise
        return size

    def truncate(self, size: int | None = None, /) -> int:
        size = self._position if size is None else size
        self._file.truncate(size)
        return size

    def sync(self) -> None:
        """Makes the writes durable and visible to all clients."""
        self._file.sync()

    def close(self) -> None:
        if self.closed:
            return
        self._base_class.close(self)
        if self._is_open and self._is_unnamed:
            self._file.sync()
        else:
            self.discard()

    def commit(self) -> None:
        """Names an unnamed file, or replaces the contents of the file that has its name."""
        if self._is_open and self._is_unnamed:
            self._file.put_unnamed()
        self.discard()

    def discard(self) -> None:
        """Releases the handle, which deletes an unnamed file."""
        if self._is_open:
            self._is_open = False
            if self._inode is None or self._process_id == self._get_process_id():
                self._file.close()
            if self._replaced_handle is not None:
                self._replaced_handle.close()

    def _dealloc_warn(self, source: object) -> None:
        """The io module's wrappers call this before their finalizer closes the file, which drops errors."""
        if self._is_open and self.writable() and self._process_id == self._get_process_id():
            self._file.stop_reporting()

    def __del__(self) -> None:
        self._dealloc_warn(self)
        # In a reference cycle, this runs before the finalizers of the wrappers, which still write.
        if not self.is_wrapped:
            self._base_class.__del__(self)

    def __repr__(self) -> str:
        return f"<ridgefs.RawFile {self.path!r}, mode {self.mode!r}>"

    def __reduce_ex__(self, protocol: SupportsIndex, /) -> tuple[Any, ...]:
        return _get_reopen_call(self, 0, self._position)


class _BufferedMixin(io.BufferedIOBase):
    """Forwards to a buffer of the io module, and adds the members that users of fsspec expect.

    numpy 1.24 requires a descriptor of any subclass of io.BufferedReader or io.BufferedWriter.
    """

    _buffer_type: Any

    def __init__(self, raw: RawFile, buffer_size: int) -> None:
        self.raw: RawFile = raw
        self.name, self.mode = raw.name, raw.mode
        self._buffer = self._buffer_type(raw, buffer_size)
        raw.is_wrapped = True
        for name in _FORWARDED_METHODS:
            is_overridden = getattr(type(self), name, None) is not getattr(io.BufferedIOBase, name, None)
            if hasattr(self._buffer, name) and not is_overridden:
                setattr(self, name, getattr(self._buffer, name))

    def __del__(self) -> None:
        """The buffer's finalizer closes the file."""

    @property
    def closed(self) -> bool:
        return self.raw.closed

    @property
    def fs(self) -> RidgeFileSystem:
        return self.raw.fs

    @property
    def path(self) -> str:
        return self.raw.path

    @property
    def size(self) -> int:
        if self.writable():
            self.flush()
        return self.raw.size

    def sync(self) -> None:
        """Makes the writes durable and visible to all clients, which `flush` does not."""
        self.flush()
        self.raw.sync()

    def commit(self) -> None:
        self.close()
        self.raw.commit()

    def discard(self) -> None:
        try:
            self.close()
        finally:
            self.raw.discard()


class _PickleMixin:
    """It precedes the classes of the io module, which refuse pickling from Python 3.12 on."""

    def __reduce_ex__(self: Any, protocol: SupportsIndex, /) -> tuple[Any, ...]:
        return _get_reopen_call(self.raw, None, self.tell())


class _DirectReadMixin:
    """Bypasses the read buffer, whose bytes could be older than another client's save."""

    raw: RawFile
    flush: Callable[[], None]

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        # By process id, because another thread may hold the parent's lock at the time of a fork.
        self._position_locks: dict[int, threading.RLock] = {}

    def _call_raw(self, method: Callable[[Any], Value], argument: Any) -> Value:
        with self._position_locks.setdefault(os.getpid(), threading.RLock()):
            self.flush()
            return method(argument)

    def read(self, size: int | None = -1, /) -> bytes:
        return self._call_raw(self.raw.read, size)

    def readinto(self, buffer: WriteableBuffer, /) -> int:
        return self._call_raw(self.raw.readinto, buffer)

    def readline(self, size: int | None = -1, /) -> bytes:
        return self._call_raw(self.raw.readline, size)

    def read1(self, size: int = -1, /) -> bytes:
        return self.read(io.DEFAULT_BUFFER_SIZE if size < 0 else size)

    readinto1 = readinto

    def peek(self, size: int = 0, /) -> bytes:
        self.flush()
        return self.raw.read_range(self.raw.tell(), self.raw.tell() + _PEEK_BYTES)


class _Reader(_PickleMixin, _BufferedMixin):
    _buffer_type = io.BufferedReader


class _Writer(_PickleMixin, _BufferedMixin):
    _buffer_type = io.BufferedWriter


class _ReaderWriter(_PickleMixin, _BufferedMixin):
    _buffer_type = io.BufferedRandom


class _DirectReader(_DirectReadMixin, _Reader):  # type: ignore[misc]
    pass


class _DirectReaderWriter(_DirectReadMixin, _ReaderWriter):  # type: ignore[misc]
    pass


class _LayerBuffer(io.BufferedWriter):
    def __del__(self) -> None:
        """In a reference cycle, this runs before the layer above has written its end."""


class CompressedWriter(io.BufferedIOBase):
    """Forwards to a compression layer, whose own `close` would leave `raw` and its errors to a finalizer."""

    _layer: Any = None

    def __init__(self, raw: RawFile, block_size: int | None, add_layer: Callable[[Any], Any]) -> None:
        self._file: Any = raw if block_size == 0 else _LayerBuffer(raw, block_size or WRITE_BUFFER_BYTES)
        raw.is_wrapped = True
        self._layer = add_layer(self._file)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._layer, name)

    @property
    def closed(self) -> bool:
        return bool(self._file.closed)

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return bool(self._layer.seekable())

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> Any:
        return self._layer.seek(offset, whence)

    def tell(self) -> Any:
        return self._layer.tell()

    def write(self, data: ReadableBuffer, /) -> Any:
        return self._layer.write(data)

    def flush(self, *arguments: Any) -> None:
        self._layer.flush(*arguments)

    def close(self) -> None:
        try:
            if self._layer is not None:
                self._layer.close()
        finally:
            self._file.close()

    def _dealloc_warn(self, source: object) -> None:
        self._file._dealloc_warn(source)

    def __del__(self) -> None:
        self._dealloc_warn(self)
        try:
            self.close()
        except OSError:  # The file is flagged instead.
            pass


class _MappedCache(MMapCache):  # type: ignore[misc]
    """MMapCache records a block before it has the bytes, also one beyond the size."""

    def _fetch(self, start: int, end: int) -> bytes:
        end = min(end, self.size)
        if start >= end:
            return b""
        for index in range(start // self.blocksize, (end - 1) // self.blocksize + 1):
            if index not in self.blocks:
                block_start, block_end = index * self.blocksize, min((index + 1) * self.blocksize, self.size)
                self.cache[block_start:block_end] = self.fetcher(block_start, block_end)
                self.blocks.add(index)
        return bytes(self.cache[start:end])


def protect_block_caches_of_references() -> None:
    """A blockcache above references assigns its cache to fsspec's ReferenceFile, not to a CachingReader."""
    original_open = CachingFileSystem._open

    @functools.wraps(original_open)
    def open_file(*arguments: Any, **options: Any) -> Any:
        file = original_open(*arguments, **options)
        if getattr(getattr(file, "src_fs", None), "protocol", None) == "ridge":
            file.cache.__class__ = _MappedCache
        return file

    CachingFileSystem._open = open_file


class CachingReader(AbstractBufferedFile):  # type: ignore[misc]
    """Reads through one of fsspec's block caches, for a caller that names a `cache_type`."""

    def __init__(self, raw: RawFile, block_size: int | None, cache_type: str, cache_options: Any) -> None:
        self._raw = raw
        super().__init__(raw.fs, raw.path, block_size=block_size or "default", cache_type=cache_type,
                         cache_options=cache_options, size=raw.size)

    @property
    def cache(self) -> Any:
        return self._cache

    @cache.setter
    def cache(self, cache: Any) -> None:
        """fsspec's blockcache assigns its cache after the open."""
        if isinstance(cache, MMapCache):
            # A method bound to the instance would be a cycle, which keeps the descriptor after the close.
            cache.__class__ = _MappedCache
        self._cache = cache

    def _fetch_range(self, start: int, end: int) -> bytes:
        with convert_read_errors():
            return self._raw.read_range(start, end)

    def close(self) -> None:
        super().close()
        self._raw.close()


def add_buffer(raw: RawFile, block_size: int | None) -> io.IOBase:
    """A `block_size` of zero returns `raw`, and None buffers only writes."""
    if block_size == 0:
        return raw
    if not raw.readable():
        return _Writer(raw, block_size or WRITE_BUFFER_BYTES)
    if block_size is None:
        return _DirectReaderWriter(raw, WRITE_BUFFER_BYTES) if raw.writable() else _DirectReader(raw, 1)
    return (_ReaderWriter if raw.writable() else _Reader)(raw, block_size)


def _get_reopen_call(raw: RawFile, block_size: int | None, position: int) -> tuple[Any, ...]:
    if raw.writable():
        raise TypeError(f"cannot pickle {raw.path!r}, which is open for writing")
    return _reopen_file, (raw.fs, raw.path, block_size, position, raw._inode)


def _reopen_file(fs: RidgeFileSystem, path: str, block_size: int | None, position: int,
                 inode: int | None = None) -> io.IOBase:
    """A pickle of release 0.5.0 has no `inode`."""
    raw = RawFile(fs, path, "rb")
    _check_inode(path, raw._inode, inode or raw._inode)
    file = add_buffer(raw, block_size)
    file.seek(position)
    return file
