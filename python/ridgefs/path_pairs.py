"""Pairs the sources and destinations of put, get and copy, by the rules of the installed fsspec."""

from __future__ import annotations

import os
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


class PairVisitor:
    """Acts as `fs` in AbstractFileSystem.copy and get, and calls `visit_pair` for each pair of paths."""

    def __init__(self, store: Any, source_fs: Any, source: Any, destination: Any,
                 visit_pair: Callable[..., None]) -> None:
        self._store = store
        self._source_fs = source_fs
        self._source = convert_paths(source)
        self._destination = convert_paths(destination)
        self.cp_file = self.get_file = visit_pair

    def __getattr__(self, name: str) -> Any:
        return getattr(self._store, name)

    def isdir(self, path: str) -> bool:
        return bool((self._store if path.startswith(_STORE_PREFIX) else self._source_fs).isdir(path))

    def expand_path(self, path: Any, **options: Any) -> Any:
        # fsspec 2022.11 would sort the sources but not the destinations.
        if isinstance(path, list) and isinstance(self._destination, list):
            return path
        return self._source_fs.expand_path(self._source, **options)

    def run_copy(self, recursive: bool, *arguments: Any, **options: Any) -> None:
        """The destination is in the store."""
        source, destination = self._get_operands(recursive, options.get("maxdepth"))
        if isinstance(destination, str):
            destination = _STORE_PREFIX + destination.removeprefix(_STORE_PREFIX)
        AbstractFileSystem.copy(self, source, destination, recursive, *arguments, **options)

    def run_get(self, recursive: bool, **options: Any) -> None:
        """The destination is local."""
        with convert_read_errors():
            source, destination = self._get_operands(recursive, options.get("maxdepth"))
        AbstractFileSystem.get(self, source, destination, recursive, **options)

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
                for path in self._source_fs.find(root, max_depth, withdirs=True):
                    if path != root:
                        yield path, os.path.join(destination, os.path.relpath(path, root))
