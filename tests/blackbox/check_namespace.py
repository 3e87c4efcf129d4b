"""Checks the directory renames and the locks that namespace_worker.py records."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from history import Operation

DIRECTORY_KINDS = ("move_directory", "find_directory", "list_directories")


class _LowerBounds:
    """Built from pairs of a time and a value that a counter had reached by then."""

    def __init__(self, observations: list[tuple[float, int]]) -> None:
        observations = sorted(observations)
        self._times = [time for time, _ in observations]
        self._values = list(itertools.accumulate((value for _, value in observations), max, initial=0))

    def get_value(self, time: float) -> int:
        return self._values[bisect.bisect_left(self._times, time)]


def _is_refused(operation: Operation) -> bool:
    return "result" in operation.fields


def _get_seen_values(operation: Operation) -> list[int]:
    if not operation.succeeded or _is_refused(operation):
        return []
    return operation.fields["values"] if "values" in operation.fields else [operation.fields["value"]]


def _find_repeated_changes(changes: list[Operation]) -> Iterator[str]:
    first_changes: dict[int, Operation] = {}
    for change in changes:
        for value in _get_seen_values(change):
            if first_changes.setdefault(value, change) is not change:
                yield f"{first_changes[value]} and {change}"


def _check_directory(operations: list[Operation], clock_skew_s: float) -> Iterator[str]:
    # A rename that failed or has no reply may take effect at any later time.
    moves = [move for move in operations if move.kind == "move_directory" and not _is_refused(move)]
    for pair in _find_repeated_changes(moves):
        yield f"rename repeated: both of these moved one name: {pair}"
    move_starts = {-1: -math.inf} | {move.fields["value"]: move.start - clock_skew_s for move in moves[::-1]}
    bounds = _LowerBounds(
        [
            (operation.end + clock_skew_s, value + (operation.kind == "move_directory"))
            for operation in operations
            for value in _get_seen_values(operation)
        ]
    )
    for operation in (operation for operation in operations if operation.succeeded):
        min_value = bounds.get_value(operation.start)
        seen_values = _get_seen_values(operation)
        for value in seen_values:
            if value < min_value:
                yield f"rename stale: the directory had reached name {min_value} before {operation}"
            elif operation.end < move_starts.get(value - 1, math.inf):
                yield f"rename fabricated: no rename led to name {value} of {operation}"
        if not seen_values and operation.fields.get("value", min_value) == min_value:
            if operation.end < move_starts.get(min_value, math.inf):
                yield f"rename missing: the directory had name {min_value} throughout {operation}"


def _get_release_time(holder: Operation) -> float:
    """A client whose call failed, or that was killed in it, may keep the lock until its session ends."""
    if holder.succeeded:
        return holder.end
    # It covers a request's retries, a pause of the client and the session timeout.
    max_delay_s = 180
    return (holder.end if holder.error else holder.start + max_delay_s) + max_delay_s


def _check_lock(attempts: list[Operation], clock_skew_s: float) -> Iterator[str]:
    holders = [attempt for attempt in attempts if not _is_refused(attempt)]
    # The audit removes a lock file, and the next one starts at zero.
    increments_by_inode: dict[int, list[Operation]] = defaultdict(list)
    for holder in (holder for holder in holders if holder.succeeded):
        increments_by_inode[holder.fields["inode"]].append(holder)
    for increments in increments_by_inode.values():
        for pair in _find_repeated_changes(increments):
            yield f"lock shared: both of these started from one value: {pair}"
        bounds = _LowerBounds([(saved.end + clock_skew_s, saved.fields["value"] + 1) for saved in increments])
        for increment in increments:
            if increment.fields["value"] < bounds.get_value(increment.start):
                yield f"lock stale: an earlier holder's write is absent from {increment}"
    starts = [holder.start - clock_skew_s for holder in holders]
    ends = (_get_release_time(holder) + clock_skew_s for holder in holders)
    latest_ends = list(itertools.accumulate(ends, max, initial=-math.inf))
    for refusal in filter(_is_refused, attempts):
        if latest_ends[bisect.bisect_right(starts, refusal.end)] < refusal.start:
            yield f"lock leaked: no client held the lock during {refusal}"


def check_namespace(history: list[Operation], clock_skew_s: float) -> Iterator[str]:
    """Yields the violations in `history`, which is ordered by start."""
    counters: dict[tuple[bool, int], list[Operation]] = defaultdict(list)
    for operation in (operation for operation in history if "counter" in operation.fields):
        counters[operation.kind in DIRECTORY_KINDS, operation.fields["counter"]].append(operation)
    for (is_directory, _), operations in counters.items():
        yield from (_check_directory if is_directory else _check_lock)(operations, clock_skew_s)
