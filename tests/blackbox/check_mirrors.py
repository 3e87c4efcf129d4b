"""Checks reported layouts, and each decision to split, delete or disable a mirror (P3, P4, P5)."""

import math
from collections.abc import Iterator

from check_errors import FaultModel
from history import JsonObject, Operation
from workload import POLICIES, Key

_REMOVAL_KINDS = ("split", "delete")


def _get_layout(operation: Operation) -> JsonObject | None:
    return operation.fields if "mirrors" in operation.fields else operation.fields.get("previous_layout")


def _find_mirror(layout: JsonObject, mirror_id: int) -> JsonObject | None:
    return next((mirror for mirror in layout["mirrors"] if mirror["id"] == mirror_id), None)


def _list_copies(layout: JsonObject, excluded_id: int | None = None) -> list[JsonObject]:
    """Returns the mirrors that may count as the remaining copy."""
    return [
        mirror
        for mirror in layout["mirrors"]
        if (mirror["kind"], mirror["state"]) == ("data", "in-sync") and mirror["id"] != excluded_id
    ]


def _check_layout(layout: JsonObject, operation: Operation) -> Iterator[str]:
    copy_ids = [mirror["id"] for mirror in _list_copies(layout)]
    if not copy_ids:
        yield f"P4 no copy: no data mirror is in sync: {operation}"
    for mirror in (mirror for mirror in layout["mirrors"] if mirror["state"] == "in-sync"):
        if mirror["generation"] != layout["data_generation"]:
            yield f"P2 wrong state: mirror {mirror['id']} is in sync at an old generation: {operation}"
        if mirror["kind"] == "parity" and mirror["source_mirror_id"] not in copy_ids:
            yield f"P3 wrong state: parity {mirror['id']} is in sync, but its source is not: {operation}"


def _check_layout_order(observations: list[tuple[JsonObject, Operation]], skew_s: float) -> Iterator[str]:
    """A layout that a command reports or decides from is current, and has no mirror that was removed."""
    earliest_end, newest = math.inf, None
    removals: dict[int, tuple[int, Operation]] = {}
    ordered = sorted(observations, key=lambda item: (item[0]["layout_version"], item[1].start))
    for layout, operation in reversed(ordered):
        if operation.start > earliest_end + skew_s:
            yield f"P4 old layout: {operation} follows {newest}"
        if operation.end < earliest_end:
            earliest_end, newest = operation.end, operation
    for layout, operation in ordered:
        version = layout["layout_version"]
        for mirror_id in (mirror["id"] for mirror in layout["mirrors"] if mirror["id"] in removals):
            removal_version, removal = removals[mirror_id]
            if version > removal_version or operation.start > removal.end + skew_s:
                yield f"P4 old layout: {removal} removed mirror {mirror_id} of {operation}"
        if operation.kind in _REMOVAL_KINDS:
            if any(version == removal_version for removal_version, _ in removals.values()):
                yield f"P4 old layout: another removal was decided from the same layout as {operation}"
            removals[operation.fields["mirror_id"]] = (version, operation)


def _check_acceptance(layout: JsonObject, change: Operation) -> Iterator[str]:
    mirror = _find_mirror(layout, change.fields["mirror_id"])
    if mirror is None or (change.kind == "split" and mirror["kind"] == "parity"):
        yield f"P4 wrong decision: the mirror is absent, or is parity that was split off: {change}"
    elif not _list_copies(layout, excluded_id=mirror["id"]):
        yield f"P4 last copy: no other data mirror was in sync: {change}"


def _check_refusal(layouts: list[Operation], change: Operation) -> Iterator[str]:
    """A refusal can be checked if its client saw the same layout before and after it."""
    own_layouts = [layout for layout in layouts if layout.client == change.client]
    before = next((layout.fields for layout in reversed(own_layouts) if layout.end <= change.start), None)
    after = next((layout.fields for layout in own_layouts if layout.start >= change.end), None)
    if not before or not after or before["layout_version"] != after["layout_version"]:
        return
    mirror = _find_mirror(before, change.fields["mirror_id"])
    if not mirror or (change.kind == "split" and (mirror["kind"] == "parity" or not mirror["current"])):
        return
    if any(not copy["degraded"] for copy in _list_copies(after, excluded_id=mirror["id"])):
        yield f"P4 wrong refusal: {change} with the layout {before}"


def _check_convergence(key: Key, layout: Operation) -> Iterator[str]:
    mirrors = layout.fields["mirrors"]
    if any(
        mirror["state"] == "stale" or (mirror["state"] == "in-sync" and mirror["degraded"])
        for mirror in mirrors
    ):
        yield f"P5 not converged: {layout}"
    elif layout.fields["size"] and layout.fields["fault_tolerance"] < POLICIES[key.policy].fault_tolerance:
        yield f"P5 not protected: the fault tolerance is below that of the policy: {layout}"


def check_file_mirrors(
    model: FaultModel, key: Key, operations: list[Operation], skew_s: float
) -> Iterator[str]:
    """Yields the violations in `operations`, which are all those on `key`."""
    observations = [(layout, operation) for operation in operations if (layout := _get_layout(operation))]
    for layout, operation in observations:
        yield from _check_layout(layout, operation)
        if operation.kind in (*_REMOVAL_KINDS, "nosync"):
            yield from _check_acceptance(layout, operation)
        if operation.kind == "final_layout":
            yield from _check_convergence(key, operation)
    yield from _check_layout_order(observations, skew_s)
    layouts = [operation for _, operation in observations if operation.kind == "layout"]
    for change in operations:
        is_refusal = change.kind in _REMOVAL_KINDS and change.fields.get("result") == "refused"
        # A copy does not count while its servers cannot confirm it.
        if is_refusal and not model.list_storage_faults(change) and not model.is_client_cut_off(change):
            yield from _check_refusal(layouts, change)
