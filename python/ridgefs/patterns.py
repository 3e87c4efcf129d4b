"""Decides whether a path is a name or a pattern, which fsspec's methods take in the same parameter."""

from __future__ import annotations

import errno
import glob
import os
import re
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any

import fsspec

if TYPE_CHECKING:
    from ridgefs.file_system import Path

_WILDCARD = re.compile(r"[*?]")
FSSPEC_VERSION = tuple(int(part) for part in fsspec.__version__.split(".")[:2])
# An older glob takes the "!" of "[!a]" for a member of the set.
_SUPPORTS_NEGATED_SETS = FSSPEC_VERSION >= (2023, 12)


def find_through_links(fs: fsspec.AbstractFileSystem, root: str, max_depth: int | None,
                       entered_inodes: tuple[Any, ...] = ()) -> dict[str, Any]:
    """Returns the result of `find` with directories and details, but follows symbolic links."""
    infos: dict[str, Any] = {}
    for path, info in fs.find(root, max_depth, withdirs=True, detail=True).items():
        infos[path] = info
        if path == root or not info["islink"] or info["type"] != "directory":
            continue
        depth = max_depth and max_depth - os.path.relpath(path, root).count("/") - 1
        if depth != 0:
            if info["ino"] in entered_inodes:
                raise OSError(errno.ELOOP, f"the symbolic link {path} leads to a directory that contains it")
            infos.update(find_through_links(fs, path, depth, (*entered_inodes, info["ino"])))
    return infos


class _Subtree:
    """Acts as `fs` in AbstractFileSystem.glob, with `root` as "/". Not every version can escape a name."""

    def __init__(self, fs: fsspec.AbstractFileSystem, root: str, follows_links: bool) -> None:
        self._fs = fs
        self._root = root
        self._follows_links = follows_links

    def __getattr__(self, name: str) -> Any:
        return getattr(self._fs, name)

    def find(self, path: str, **options: Any) -> dict[str, Any]:
        path = self._fs._strip_protocol(self._root + self._fs._strip_protocol(path))
        infos = (find_through_links(self._fs, path, options["maxdepth"]) if self._follows_links
                 else self._fs.find(path, **options))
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


def has_wildcard(path: str) -> bool:
    return _WILDCARD.search(path) is not None


def is_pattern(fs: fsspec.AbstractFileSystem, path: str) -> bool:
    return _split_pattern(fs, fs._strip_protocol(path), requires_wildcard=False) is not None


def _match_pattern(fs: fsspec.AbstractFileSystem, directory: str, pattern: str, max_depth: int | None = None,
                   follows_links: bool = False) -> dict[str, Any]:
    """Returns the details of the matches below the literal `directory`. `pattern` starts with a slash."""
    subtree = _Subtree(fs, directory, follows_links)
    if glob.has_magic(pattern):
        # Only "**" has a depth to limit.
        options = {"maxdepth": max_depth} if max_depth and "**" in pattern else {}
        infos = fsspec.AbstractFileSystem.glob(subtree, pattern, detail=True, **options)
    else:
        entries = subtree.find("/", maxdepth=1, withdirs=True, detail=True)
        infos = {pattern: entries[pattern]} if pattern in entries else {}
    return {directory + name or "/": info for name, info in infos.items()}


def _match_components(fs: fsspec.AbstractFileSystem, directory: str, pattern: str, max_depth: int | None,
                      recursive: bool) -> list[str]:
    """Enters only the directories that match a component of `pattern`, including linked ones."""
    pattern = pattern.lstrip("/")
    component, _, remainder = pattern.partition("/")
    if not remainder or "**" in component:
        return list(_match_pattern(fs, directory, "/" + pattern, max_depth, follows_links=recursive))
    return [match for path, info in _match_pattern(fs, directory, "/" + component).items()
            if info["type"] == "directory"
            for match in _match_components(fs, path, remainder, max_depth, recursive)]


def _find_matches(fs: fsspec.AbstractFileSystem, path: str, requires_wildcard: bool,
                  max_depth: int | None, is_copy: bool, recursive: bool) -> list[str] | None:
    """Returns None if `path` is a name."""
    parts = _split_pattern(fs, path, requires_wildcard)
    if parts is None:
        return None
    directory, pattern = parts
    if "[!" in pattern and not _SUPPORTS_NEGATED_SETS:
        raise NotImplementedError(f"the negated set in {path!r} requires fsspec 2023.12 or later")
    if is_copy:
        return _match_components(fs, directory, pattern, max_depth, recursive)
    return list(_match_pattern(fs, directory, pattern, max_depth))


def expand_paths(fs: fsspec.AbstractFileSystem, paths: Path | Iterable[Path], recursive: bool = False,
                 max_depth: int | None = None, requires_wildcard: bool = False,
                 is_copy: bool = False) -> list[str]:
    """AbstractFileSystem.expand_path. With `requires_wildcard`, only "*" and "?" make a path a pattern.

    With `is_copy`, `paths` are the sources of put, get or copy, which follow symbolic links.
    """
    if max_depth is not None and max_depth < 1:
        raise ValueError(f"maxdepth is {max_depth}, but must be at least 1")
    expanded: set[str] = set()
    elements = [paths] if isinstance(paths, (str, os.PathLike)) else list(paths)
    for path in map(fs._strip_protocol, elements):
        matches = _find_matches(fs, path, requires_wildcard, max_depth, is_copy, recursive)
        if not matches and len(elements) > 1 and not has_wildcard(path):
            matches = None  # It may be a missing name with brackets, which the other elements would hide.
        roots, depth = [path], max_depth
        if matches is not None:
            # The matches count as the first level.
            roots, depth = matches, max_depth and max_depth - 1
        elif recursive and not fs.exists(path):
            continue
        expanded.update(roots)
        if recursive and depth != 0:
            for root in roots:
                expanded.update(find_through_links(fs, root, depth) if is_copy
                                else fs.find(root, depth, withdirs=True))
    if not expanded:
        raise FileNotFoundError(paths)
    return sorted(expanded)
