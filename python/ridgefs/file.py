"""File objects."""

from __future__ import annotations

import errno
import io
import os
from typing import TYPE_CHECKING, Any

from fsspec.spec import AbstractBufferedFile

from ridgefs.connection import encode_path, get_client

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
# A read of this size takes little longer than the round trip of a smaller one.
READ_BUFFER_BYTES = 64 * 1024
WRITE_BUFFER_BYTES = 1024 * 1024


class RawFile(io.RawIOBase):
    """An unbuffered file. Every read sees all that any client saved before it; `close` and `sync` save.

    Without `autocommit` the file has no name until `commit`, as fsspec's transactions require.
    """

    def __init__(self, fs: RidgeFileSystem, path: str, mode: str, autocommit: bool = True) -> None:
        self._is_open = False
        self.fs = fs
        self.path = self.name = path
        self.mode = mode.replace("b+", "+b")
        if self.mode not in _OPEN_FLAGS:
            raise ValueError(f"mode is {mode!r}, but must be one of {', '.join(_OPEN_FLAGS)}")
        self._flags = _OPEN_FLAGS[self.mode]
        self._is_unnamed = not autocommit and self.mode != "rb"
        if self._is_unnamed and not self.mode.startswith("w"):
            raise ValueError(f"mode {mode!r} is not supported in a transaction")
        client = get_client(fs.settings)
        if self._is_unnamed:
            self._file = client.open_unnamed(encode_path(path))
        else:
            self._file = client.open(encode_path(path), self._flags)
        self._is_open = True
        self._position = self.size if self._flags & os.O_APPEND else 0

    @property
    def size(self) -> int:
        return self._file.get_size()

    def readable(self) -> bool:
        return self._flags & os.O_ACCMODE != os.O_WRONLY

    def writable(self) -> bool:
        return self._flags & os.O_ACCMODE != os.O_RDONLY

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        if whence == os.SEEK_CUR:
            offset += self._position
        elif whence == os.SEEK_END:
            offset += self.size
        elif whence != os.SEEK_SET:
            raise ValueError(f"whence is {whence}, but must be 0, 1 or 2")
        if offset < 0:
            raise OSError(errno.EINVAL, f"cannot seek to the negative offset {offset}", self.path)
        self._position = offset
        return offset

    def readinto(self, buffer: WriteableBuffer, /) -> int:
        size = self._file.read_into(buffer, self._position)
        self._position += size
        return size

    def read_range(self, start: int, end: int) -> bytes:
        return self._file.read(max(end - start, 0), start)

    def readall(self) -> bytes:
        data = self.read_range(self._position, self.size)
        self._position += len(data)
        return data

    def write(self, data: ReadableBuffer, /) -> int:
        size = self._file.write(data, self._position)
        self._position += size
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
        super().close()
        if self._is_open and self._is_unnamed:
            self._file.sync()
        else:
            self.discard()

    def commit(self) -> None:
        """Names an unnamed file."""
        if self._is_open and self._is_unnamed:
            self._file.publish()
        self.discard()

    def discard(self) -> None:
        """Releases the handle, which deletes an unnamed file."""
        if self._is_open:
            self._is_open = False
            self._file.close()

    def __repr__(self) -> str:
        return f"<ridgefs.RawFile {self.path!r}, mode {self.mode!r}>"

    def __reduce__(self) -> tuple[Any, ...]:
        return _get_reopen_call(self, 0, self._position)


class _BufferedMixin(io.BufferedIOBase):
    """The members that users of fsspec expect of a file, beyond those of the io module."""

    raw: RawFile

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
        self.close()
        self.raw.discard()

    def __reduce__(self) -> tuple[Any, ...]:
        return _get_reopen_call(self.raw, None, self.tell())


class _Reader(io.BufferedReader, _BufferedMixin):  # type: ignore[misc]
    pass


class _Writer(io.BufferedWriter, _BufferedMixin):  # type: ignore[misc]
    pass


class _ReaderWriter(io.BufferedRandom, _BufferedMixin):  # type: ignore[misc]
    pass


class CachingReader(AbstractBufferedFile):  # type: ignore[misc]
    """Reads through one of fsspec's block caches, for a caller that names a `cache_type`."""

    def __init__(self, raw: RawFile, block_size: int | None, cache_type: str, cache_options: Any) -> None:
        self._raw = raw
        super().__init__(raw.fs, raw.path, block_size=block_size or "default", cache_type=cache_type,
                         cache_options=cache_options, size=raw.size)

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self._raw.read_range(start, end)

    def close(self) -> None:
        super().close()
        self._raw.close()


def add_buffer(raw: RawFile, block_size: int | None) -> io.IOBase:
    """A `block_size` of zero returns `raw`, and None selects the default."""
    if block_size == 0:
        return raw
    if not raw.readable():
        return _Writer(raw, block_size or WRITE_BUFFER_BYTES)
    return (_ReaderWriter if raw.writable() else _Reader)(raw, block_size or READ_BUFFER_BYTES)


def _get_reopen_call(raw: RawFile, block_size: int | None, position: int) -> tuple[Any, ...]:
    if raw.writable():
        raise TypeError(f"cannot pickle {raw.path!r}, which is open for writing")
    return _reopen_file, (raw.fs, raw.path, block_size, position)


def _reopen_file(fs: RidgeFileSystem, path: str, block_size: int | None, position: int) -> io.IOBase:
    file = add_buffer(RawFile(fs, path, "rb"), block_size)
    file.seek(position)
    return file
