"""The checker accepts legal histories, and reports each kind of violation in an altered one."""

import itertools
import math
import random
from pathlib import Path
from typing import Any

import pytest
from check_contents import check_file_contents
from checker import check_history
from contents import BLOCK_BYTES, decode_blocks, decode_file_range, decode_new_file, make_block, make_file
from history import JsonObject, Operation, Recorder, load_history
from restore_audit import FileState, find_restore_violations

WHOLE = "/blackbox/mirrored/whole/2"
IMMEDIATE = "/blackbox/immediate-mirrored/whole/0"
SHARED = "/blackbox/operated/shared/0"
LOG = "/blackbox/parity/log/7"
BURST = "/blackbox/wide-parity/burst/0/7"
EIO = "[Errno 5] unavailable"


def make(kind: str, start: float, end: float, path: str = WHOLE, error: str = "", **fields: Any) -> Operation:
    return Operation("host-library-0", kind, start, end, path, error, fields)


def make_fault(start: float, *servers: str, **fields: Any) -> Operation:
    return make("fault", start, start + 1, "", "", **{"fault": "kill", "storage": list(servers), **fields})


def make_layout(version: int, *states: str, **fields: Any) -> JsonObject:
    """Has a data mirror for each state, with ids from 1. An empty state omits the mirror."""
    mirrors = [
        {
            "id": mirror_id,
            "kind": "data",
            "state": state,
            "current": state == "in-sync",
            "degraded": False,
            "generation": 5 if state == "in-sync" else 4,
            "servers": [f"s{mirror_id}"],
        }
        for mirror_id, state in enumerate(states, 1)
        if state
    ]
    return {"layout_version": version, "data_generation": 5, "mirrors": mirrors, "size": 1, **fields}


def make_change(kind: str, start: float, mirror_id: int, layout: JsonObject) -> Operation:
    return make(kind, start, start + 1, SHARED, mirror_id=mirror_id, result="ok", previous_layout=layout)


def add_parity(layout: JsonObject, source_id: int) -> JsonObject:
    parity = {
        **make_layout(1, "in-sync")["mirrors"][0],
        "id": 9,
        "kind": "parity",
        "source_mirror_id": source_id,
    }
    return {**layout, "mirrors": [*layout["mirrors"], parity]}


def classify_violations(operations: list[Operation]) -> set[str]:
    history = sorted(operations, key=lambda operation: operation.start)
    classes = {violation.split(":")[0] for violation in check_history(history)}
    return classes - {"incomplete history"}


PUT_1, PUT_2 = make("put", 0, 1, version=1), make("put", 2, 3, version=2)
SLOW_PUT_2 = make("put", 2, 9, version=2)
KILLED_PUT_2 = [
    make("put", 2, math.inf, version=2),
    make_fault(3, fault="kill client", clients=["host-library-0"]),
]
WRITE = make("write", 0, 1, SHARED, version=1, blocks=[0, 2])
ERASE = make("erase", 2, 3, SHARED, blocks=[1, 2])
APPENDS = [make("append", 0, 1, LOG, version=1), make("append", 2, 3, LOG, version=2)]
WAIT = make("resync_wait", 4, 5, "", is_complete=True)
WIPE = make_fault(10, "s1", is_destructive=True)
FAILED_GET = make("get", 20, 21, error=EIO)
AUDIT = make("audit", 19, 30, "")
LOST_LIST = make("lost_list", 19, 20, "", files=[{"path": WHOLE}])
FLAG_LIST = make("lost_list", 19, 20, "", flagged_paths=[WHOLE])
IN_SYNC = make_layout(1, "in-sync", "in-sync")
KILLED_INCREMENT = [make("increment", 2, math.inf, "", counter=0), KILLED_PUT_2[1]]
FINAL_LAYOUT = make("final_layout", 6, 7, **IN_SYNC, fault_tolerance=1)
REFUSAL = make("delete", 2, 3, SHARED, mirror_id=1, result="refused")


def make_get(start: float, *versions: int | None) -> Operation:
    return make("get", start, start + 1, versions=list(versions))


def make_read(*versions: int, kind: str = "read", **fields: Any) -> Operation:
    return make(kind, 4, 5, SHARED, blocks=[0, 2], versions=list(versions), **fields)


def make_log_read(*versions: int) -> Operation:
    return make("read_log", 4, 5, LOG, versions=list(versions))


def make_layout_reads(layout: JsonObject) -> list[Operation]:
    return [make("layout", start, start + 1, SHARED, **layout) for start in (0, 4)]


def make_count(kind: str, start: float, value: int, **fields: Any) -> Operation:
    return make(kind, start, start + 1, "", counter=0, inode=1, value=value, **fields)


MOVE = make_count("move_directory", 2, 0)
INCREMENT = make_count("increment", 2, 5)
LOST_BURST_FILE = [make("put", 0, 1, BURST, version=1), WIPE, make("get", 20, 21, BURST, EIO)]

# The expected violation, a legal history, and a minimally different one that has the violation.
CASES = {
    "directory is moved twice from one name": (
        "rename repeated",
        [MOVE, make_count("move_directory", 2.5, 0, result="absent")],
        [MOVE, make_count("move_directory", 2.5, 0)],
    ),
    "old name of a directory": (
        "rename stale",
        [MOVE, make_count("find_directory", 2.5, 0)],
        [MOVE, make_count("find_directory", 4, 0)],
    ),
    "name without a rename": (
        "rename fabricated",
        [MOVE, make_count("find_directory", 1.5, 1)],
        [MOVE, make_count("find_directory", 1.5, 2)],
    ),
    "new name of a directory is absent": (
        "rename missing",
        [MOVE, make_count("find_directory", 2.5, 1, result="absent")],
        [MOVE, make_count("find_directory", 4, 1, result="absent")],
    ),
    "directory is in no listing": (
        "rename missing",
        [MOVE, make("list_directories", 2.5, 5, "", counter=0, values=[])],
        [MOVE, make("list_directories", 4, 5, "", counter=0, values=[])],
    ),
    "moved directory gives ESTALE": (
        "P1 unexpected error",
        [MOVE, make_count("move_directory", 4, 1)],
        [MOVE, make_count("move_directory", 4, 1, error="[Errno 116] Stale file handle")],
    ),
    "two lock holders": (
        "lock shared",
        [INCREMENT, make_count("increment", 2.5, 6)],
        [INCREMENT, make_count("increment", 2.5, 5)],
    ),
    "write under a lock is lost": (
        "lock stale",
        [INCREMENT, make_count("increment", 2.5, 4)],
        [INCREMENT, make_count("increment", 4, 4)],
    ),
    "lock outlives its release": (
        "lock leaked",
        [INCREMENT, make_count("increment", 2.5, 0, result="busy")],
        [INCREMENT, make_count("increment", 4, 0, result="busy")],
    ),
    "lock outlives a failed holder's session": (
        "lock leaked",
        [*KILLED_INCREMENT, make_count("increment", 40, 0, result="busy")],
        [*KILLED_INCREMENT, make_count("increment", 1000, 0, result="busy")],
    ),
    "overwritten version": ("P2 stale", [PUT_1, PUT_2, make_get(2.5, 1)], [PUT_1, PUT_2, make_get(4, 1)]),
    "new version, then old": (
        "P2 stale",
        [PUT_1, SLOW_PUT_2, make_get(3, 1), make_get(5, 2)],
        [PUT_1, SLOW_PUT_2, make_get(3, 2), make_get(5, 1)],
    ),
    "write of a killed client is undone": (
        "P2 stale",
        [PUT_1, *KILLED_PUT_2, make_get(5, 1), make_get(7, 2)],
        [PUT_1, *KILLED_PUT_2, make_get(5, 2), make_get(7, 1)],
    ),
    "removed file returns": (
        "P2 stale",
        [PUT_1, make("remove", 2, 3), make_get(4, 0)],
        [PUT_1, make("remove", 2, 3), make_get(4, 1)],
    ),
    "file disappears": (
        "P1 missing",
        [PUT_1, make("remove", 2, 3), make_get(6, 0)],
        [PUT_1, make("remove", 2, 3), make("put", 4, 5, version=3), make_get(6, 0)],
    ),
    "read from the future": ("P3 fabricated", [PUT_2, make_get(1.5, 2)], [PUT_2, make_get(0, 2)]),
    "unknown version": ("P3 fabricated", [PUT_1, make_get(2, 1)], [PUT_1, make_get(2, 7)]),
    "torn bytes": ("P3 corrupt", [PUT_1, make_get(2, 1)], [PUT_1, make_get(2, 1, None)]),
    "zeros in a block": ("P1 missing", [WRITE, ERASE, make_read(1, 0)], [WRITE, ERASE, make_read(0, 0)]),
    "hole is refilled": ("P2 stale", [WRITE, ERASE, make_read(1, 0)], [WRITE, ERASE, make_read(1, 1)]),
    "current split has old bytes": (
        "P2 stale",
        [WRITE, ERASE, make_read(1, 1, kind="read_split", snapshot_interval=[0, 4])],
        [WRITE, ERASE, make_read(1, 1, kind="read_split", snapshot_interval=[3.5, 4])],
    ),
    "append is lost": ("P1 missing", [*APPENDS, make_log_read(1, 2)], [*APPENDS, make_log_read(1)]),
    "append is repeated": (
        "P1 duplicated",
        [APPENDS[0], make_log_read(1)],
        [APPENDS[0], make_log_read(1, 1)],
    ),
    "appends are swapped": ("P2 reordered", [*APPENDS, make_log_read(1, 2)], [*APPENDS, make_log_read(2, 1)]),
    "loss after resync wait": ("P1 unreadable", [PUT_1, WIPE, FAILED_GET], [PUT_1, WAIT, WIPE, FAILED_GET]),
    "loss without a destroyed disk": (
        "P1 unreadable",
        [PUT_1, make_fault(19, "s1"), FAILED_GET],
        [PUT_1, make_fault(10, "s1"), FAILED_GET],
    ),
    "loss of a replaced version": (
        "P1 unreadable",
        [PUT_1, WIPE, FAILED_GET],
        [PUT_1, WIPE, make("put", 15, 16, version=2), FAILED_GET],
    ),
    "loss of an immediate write": (
        "P1 unreadable",
        [make("put", 9, 10.5, IMMEDIATE, version=1), WIPE, make("get", 20, 21, IMMEDIATE, EIO)],
        [make("put", 8, 9, IMMEDIATE, version=1), WIPE, make("get", 20, 21, IMMEDIATE, EIO)],
    ),
    "outage within the tolerance": (
        "P1 unreadable",
        [PUT_1, WAIT, make_fault(20, "s1", "s2"), FAILED_GET],
        [PUT_1, WAIT, make_fault(20, "s1"), FAILED_GET],
    ),
    "loss within the stated tolerance": (
        "P1 unreadable",
        [PUT_1, FINAL_LAYOUT, make_fault(10, "s1", "s2", is_destructive=True), FAILED_GET],
        [PUT_1, FINAL_LAYOUT, make_fault(10, "s1", "s3", is_destructive=True), FAILED_GET],
    ),
    "write fails": (
        "P1 unexpected error",
        [make_fault(0, is_outage=True), make("put", 0, 60, error=EIO, version=1)],
        [make_fault(0, "s1"), make("put", 0, 60, error=EIO, version=1)],
    ),
    "call does not wait for a restart": (
        "P1 early error",
        [make_fault(0, is_outage=True), make("get", 0, 3, error=EIO)],
        [make_fault(0, is_outage=True), make("get", 0, 1, error=EIO)],
    ),
    "request hangs": ("P5 hang", KILLED_PUT_2, KILLED_PUT_2[:1]),
    "protected file is listed": ("P1 lost", [PUT_1, WIPE, LOST_LIST], [PUT_1, WAIT, WIPE, LOST_LIST]),
    "saved file is flagged": ("P1 false flag", [*KILLED_PUT_2, FLAG_LIST], [PUT_2, WIPE, FLAG_LIST]),
    "loss is not listed": (
        "P1 hidden loss",
        [PUT_1, WIPE, AUDIT, LOST_LIST, FAILED_GET],
        [PUT_1, WIPE, AUDIT, FAILED_GET],
    ),
    "readable file is listed": (
        "P1 false loss",
        [PUT_1, WIPE, AUDIT, make_get(20, 1)],
        [PUT_1, WIPE, AUDIT, LOST_LIST, make_get(20, 1)],
    ),
    "log disappears": (
        "P1 missing",
        [*APPENDS, AUDIT, make("read_log", 20, 21, LOG, versions=[1, 2])],
        [*APPENDS, AUDIT],
    ),
    "last copy is deleted": (
        "P4 last copy",
        [make_change("delete", 0, 2, make_layout(1, "in-sync", "stale"))],
        [make_change("delete", 0, 1, make_layout(1, "in-sync", "stale"))],
    ),
    "parity counts as a copy": (
        "P4 last copy",
        [make_change("delete", 0, 9, add_parity(make_layout(1, "in-sync", "no-sync"), 1))],
        [make_change("split", 0, 1, add_parity(make_layout(1, "in-sync", "no-sync"), 1))],
    ),
    "parity is split off": (
        "P4 wrong decision",
        [make_change("delete", 0, 9, add_parity(IN_SYNC, 1))],
        [make_change("split", 0, 9, add_parity(IN_SYNC, 1))],
    ),
    "two operators remove both mirrors": (
        "P4 old layout",
        [make_change("delete", 0, 1, IN_SYNC)],
        [make_change("delete", 0, 1, IN_SYNC), make_change("split", 0.5, 2, IN_SYNC)],
    ),
    "decision from a cached layout": (
        "P4 old layout",
        [
            make_change("split", 0, 1, IN_SYNC),
            make("layout", 0.5, 1, SHARED, **make_layout(2, "", "in-sync")),
        ],
        [
            make_change("split", 2, 1, IN_SYNC),
            make("layout", 0.5, 1, SHARED, **make_layout(2, "", "in-sync")),
        ],
    ),
    "safe delete is refused": (
        "P4 wrong refusal",
        [*make_layout_reads(make_layout(1, "in-sync", "stale")), REFUSAL],
        [*make_layout_reads(IN_SYNC), REFUSAL],
    ),
    "no mirror is in sync": (
        "P4 no copy",
        make_layout_reads(IN_SYNC),
        make_layout_reads(make_layout(1, "stale")),
    ),
    "parity of a stale mirror is in sync": (
        "P3 wrong state",
        make_layout_reads(add_parity(make_layout(1, "in-sync", "stale"), 1)),
        make_layout_reads(add_parity(make_layout(1, "in-sync", "stale"), 2)),
    ),
    "old mirror is in sync": (
        "P2 wrong state",
        make_layout_reads(IN_SYNC),
        make_layout_reads({**IN_SYNC, "data_generation": 6}),
    ),
    "mirror stays stale": (
        "P5 not converged",
        [FINAL_LAYOUT],
        [make("final_layout", 6, 7, **make_layout(1, "in-sync", "stale"), fault_tolerance=1)],
    ),
    "file stays unprotected": (
        "P5 not protected",
        [FINAL_LAYOUT],
        [make("final_layout", 6, 7, **IN_SYNC, fault_tolerance=0)],
    ),
    "file is lost after a wait for its path": (
        "P1 unreadable",
        [*LOST_BURST_FILE, make("file_wait", 0.5, 3, BURST)],
        [*LOST_BURST_FILE, make("file_wait", 2, 3, BURST)],
    ),
    "file is lost within the fault tolerance of its layout": (
        "P1 unreadable",
        [*LOST_BURST_FILE, make("layout", 2, 3, BURST, **IN_SYNC, fault_tolerance=0)],
        [*LOST_BURST_FILE, make("layout", 2, 3, BURST, **IN_SYNC, fault_tolerance=2)],
    ),
    "write disappears after a read that its mount did not buffer": (
        "P1 missing",
        [make("put", 0, 9, version=1, interface="mount"), make_get(1, 1), make_get(3, 0)],
        [make("put", 0, 9, version=1, interface="library"), make_get(1, 1), make_get(3, 0)],
    ),
    "fsck fails": (
        "P5 requirement",
        [make("requirement", 0, 1, "")],
        [make("requirement", 0, 1, "", "exit code 1")],
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_only_the_altered_history_is_reported(name: str) -> None:
    expected_class, legal_history, altered_history = CASES[name]
    assert classify_violations(legal_history) == set()
    assert classify_violations(altered_history) == {expected_class}


@pytest.mark.parametrize("history", [[], [PUT_1]])
def test_history_without_writes_or_audit_is_reported(history: list[Operation]) -> None:
    assert [violation.split(":")[0] for violation in check_history(history)] == ["incomplete history"]


def test_new_file_may_be_incomplete_but_not_wrong() -> None:
    data = make_file(BURST, 7, 9000)
    files = (data, data[:5000], b"", data[:5000] + bytes(4000), data + b"x")
    assert [decode_new_file(BURST, file) for file in files] == [7, 0, 0, None, None]


@pytest.mark.parametrize("after, changed_paths, lost_paths", [
    ({}, {"/a"}, set()),
    ({1: FileState("/a", 6)}, {"/a"}, set()),
    ({1: FileState("/b", 5)}, {"/b"}, set()),
    ({1: FileState("/a", 5), 2: FileState("/b", None)}, {"/b"}, {"/b"}),
])
def test_restore_must_be_as_reported(
    after: dict[int, FileState], changed_paths: set[str], lost_paths: set[str]
) -> None:
    before = {1: FileState("/a", 5)}
    assert not any(find_restore_violations(before, after, changed_paths, lost_paths))
    assert any(find_restore_violations(before, after, set(), lost_paths))
    assert any(find_restore_violations(before, after, changed_paths, lost_paths ^ {"/a", "/b"}))


def test_clock_skew_widens_intervals() -> None:
    history = [PUT_1, PUT_2, make_get(3.2, 1)]
    assert list(check_file_contents(WHOLE, history, 0.1))
    assert not list(check_file_contents(WHOLE, history, 0.3))


def is_legal_order(order: tuple[Operation, ...]) -> bool:
    version = 0
    for index, operation in enumerate(order):
        version = operation.fields.get("version", version)
        if operation.fields.get("versions", [version]) != [version]:
            return False
        if any(later.end < operation.start for later in order[index:]):
            return False
    return True


def test_register_check_equals_exhaustive_search() -> None:
    generator = random.Random(1)
    verdicts = set()
    for _ in range(1500):
        intervals = [(start := generator.uniform(0, 10), start + generator.uniform(0, 5)) for _ in range(6)]
        history = [make("put", *intervals[index], version=index + 1) for index in range(3)]
        history += [make("get", *interval, versions=[generator.randrange(4)]) for interval in intervals[3:]]
        is_linearizable = any(map(is_legal_order, itertools.permutations(history)))
        assert is_linearizable == (not list(check_file_contents(WHOLE, history, 0))), history
        verdicts.add(is_linearizable)
    assert verdicts == {True, False}


@pytest.mark.parametrize("size", [0, 19, BLOCK_BYTES - 1, BLOCK_BYTES, BLOCK_BYTES + 3, 3 * BLOCK_BYTES + 77])
def test_any_change_of_a_file_is_detected(size: int) -> None:
    data, other = make_file(WHOLE, 11, size), make_file(WHOLE, 12, size)
    assert decode_file_range(WHOLE, data, 0, reached_end=True) == 11
    flipped = data[:-1] + bytes([data[-1] ^ 1])
    for altered in (flipped, data[:-1], data + b"\0", b"", make_file(IMMEDIATE, 11, size)):
        assert decode_file_range(WHOLE, altered, 0, reached_end=True) is None
    if size > BLOCK_BYTES:
        assert decode_file_range(WHOLE, data[:BLOCK_BYTES] + other[BLOCK_BYTES:], 0, reached_end=True) is None


@pytest.mark.parametrize(("policy", "error", "duration_s", "down_count", "fault_s", "is_allowed"), [
    ("immediate-mirrored", EIO, 60, 3, 70, True),
    ("immediate-mirrored", "[Errno 28] no space", 60, 3, 70, False),
    ("immediate-mirrored", EIO, 59, 3, 70, False),
    ("immediate-mirrored", EIO, 60, 2, 70, False),
    ("immediate-mirrored", EIO, 60, 3, 30, False),
    ("mirrored", EIO, 60, 3, 70, False),
])
def test_immediate_write_may_fail_only_after_a_shortage_of_domains(
    policy: str, error: str, duration_s: int, down_count: int, fault_s: int, is_allowed: bool
) -> None:
    history = [
        make("layout", 0, 1, SHARED, **make_layout(1, *["in-sync"] * 4)),
        make("fault", 0, fault_s, "", fault="kill", storage=["s1", "s2", "s3"][:down_count]),
        make("append", 2, 2 + duration_s, f"/blackbox/{policy}/log/0", error, version=1),
    ]
    assert classify_violations(history) == (set() if is_allowed else {"P1 unexpected error"})


def test_failed_write_of_a_mount_is_buffered_only_for_a_while() -> None:
    failed_put = make("put", 2, 3, error=EIO, version=2, interface="mount")
    for time, is_stale in ((5, False), (500, True)):
        operations = [PUT_1, failed_put, make_get(time, 2), make_get(time + 2, 1)]
        assert bool(list(check_file_contents(WHOLE, operations, 0))) == is_stale


def test_torn_and_misplaced_blocks_are_detected() -> None:
    torn = make_block(SHARED, 1, 2)[:100] + make_block(SHARED, 2, 2)[100:]
    data = make_block(SHARED, 1, 0) + bytes(BLOCK_BYTES) + torn + make_block(SHARED, 1, 4) + b"\0"
    assert decode_blocks(SHARED, data, 0) == [1, 0, None, None, None]


def test_history_keeps_errors_and_unanswered_requests(tmp_path: Path) -> None:
    recorder = Recorder(tmp_path, "client")
    with recorder.record("get", WHOLE):
        raise OSError(5, "unavailable")
    recorder.record_request("put", WHOLE, version=3)
    with next(tmp_path.iterdir()).open("a") as file:
        file.write('{"id":1,"en')
    failed, unanswered = load_history(tmp_path)
    assert (failed.client, failed.error) == ("client", EIO)
    assert (unanswered.end, unanswered.fields) == (math.inf, {"version": 3})
