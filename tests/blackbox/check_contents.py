"""Checks what reads returned: no version is fabricated, torn, stale, lost or duplicated (P1, P2, P3).

A whole file, and each block of a shared file, is a register whose writes have unique versions, so
linearizability is decided exactly and without search (Gibbons and Korach, "Testing shared memories").
A write that failed or has no reply may take effect at any later time, or never.
"""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from contents import EMPTY_VERSION
from history import Operation
from workload import LOG, parse_key

WRITE_KINDS = ("put", "remove", "write", "erase", "append")
READ_KINDS = ("get", "read", "read_split", "read_log")
# By then the bytes of a failed call are saved or discarded: a store and a commit take at most 60 s each.
_FAILED_WRITE_BUFFER_S = 120


@dataclass(slots=True)
class _Access:
    version: int
    start: float
    end: float
    operation: Operation


@dataclass
class _Register:
    writes: list[_Access] = field(default_factory=list)
    reads: list[_Access] = field(default_factory=list)


@dataclass(slots=True)
class _Lifetime:
    """A version was written by the end of `first`, and not yet replaced at the start of `last`."""

    first: _Access
    last: _Access


class _LifetimeIndex:
    def __init__(self, lifetimes: list[_Lifetime]) -> None:
        lifetimes = sorted(lifetimes, key=lambda lifetime: lifetime.first.end)
        self._ends = [lifetime.first.end for lifetime in lifetimes]
        # Entry i has the two lifetimes with the latest `last.start` among the first i.
        self._latest: list[list[_Lifetime]] = [[]]
        for lifetime in lifetimes:
            self._latest.append(sorted([*self._latest[-1], lifetime], key=lambda x: -x.last.start)[:2])

    def find_latest(self, time: float, excluded: _Lifetime | None = None) -> _Lifetime | None:
        """Returns the version that was current latest, among those written before `time`."""
        candidates = self._latest[bisect.bisect_left(self._ends, time)]
        return next((lifetime for lifetime in candidates if lifetime is not excluded), None)


def _may_be_unsaved(read: _Access, write: _Access) -> bool:
    """A mount returns its own buffered writes. Only a burst writer reads while one of its writes runs."""
    buffer_end = min(write.end, write.operation.end + _FAILED_WRITE_BUFFER_S)
    is_buffered = write.operation.fields.get("interface") == "mount" and read.start < buffer_end
    return is_buffered and read.operation.client == write.operation.client


def _check_register(register: _Register) -> Iterator[str]:
    writes = {write.version: write for write in register.writes if write.version != EMPTY_VERSION}
    lifetimes = {version: _Lifetime(write, write) for version, write in writes.items()}
    for read in (read for read in register.reads if read.version != EMPTY_VERSION):
        if read.version not in writes or read.end < writes[read.version].start:
            yield f"P3 fabricated: no earlier write has version {read.version}: {read.operation}"
            continue
        if _may_be_unsaved(read, writes[read.version]):
            continue
        lifetime = lifetimes[read.version]
        lifetime.first = read if read.end < lifetime.first.end else lifetime.first
        lifetime.last = read if read.start > lifetime.last.start else lifetime.last
    erasures = [write for write in register.writes if write.version == EMPTY_VERSION]
    index = _LifetimeIndex([*lifetimes.values(), *(_Lifetime(erasure, erasure) for erasure in erasures)])
    for version, lifetime in lifetimes.items():
        newer = index.find_latest(lifetime.last.start, excluded=lifetime)
        if newer and newer.last.start > lifetime.first.end:
            yield (
                f"P2 stale: version {version} was replaced by {newer.first.operation}, "
                f"but is current in {lifetime.last.operation}"
            )
    yield from _check_empty_reads(register, erasures, index)


def _check_empty_reads(register: _Register, erasures: list[_Access], index: _LifetimeIndex) -> Iterator[str]:
    """Erasures share one version, so a read of it needs any erasure that may still be current."""
    erasures = sorted(erasures, key=lambda erasure: erasure.start)
    starts = [erasure.start for erasure in erasures]
    latest_ends = list(itertools.accumulate((erasure.end for erasure in erasures), max, initial=-math.inf))
    for read in (read for read in register.reads if read.version == EMPTY_VERSION):
        newer = index.find_latest(read.start)
        if newer and newer.last.start > latest_ends[bisect.bisect_right(starts, read.end)]:
            yield f"P1 missing: {newer.first.operation} is absent from {read.operation}"


def _get_read_interval(read: Operation) -> tuple[float, float]:
    """A restored file, and a stale mirror that was split off, may have any earlier contents."""
    start, end = read.fields.get("snapshot_interval", (read.start, read.end))
    return -math.inf if read.fields.get("is_restored") else start, end


def _check_registers(operations: list[Operation], clock_skew_s: float) -> Iterator[str]:
    registers: dict[int, _Register] = defaultdict(_Register)
    for operation in operations:
        blocks = range(*operation.fields.get("blocks", (0, 1)))
        if "versions" in operation.fields:
            start, end = _get_read_interval(operation)
            versions = operation.fields["versions"]
            for block, version in zip(
                blocks if "blocks" in operation.fields else [0] * len(versions), versions
            ):
                if version is not None:
                    registers[block].reads.append(_Access(version, start, end + clock_skew_s, operation))
        elif operation.kind in WRITE_KINDS:
            end = operation.end + clock_skew_s if operation.succeeded else math.inf
            write = _Access(operation.fields.get("version", EMPTY_VERSION), operation.start, end, operation)
            for block in blocks:
                registers[block].writes.append(write)
    for block, register in registers.items():
        yield from (f"{violation} (register {block})" for violation in _check_register(register))


def _check_log(operations: list[Operation], clock_skew_s: float) -> Iterator[str]:
    """All reads are prefixes of one sequence, which has each acknowledged append once, in order of time."""
    appends = {append.fields["version"]: append for append in operations if append.kind == "append"}
    reads = [read for read in operations if read.kind == "read_log" and read.succeeded]
    sequence: list[int] = max((read.fields["versions"] for read in reads), key=len, default=[])
    positions = {version: position for position, version in enumerate(sequence)}
    if len(positions) != len(sequence):
        yield f"P1 duplicated: {operations[0].path} has a record twice: {sequence}"
    # Each item is a time, and a length that the log had reached by then.
    lengths = [(read.end, len(read.fields["versions"])) for read in reads]
    for version, append in appends.items():
        if append.succeeded:
            lengths.append((append.end, positions.get(version, len(sequence)) + 1))
    lengths.sort()
    ends = [end + clock_skew_s for end, _ in lengths]
    min_lengths = list(itertools.accumulate((length for _, length in lengths), max, initial=0))
    # The audit removes a lost log.
    removal_start = min(
        (removal.start for removal in operations if removal.kind == "remove"), default=math.inf
    )
    for read in reads:
        versions = read.fields["versions"]
        if any(
            version not in appends or read.end + clock_skew_s < appends[version].start for version in versions
        ):
            yield f"P3 fabricated: a record has no earlier append: {read}"
        elif versions != sequence[: len(versions)]:
            yield f"P2 reordered: the records are not a prefix of {sequence}: {read}"
        elif (
            read.end < removal_start
            and len(versions) < min_lengths[bisect.bisect_left(ends, _get_read_interval(read)[0])]
        ):
            yield f"P1 missing: an acknowledged record is absent from {read}"
    latest_start = -math.inf
    for append in (appends[version] for version in sequence if version in appends):
        if append.succeeded and append.end + clock_skew_s < latest_start:
            yield f"P2 reordered: a later append precedes {append}"
        latest_start = max(latest_start, append.start)


def check_file_contents(path: str, operations: list[Operation], clock_skew_s: float) -> Iterator[str]:
    """Yields the violations in `operations`, which are all those on `path`."""
    for operation in operations:
        if None in operation.fields.get("versions", ()):
            yield f"P3 corrupt: the bytes are torn, or no write produced them: {operation}"
    key = parse_key(path)
    check = _check_log if key and key.family == LOG else _check_registers
    yield from check(operations, clock_skew_s)
