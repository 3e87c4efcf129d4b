"""Keeps callers from mistaking unreadable data for absent data."""

from __future__ import annotations

import contextlib
import traceback
from collections.abc import Iterator
from typing import Any

from fsspec.archive import AbstractArchiveFileSystem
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


def _raise_if_store_failure(error: BaseException) -> None:
    """An OSError is a failure of the store if one of this package's file objects has raised it."""
    if isinstance(error, (ReadError, ConnectError)):
        raise error
    modules = (frame.f_globals.get("__name__") for frame, _ in traceback.walk_tb(error.__traceback__))
    if isinstance(error, OSError) and not isinstance(error, MISSING_ERRORS) and "ridgefs.file" in modules:
        raise ReadError(error.strerror) from error


def _wrap_cat(wrapper_class: Any) -> None:
    original_cat = wrapper_class.cat

    def cat(self: Any, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
        error_mode = "raise" if on_error == "raise" else "return"
        try:
            values = original_cat(self, path, recursive, error_mode, **options)
        except OSError as error:
            _raise_if_store_failure(error)
            raise
        if not isinstance(values, dict):
            return values
        for value in values.values():
            if isinstance(value, Exception):
                _raise_if_store_failure(value)
        return {name: value for name, value in values.items()
                if on_error == "return" or not isinstance(value, Exception)}

    wrapper_class.cat = cat


def propagate_errors_through_wrappers() -> None:
    """The `cat` of fsspec's blockcache and archives applies `on_error` to all exceptions, and has no hook.

    The results for other file systems below those wrappers do not change.
    """
    _wrap_cat(CachingFileSystem)
    _wrap_cat(AbstractArchiveFileSystem)
