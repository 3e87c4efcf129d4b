"""Checks a history against the promises of docs/promises.md. It never connects to the cluster."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator

from check_contents import READ_KINDS, WRITE_KINDS, check_file_contents
from check_errors import FaultModel, check_error
from check_mirrors import check_file_mirrors
from check_namespace import check_namespace
from history import JsonObject, Operation
from workload import parse_key

OperationsByPath = dict[str, list[Operation]]


def _check_lost_list(model: FaultModel, files: OperationsByPath, listing: Operation) -> Iterator[str]:
    for file in listing.fields.get("files", []):
        key = parse_key(file["path"])
        if key and not model.is_client_cut_off(listing):
            if not model.may_be_unreadable(key, files[key.path], listing):
                yield f"P1 lost: no fault exceeds the protection of {file}, listed at {listing.start:.3f}"
    for path in listing.fields.get("flagged_paths", []):
        # A temporary or unlinked file was written under another path.
        operations = files[path] if parse_key(path) else itertools.chain(*files.values())
        if not model.may_have_failed_save(operations, listing):
            yield f"P1 false flag: no write to {path!r} has failed before {listing.end:.3f}"


def _check_audit(history: list[Operation], files: OperationsByPath, audit: Operation) -> Iterator[str]:
    """Every file that was written is read, and exactly the unreadable ones are listed as lost."""
    steps = [
        step for step in history if step.client == audit.client and audit.start <= step.start <= audit.end
    ]
    listed_paths = {file["path"] for step in steps for file in step.fields.get("files", [])}
    reads = {read.path: read for read in steps if read.kind in READ_KINDS}
    for path, operations in files.items():
        writes = [write for write in operations if write.kind in WRITE_KINDS and write.start < audit.start]
        if path not in reads and any(write.succeeded for write in writes) and writes[-1].kind != "remove":
            yield f"P1 missing: the audit at {audit.start:.3f} did not find {path}"
    for path, read in reads.items():
        if read.error and path not in listed_paths:
            yield f"P1 hidden loss: 'ridge lost list' omits the file of {read}"
        if not read.error and path in listed_paths:
            yield f"P1 false loss: 'ridge lost list' names the file of {read}"


def _is_undone_removal(operation: Operation, listing: Operation | None, clock_skew_s: float) -> bool:
    """Whether the audit must restore the file. The trash's limit may purge only its oldest entries."""
    if not operation.fields.get("is_trashed") or "versions" in operation.fields or listing is None:
        return False
    return operation.path in listing.fields["paths"] or (
        operation.start - clock_skew_s > listing.fields["oldest_time"]
    )


def check_history(history: list[Operation], clock_skew_s: float = 0) -> list[str]:
    """Returns the violations. `clock_skew_s` bounds the difference between the clocks of any two hosts."""
    model = FaultModel(history, clock_skew_s)
    files: OperationsByPath = defaultdict(list)
    trash_listing = next((listing for listing in history if listing.kind == "trash_list"), None)
    for operation in history:
        if operation.path and not _is_undone_removal(operation, trash_listing, clock_skew_s):
            files[operation.path].append(operation)
    violations = list(check_namespace(history, clock_skew_s))
    for path, operations in files.items():
        if key := parse_key(path):
            violations += check_file_contents(path, operations, clock_skew_s)
            violations += check_file_mirrors(model, key, operations, clock_skew_s)
    for operation in history:
        if operation.kind in ("requirement", "audit") and not operation.succeeded:
            violations.append(f"P5 requirement: {operation}")
        elif operation.kind == "audit":
            violations += _check_audit(history, files, operation)
        elif not operation.succeeded:
            key = parse_key(operation.path) if operation.path else None
            violations += check_error(model, key, files.get(operation.path, []), operation)
        elif operation.kind == "lost_list":
            violations += _check_lost_list(model, files, operation)
    last_write_start = max((write.start for write in history if _is_client_write(write)), default=None)
    if last_write_start is None:
        violations.append("incomplete history: no write was acknowledged")
    elif not any(audit.kind == "audit" and audit.start > last_write_start for audit in history):
        violations.append("incomplete history: no audit follows the last write")
    return violations


def _is_client_write(operation: Operation) -> bool:
    return operation.kind in WRITE_KINDS and operation.succeeded and operation.client != "audit"


def summarize_history(history: list[Operation], violations: list[str]) -> JsonObject:
    """Counts requests by kind and outcome, faults by kind, and violations by class."""
    requests: dict[str, Counter[str]] = defaultdict(Counter)
    faults: Counter[str] = Counter()
    lost_file_counts = []
    for operation in history:
        if operation.kind == "fault":
            faults[operation.fields["fault"]] += 1
        elif operation.succeeded:
            is_timeout = operation.fields.get("is_complete") is False
            requests[operation.kind][
                "incomplete" if is_timeout else operation.fields.get("result", "ok")
            ] += 1
        else:
            requests[operation.kind]["error" if operation.error else "no reply"] += 1
        if operation.kind == "lost_list" and operation.client == "audit":
            lost_file_counts.append(len(operation.fields.get("files", [])))
    return {
        "request_count": sum(counts.total() for counts in requests.values()),
        "mount_request_count": sum("-mount-" in operation.client for operation in history),
        "requests": dict(sorted(requests.items())),
        "faults": dict(sorted(faults.items())),
        "lost_file_counts_of_audits": lost_file_counts,
        "violations": Counter(violation.split(":")[0] for violation in violations),
    }
