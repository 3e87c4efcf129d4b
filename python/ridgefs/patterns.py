"""Decides whether a path is a name or a pattern, which fsspec's methods take in the same parameter."""

from __future__ import annotations

import glob
import os
import re
from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING, Any

import fsspec

if TYPE_CHECKING:
    from ridgefs.file_system import Path

_WILDCARD = re.compile(r"[*?]")
FSSPEC_VERSION = tuple(int(part) for part in fsspec.__version__.split(".")[:2])
# An older glob takes the "!" of "[!a]" for a member of the set.
_SUPPORTS_NEGATED_SETS = FSSPEC_VERSION >= (2023, 12)


class _Subtree:
    """Acts as `fs` in AbstractFileSystem.glob, with `root` as "/". Not every version can escape a name."""

    def __init__(self, fs: fsspec.AbstractFileSystem, root: str) -> None:
        self._fs = fs
        self._root = root

    def __getattr__(self, name: str) -> Any:
        return getattr(self._fs, name)

    def find(self, path: str, **options: Any) -> dict[str, Any]:
        infos = self._fs.find(self._root + self._fs._strip_protocol(path), **options)
        assert isinstance(infos, dict)
        return {name.removeprefix(self._root): info for name, info in infos.items()}


def _split_pattern(fs: fsspec.AbstractFileSystem, path: str,
                   requires_wildcard: bool) -> tuple[str, str] | None:
    """Returns the existing directories at the start of `path` and the rest, or None if `path` is a name."""
    directory, _, name = path.rpartition("/")
    may_be_pattern = _WILDCARD.search(path) or ("[" in name and not requires_wildcard)
    if not may_be_pattern or fs.lexists(path):
        return None
    while glob.has_magic(directory) and not fs.lexists(directory):
        directory = directory.rpartition("/")[0]
    pattern = path[len(directory):]
    directory = directory.rstrip("/")
    if not (_WILDCARD.search(pattern) or ("[" in name and not requires_wildcard)):
        return None
    return directory, pattern


def is_pattern(fs: fsspec.AbstractFileSystem, path: str) -> bool:
    return _split_pattern(fs, fs._strip_protocol(path), requires_wildcard=False) is not None


def _find_matches(fs: fsspec.AbstractFileSystem, path: str, requires_wildcard: bool,
                  max_depth: int | None) -> list[str] | None:
    """Returns None if `path` is a name."""
    parts = _split_pattern(fs, path, requires_wildcard)
    if parts is None:
        return None
    directory, pattern = parts
    if "[!" in pattern and not _SUPPORTS_NEGATED_SETS:
        raise NotImplementedError(f"the negated set in {path!r} requires fsspec 2023.12 or later")
    # Only "**" has a depth to limit.
    options = {"maxdepth": max_depth} if max_depth and "**" in pattern else {}
    matches = fsspec.AbstractFileSystem.glob(_Subtree(fs, directory), pattern, **options)
    return [directory + match or "/" for match in matches]


def _list_tree(fs: fsspec.AbstractFileSystem, root: str, max_depth: int | None) -> list[str]:
    return list(fs.find(root, max_depth, withdirs=True))


def expand_paths(fs: fsspec.AbstractFileSystem, paths: Path | Iterable[Path], recursive: bool = False,
                 max_depth: int | None = None, requires_wildcard: bool = False,
                 list_tree: Callable[[Any, str, int | None], Iterable[str]] = _list_tree) -> list[str]:
    """AbstractFileSystem.expand_path. With `requires_wildcard`, only "*" and "?" make a path a pattern."""
    if max_depth is not None and max_depth < 1:
        raise ValueError(f"maxdepth is {max_depth}, but must be at least 1")
    expanded: set[str] = set()
    for path in map(fs._strip_protocol, [paths] if isinstance(paths, (str, os.PathLike)) else paths):
        matches = _find_matches(fs, path, requires_wildcard, max_depth)
        roots, depth = [path], max_depth
        if matches is not None:
            # The matches count as the first level.
            roots, depth = matches, max_depth and max_depth - 1
        elif recursive and not fs.exists(path):
            continue
        expanded.update(roots)
        if recursive and depth != 0:
            for root in roots:
                expanded.update(list_tree(fs, root, depth))
    if not expanded:
        raise FileNotFoundError(paths)
    return sorted(expanded)
