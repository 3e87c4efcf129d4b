"""Reads ranges whose bounds are those of a slice, each from one version of its file."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

from ridgefs import _binding
from ridgefs.connection import Request, Settings, encode_path, execute_requests
from ridgefs.file import make_change_error

_MAX_FILE_BYTES = 1 << 60
_MAX_ATTEMPT_COUNT = 100


def _read_once(settings: Settings, items: list[tuple[str, slice]]) -> list[Any]:
    """The value is None if a negative bound was applied to the size of another version."""
    sizes = [_MAX_FILE_BYTES] * len(items)
    indices = [index for index, (_, bounds) in enumerate(items)
               if min(bounds.start or 0, bounds.stop or 0) < 0]
    if indices:
        requests = (Request(_binding.STAT, encode_path(items[index][0])) for index in indices)
        for index, attributes in zip(indices, execute_requests(settings, requests)):
            sizes[index] = 0 if isinstance(attributes, OSError) else attributes.size
    spans = [range(size)[bounds] for (_, bounds), size in zip(items, sizes)]
    # A size of zero would mean the whole file.
    requests = (Request(_binding.GET, encode_path(path), 0, span.start, len(span) or 1)
                for (path, _), span in zip(items, spans))
    values = execute_requests(settings, requests)
    for index, value in enumerate(values):
        if not isinstance(value, OSError):
            data, size = value
            span = range(size)[items[index][1]]
            offset = span.start - spans[index].start
            is_covered = not span or 0 <= offset <= len(data) - len(span)
            values[index] = data[offset:offset + len(span)] if is_covered else None
    return values


def read_ranges(settings: Settings, paths: Sequence[str], starts: Sequence[int | None],
                ends: Sequence[int | None]) -> list[Any]:
    """Returns the bytes or the OSError of each range."""
    items = [(path, slice(start, end)) for path, start, end in zip(paths, starts, ends, strict=True)]
    values: list[Any] = [None] * len(items)
    for _ in range(_MAX_ATTEMPT_COUNT):
        indices = [index for index, value in enumerate(values) if value is None]
        if not indices:
            return values
        for index, value in zip(indices, _read_once(settings, [items[index] for index in indices])):
            values[index] = value
    return [make_change_error(path) if value is None else value for path, value in zip(paths, values)]
