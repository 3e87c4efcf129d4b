"""Checks that each failure and each loss has a cause that the documents allow (P1)."""

import bisect
import errno
import itertools
import math
from collections.abc import Iterable, Iterator

from check_contents import READ_KINDS, WRITE_KINDS
from history import Operation
from library_client import UNAVAILABLE_TIMEOUT_MS
from workload import BURST, OPERATED, POLICIES, WHOLE, Key

# A fault is recorded until the cluster has recovered. Clients then need this long to get the new map.
DETECTION_S = 1
# The documented time for which a request is retried. A write without a reply is over by then.
REQUEST_TIMEOUT_S = 60
MOUNT_UNAVAILABLE_TIMEOUT_S = 30


class FaultModel:
    """What the recorded faults and waits imply for a file at a time."""

    def __init__(self, history: list[Operation], clock_skew_s: float) -> None:
        self._clock_skew_s = clock_skew_s
        faults = [operation for operation in history if operation.kind == "fault"]
        self._storage_faults = [fault for fault in faults if fault.fields.get("storage")]
        self._destructive_faults = [fault for fault in faults if fault.fields.get("is_destructive")]
        self._outages = [fault for fault in faults if fault.fields.get("is_outage")]
        self._client_faults = [fault for fault in faults if fault.fields.get("clients")]
        self._servers = {server for fault in self._storage_faults for server in fault.fields["storage"]}
        for layout in (layout for layout in history if layout.kind in ("layout", "final_layout")):
            self._servers.update(*(mirror["servers"] for mirror in layout.fields.get("mirrors", [])))
        waits = [wait for wait in history if wait.kind == "resync_wait" and wait.fields.get("is_complete")]
        self._wait_starts = [wait.start for wait in waits]
        ends = itertools.accumulate((wait.end for wait in reversed(waits)), min, initial=math.inf)
        self._earliest_wait_ends = list(ends)[::-1]

    def _select_active(self, faults: list[Operation], start: float, end: float) -> list[Operation]:
        end += self._clock_skew_s
        return [fault for fault in faults if fault.start <= end and start <= fault.end + DETECTION_S]

    def list_storage_faults(self, operation: Operation) -> list[Operation]:
        return self._select_active(self._storage_faults, operation.start, operation.end)

    def is_client_faulted(self, operation: Operation) -> bool:
        faults = self._select_active(self._client_faults, operation.start, operation.end)
        clients = (client for fault in faults for client in fault.fields["clients"])
        return any(f"{operation.client}-".startswith(f"{client}-") for client in clients)

    def is_client_cut_off(self, operation: Operation) -> bool:
        """Whether `operation` overlaps an outage of the cluster, or a fault of its own client."""
        outages = self._select_active(self._outages, operation.start, operation.end)
        return bool(outages) or self.is_client_faulted(operation)

    def was_client_killed(self, operation: Operation) -> bool:
        return any(
            fault.fields["fault"] == "kill client"
            and operation.client in fault.fields["clients"]
            and fault.end >= operation.start
            for fault in self._client_faults
        )

    def has_timed_out_without_domains(self, key: Key, write: Operation) -> bool:
        """Whether too few servers, each a failure domain, were up for REQUEST_TIMEOUT_S of `write`."""
        faults = self.list_storage_faults(write)
        times = {write.start, write.end}
        for fault in faults:
            times |= {fault.start - self._clock_skew_s, fault.end + DETECTION_S}
        shortage_s = 0.0
        for start, end in itertools.pairwise(sorted(times)):
            active_faults = self._select_active(faults, (start + end) / 2, (start + end) / 2)
            up_count = len(self._servers.difference(*(fault.fields["storage"] for fault in active_faults)))
            if write.start <= start < write.end and up_count < POLICIES[key.policy].required_domain_count:
                shortage_s += end - start
        return shortage_s >= REQUEST_TIMEOUT_S

    def may_have_failed_save(self, operations: Iterable[Operation], listing: Operation) -> bool:
        """Whether a write before `listing` was not acknowledged. check_error() requires a fault for it."""
        return any(
            write.kind in WRITE_KINDS and not write.succeeded
            for write in operations
            if write.start <= listing.end + self._clock_skew_s
        )

    def _get_protection_time(self, key: Key, operations: list[Operation], write: Operation) -> float:
        """Returns a time by which the system had stated that `write` is protected."""
        if key.policy == OPERATED:
            return math.inf
        if write.succeeded and POLICIES[key.policy].is_immediate:
            return write.end
        end = write.end if write.succeeded else write.start + 2 * REQUEST_TIMEOUT_S
        times = [self._earliest_wait_ends[bisect.bisect_left(self._wait_starts, end + self._clock_skew_s)]]
        if key.family == BURST:
            times += (other.end for other in operations if other.start >= end and _is_protected(key, other))
        return min(times)

    def may_be_unreadable(self, key: Key, operations: list[Operation], read: Operation) -> bool:
        """Whether the faults can explain that `read` found bytes of `key` without a source."""
        active_faults = self.list_storage_faults(read)
        servers = {server for fault in active_faults for server in fault.fields["storage"]}
        if len(servers) > POLICIES[key.policy].fault_tolerance:
            return True
        earlier = [operation for operation in operations if operation.start <= read.end + self._clock_skew_s]
        layouts = [layout for layout in earlier if layout.kind == "final_layout"]
        writes = [write for write in earlier if write.kind in WRITE_KINDS]
        if layouts and all(write.start < layouts[-1].start for write in writes):
            return self._exceeds_stated_tolerance(layouts[-1], read)
        if key.family == WHOLE:
            writes = self._drop_replaced(writes, read)
        faults = active_faults + [fault for fault in self._destructive_faults if fault.start <= read.end]
        return any(
            write.start <= fault.end + self._clock_skew_s
            and fault.start <= self._get_protection_time(key, operations, write) + self._clock_skew_s
            for write in reversed(writes)
            for fault in faults
        )

    def _drop_replaced(self, writes: list[Operation], read: Operation) -> list[Operation]:
        skew_s = self._clock_skew_s
        saved_starts = (
            write.start for write in writes if write.succeeded and write.end + skew_s < read.start
        )
        latest_start = max(saved_starts, default=-math.inf)
        return [write for write in writes if not write.succeeded or write.end + skew_s >= latest_start]

    def _exceeds_stated_tolerance(self, layout: Operation, read: Operation) -> bool:
        faults = [fault for fault in self._destructive_faults if layout.start <= fault.start <= read.end]
        destroyed = {server for fault in faults for server in fault.fields["storage"]}
        used = {server for mirror in layout.fields["mirrors"] for server in mirror["servers"]}
        return bool(len(destroyed & used) > layout.fields["fault_tolerance"])


def _is_protected(key: Key, report: Operation) -> bool:
    """Whether `report` states that `key` has the fault tolerance of its policy."""
    tolerance = report.fields.get("fault_tolerance", 0)
    return report.kind == "file_wait" or tolerance >= POLICIES[key.policy].fault_tolerance


def check_error(
    model: FaultModel, key: Key | None, operations: list[Operation], failed: Operation
) -> Iterator[str]:
    """Checks an operation that failed or has no reply. `operations` are all those on its file."""
    if not failed.error:
        if not model.was_client_killed(failed):
            yield f"P5 hang: no reply to {failed}"
        return
    is_eio = failed.error.startswith(f"[Errno {errno.EIO}]")
    if key and is_eio and failed.kind in WRITE_KINDS and model.has_timed_out_without_domains(key, failed):
        return
    needs_bytes = key is not None and is_eio and failed.kind in READ_KINDS
    if model.is_client_faulted(failed) or (
        key and needs_bytes and model.may_be_unreadable(key, operations, failed)
    ):
        return
    if model.is_client_cut_off(failed):
        timeout_s = (
            MOUNT_UNAVAILABLE_TIMEOUT_S if "-mount-" in failed.client else UNAVAILABLE_TIMEOUT_MS / 1000
        )
        if failed.kind in READ_KINDS + WRITE_KINDS and failed.end - failed.start < timeout_s:
            yield f"P1 early error: it did not wait {timeout_s} s for the outage to end: {failed}"
    elif needs_bytes:
        yield f"P1 unreadable: no fault exceeds the file's protection: {failed}"
    else:
        yield f"P1 unexpected error: {failed}"
