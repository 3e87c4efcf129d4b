"""Pairs the sources and destinations of put, get and copy, by the rules of the installed fsspec."""

from __future__ import annotations

import contextlib
import errno
import os
import pathlib
import re
from collections.abc import Callable, Iterator
from typing import Any

from fsspec import AbstractFileSystem

from ridgefs import patterns
from ridgefs.errors import convert_read_errors

_STORE_PREFIX = "ridge:"


def convert_paths(paths: Any) -> str | list[str]:
    """fsspec takes only a str for one path, and only a list for an ordered sequence."""
    if isinstance(paths, (str, os.PathLike)):
        return os.fsdecode(paths)
    return [os.fsdecode(path) for path in paths]


def _check_source(source: str | list[str]) -> str | list[str]:
    """fsspec appends the last component of a source to the destination."""
    for path in [source] if isinstance(source, str) else source:
        if pathlib.PurePosixPath(path).name == "..":
            raise ValueError(f"source {path!r} ends in '..'; pass the directory's own name")
    return source


class PairVisitor:
    """Acts as `fs` in AbstractFileSystem.copy and get, and calls `visit_pair` for each pair of paths."""

    def __init__(self, store: Any, source_fs: Any, source: Any, destination: Any,
                 visit_pair: Callable[..., None]) -> None:
        self._store = store
        self._source_fs = source_fs
        self._source = _check_source(convert_paths(source))
        self._destination = convert_paths(destination)
        self.cp_file = self.get_file = visit_pair

    def __getattr__(self, name: str) -> Any:
        return getattr(self._store, name)

    def isdir(self, path: str) -> bool:
        return bool((self._store if path.startswith(_STORE_PREFIX) else self._source_fs).isdir(path))

    def expand_path(self, path: Any, recursive: bool = False, maxdepth: int | None = None,
                    **options: Any) -> Any:
        # fsspec 2022.11 would sort the sources but not the destinations.
        if isinstance(path, list) and isinstance(self._destination, list):
            return path
        with convert_read_errors() if self._source_fs is self._store else contextlib.nullcontext():
            return patterns.expand_paths(self._source_fs, self._source, recursive, maxdepth, is_copy=True)

    def check_sources_exist(self) -> None:
        """With `recursive`, fsspec would skip a missing element of a list."""
        for path in self._source if isinstance(self._source, list) else []:
            if self._source_fs.exists(path):
                continue
            if not patterns.is_pattern(self._source_fs, path):
                raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)
            if not patterns.has_wildcard(path):
                patterns.expand_paths(self._source_fs, path, is_copy=True)  # Raises if nothing matches.

    def run_copy(self, recursive: bool, *arguments: Any, **options: Any) -> None:
        """The destination is in the store."""
        source, destination = self._get_operands(recursive, options.get("maxdepth"))
        if isinstance(destination, str):
            destination = _STORE_PREFIX + destination.removeprefix(_STORE_PREFIX)
        self._visit_pairs(AbstractFileSystem.copy, source, destination, recursive, *arguments, **options)

    def run_get(self, recursive: bool, **options: Any) -> None:
        """The destination is local."""
        with convert_read_errors():
            if recursive:
                self.check_sources_exist()
            source, destination = self._get_operands(recursive, options.get("maxdepth"))
        self._visit_pairs(AbstractFileSystem.get, source, destination, recursive, **options)

    def _visit_pairs(self, method: Callable[..., None], *arguments: Any, **options: Any) -> None:
        sources_by_destination: dict[str, str] = {}

        def check_pair(source: str, destination: str, **_: Any) -> None:
            # fsspec 2022.11 appends all that follows the common prefix of the sources.
            if destination.split("/").count("..") > str(self._destination).split("/").count(".."):
                raise ValueError(f"source {source!r} has '..', so its destination would be {destination!r}")
            first_source = sources_by_destination.setdefault(destination, source)
            if first_source != source and not all(map(self._source_fs.isdir, (first_source, source))):
                raise ValueError(f"{first_source} and {source} have the same destination, {destination}")

        # A current fsspec keeps only the base names of a list of sources.
        if isinstance(self._source, list) and not isinstance(self._destination, list):
            checker = PairVisitor(self._store, self._source_fs, self._source, self._destination, check_pair)
            method(checker, *arguments, **options)
        method(self, *arguments, **options)

    def _get_operands(self, recursive: bool, max_depth: int | None) -> tuple[Any, Any]:
        if isinstance(self._source, list) and isinstance(self._destination, list):
            pairs = list(self._iterate_listed_pairs(recursive, max_depth))
            return [source for source, _ in pairs], [destination for _, destination in pairs]
        if isinstance(self._source, str) and not patterns.is_pattern(self._source_fs, self._source):
            # With these characters, fsspec applies its rules for patterns. expand_path has the real name.
            return re.sub(r"[*?[]", "_", self._source), self._destination
        return self._source, self._destination

    def _iterate_listed_pairs(self, recursive: bool, max_depth: int | None) -> Iterator[tuple[str, str]]:
        for source, destination in zip(self._source, self._destination, strict=True):
            yield source, destination
            if recursive and self._source_fs.isdir(source):
                root = self._source_fs._strip_protocol(source)
                for path in patterns.find_through_links(self._source_fs, root, max_depth):
                    if path != root:
                        yield path, os.path.join(destination, os.path.relpath(path, root))
