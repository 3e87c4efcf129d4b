"""Decides whether a path is a name or a pattern, which fsspec's methods take in the same parameter."""

from __future__ import annotations

import glob
import os
import re
from collections.abc import Iterable
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from ridgefs.file_system import Path, RidgeFileSystem

_WILDCARD = re.compile(r"[*?]")


def _find_pattern(fs: RidgeFileSystem, path: str, requires_wildcard: bool) -> str | None:
    """Returns None if `path` is a name. Existing directories at its start are escaped."""
    directory, _, name = path.rpartition("/")
    may_be_pattern = _WILDCARD.search(path) or ("[" in name and not requires_wildcard)
    if not may_be_pattern or fs.lexists(path):
        return None
    while glob.has_magic(directory) and not fs.lexists(directory):
        directory = directory.rpartition("/")[0]
    return glob.escape(directory) + path[len(directory):]


def expand_paths(fs: RidgeFileSystem, paths: Path | Iterable[Path], recursive: bool = False,
                 max_depth: int | None = None, requires_wildcard: bool = False) -> list[str]:
    """AbstractFileSystem.expand_path. With `requires_wildcard`, only "*" and "?" make a path a pattern."""
    if max_depth is not None and max_depth < 1:
        raise ValueError(f"maxdepth is {max_depth}, but must be at least 1")
    expanded: set[str] = set()
    for path in fs._strip_protocol([paths] if isinstance(paths, (str, os.PathLike)) else [*paths]):
        pattern = _find_pattern(fs, path, requires_wildcard)
        roots, depth = [path], max_depth
        if pattern is not None:
            # Only "**" has a depth to limit. The matches count as the first level.
            roots = fs.glob(pattern, **({"maxdepth": max_depth} if max_depth and "**" in pattern else {}))
            depth = max_depth and max_depth - 1
        elif recursive and not fs.exists(path):
            continue
        expanded.update(roots)
        if recursive and depth != 0:
            for root in roots:
                expanded.update(fs.find(root, depth, withdirs=True))
    if not expanded:
        raise FileNotFoundError(paths)
    return sorted(expanded)
