"""Keeps callers from mistaking unreadable data for absent data."""

from __future__ import annotations

import contextlib
import functools
import os
import stat
import traceback
from collections.abc import Iterator
from typing import Any

from fsspec.archive import AbstractArchiveFileSystem
from fsspec.implementations.cached import CachingFileSystem
from fsspec.implementations.reference import ReferenceFileSystem

from ridgefs.connection import ConnectError

MISSING_ERRORS = (FileNotFoundError, NotADirectoryError, IsADirectoryError)
_READING_MODULES = frozenset({"ridgefs.file", "ridgefs.file_system"})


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


def mark_store_errors(values: list[Any]) -> list[Any]:
    """For errors that are returned instead of raised, and so have no traceback that shows their origin."""
    for value in values:
        if isinstance(value, OSError):
            vars(value)["is_from_ridgefs"] = True
    return values


def _raise_if_store_failure(error: BaseException) -> None:
    """An OSError is a failure of the store if this package has raised or returned it."""
    if isinstance(error, (ReadError, ConnectError)):
        raise error
    modules = (frame.f_globals.get("__name__", "") for frame, _ in traceback.walk_tb(error.__traceback__))
    is_from_ridgefs = hasattr(error, "is_from_ridgefs") or not _READING_MODULES.isdisjoint(modules)
    if isinstance(error, OSError) and not isinstance(error, MISSING_ERRORS) and is_from_ridgefs:
        raise ReadError(error.strerror) from error
    if error.__cause__ is not None:  # As in fsspec's ReferenceNotReachable.
        _raise_if_store_failure(error.__cause__)


def _check_errors(method: Any) -> Any:
    """Raises ReadError for a failure of the store that `method` raises or returns, also in a dict."""
    @functools.wraps(method)
    def call_method(*arguments: Any, **options: Any) -> Any:
        try:
            result = method(*arguments, **options)
        except Exception as error:
            _raise_if_store_failure(error)
            raise
        for value in result.values() if isinstance(result, dict) else [result]:
            if isinstance(value, Exception):
                _raise_if_store_failure(value)
        return result

    return call_method


def _wrap_cat(wrapper_class: Any) -> None:
    original_cat = _check_errors(wrapper_class.cat)

    def cat(self: Any, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
        error_mode = "raise" if on_error == "raise" else "return"
        values = original_cat(self, path, recursive, error_mode, **options)
        if not isinstance(values, dict):
            return values
        return {name: value for name, value in values.items()
                if on_error == "return" or not isinstance(value, Exception)}

    wrapper_class.cat = cat


def _get_file_state(path: Any) -> tuple[int, int] | None:
    """Returns the size and mtime, or None unless `path` names a regular file."""
    try:
        status = os.lstat(path)
    except (OSError, TypeError):  # TypeError is for a file object.
        return None
    return (status.st_size, status.st_mtime_ns) if stat.S_ISREG(status.st_mode) else None


def _wrap_get_file(wrapper_class: Any) -> None:
    original_get_file = _check_errors(wrapper_class.get_file)

    def get_file(self: Any, rpath: Any, lpath: Any = None, *arguments: Any, **options: Any) -> Any:
        initial_state = _get_file_state(lpath)
        try:
            return original_get_file(self, rpath, lpath, *arguments, **options)
        except (ReadError, ConnectError):
            # A whole-file cache would take the partial copy for the contents.
            if _get_file_state(lpath) not in (None, initial_state):
                os.unlink(lpath)
            raise

    wrapper_class.get_file = get_file


def propagate_errors_through_wrappers() -> None:
    """fsspec's blockcache, archives and references apply `on_error` to all exceptions, and have no hook.

    The results for other file systems below those wrappers do not change.
    """
    _wrap_cat(CachingFileSystem)
    _wrap_cat(AbstractArchiveFileSystem)
    _wrap_get_file(AbstractArchiveFileSystem)
    ReferenceFileSystem.cat = _check_errors(ReferenceFileSystem.cat)
    ReferenceFileSystem.cat_file = _check_errors(ReferenceFileSystem.cat_file)
