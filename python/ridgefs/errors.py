"""Keeps callers from mistaking unreadable data for absent data."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from typing import Any

from fsspec.implementations.cached import CachingFileSystem

from ridgefs.connection import ConnectError

MISSING_ERRORS = (FileNotFoundError, NotADirectoryError, IsADirectoryError)


class ReadError(Exception):
    """A file or directory that may exist could not be read. `__cause__` is the OSError.

    It is not an OSError, because Zarr treats every OSError as an absent chunk and substitutes fill values.
    """


@contextlib.contextmanager
def convert_read_errors() -> Iterator[None]:
    """Raises ReadError for every OSError except those of an absent file."""
    try:
        yield
    except MISSING_ERRORS:
        raise
    except OSError as error:
        raise ReadError(error.strerror) from error


def propagate_errors_through_block_cache() -> None:
    """The `cat` of fsspec's blockcache applies `on_error` to all exceptions, and has no hook."""
    original_cat = CachingFileSystem.cat

    def cat(self: Any, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
        if on_error == "raise" or self.fs.protocol != "ridge":
            return original_cat(self, path, recursive, on_error, **options)
        values = original_cat(self, path, recursive, "return", **options)
        if not isinstance(values, dict):
            return values
        for value in values.values():
            if isinstance(value, (ReadError, ConnectError)):
                raise value
        return {name: value for name, value in values.items()
                if on_error == "return" or not isinstance(value, Exception)}

    CachingFileSystem.cat = cat
