"""A short run on real processes. Its history must pass, and must fail once a reply is altered."""

import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from checker import check_history
from history import Operation, load_history
from local_faults import META_FAULTS, STORAGE_FAULTS

DIRECTORY = Path(__file__).resolve().parent
BUILD_DIRECTORY = os.environ.get("RIDGE_BUILD_DIRECTORY", DIRECTORY.parents[1] / "build")


@pytest.fixture(scope="module")
def output_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    directory = tmp_path_factory.mktemp("blackbox") / "output"
    command = [DIRECTORY / "blackbox.py", "run", "--build", BUILD_DIRECTORY, "--output", directory]
    options = ["--duration", "0", "--burst-writers", "1", "--restore"]
    if mount_mode := os.environ.get("RIDGE_TEST_MOUNT_MODE"):  # Otherwise every second mount has leases.
        options += ["--mount-options", mount_mode]
    try:
        subprocess.run([sys.executable, *map(str, command), *options], check=True)
        yield directory
    finally:
        for data_directory in (*directory.glob("cluster/meta-*"), *directory.glob("cluster/storage-*")):
            shutil.rmtree(data_directory)


@pytest.fixture
def history(output_directory: Path) -> list[Operation]:
    return load_history(output_directory)


def test_history_has_every_fault_and_no_violation(history: list[Operation]) -> None:
    assert check_history(history) == []
    faults = {operation.fields["fault"] for operation in history if operation.kind == "fault"}
    assert faults >= {f"{fault} meta" for fault in META_FAULTS}
    assert {fault.removesuffix(" storage") for fault in faults} >= set(STORAGE_FAULTS)
    roles = {put.client.split("-")[1] for put in history if put.kind == "put" and put.succeeded}
    assert roles == {"library", "mount", "burst"}
    for kind in ("move_directory", "increment"):
        changes = [change for change in history if change.kind == kind and "result" not in change.fields]
        assert len({change.client for change in changes if change.succeeded}) == 2


@pytest.mark.parametrize(("alteration", "violation"), [("omit", "P1 missing"), ("corrupt", "P3 corrupt")])
def test_wrong_restore_from_the_trash_is_detected(
    history: list[Operation], alteration: str, violation: str
) -> None:
    listing = next(listing for listing in history if listing.kind == "trash_list")
    removed_paths = [
        removal.path for removal in history
        if removal.succeeded and removal.path in listing.fields["paths"] and removal.fields.get("is_trashed")
    ]
    saved_paths = {put.path for put in history if put.kind == "put" and put.succeeded}
    reads = {read.path: read for read in reversed(history) if read.client == "audit" and read.kind == "get"}
    read = [reads[path] for path in removed_paths if path in saved_paths and reads[path].succeeded][-1]
    if alteration == "omit":
        listing.fields["paths"].remove(read.path)
        history.remove(read)
    else:
        read.fields["versions"] = [None]
    assert {text.split(":")[0] for text in check_history(history)} == {violation}


def test_final_read_of_an_overwritten_version_is_detected(history: list[Operation]) -> None:
    first_puts: dict[str, Operation] = {}
    old_versions = {}
    for put in (put for put in history if put.kind == "put" and put.succeeded):
        first_put = first_puts.setdefault(put.path, put)
        if first_put.end < put.start:
            old_versions[put.path] = first_put.fields["version"]
    read = next(
        read for read in history if read.client == "audit" and read.succeeded and read.path in old_versions
    )
    read.fields["versions"] = [old_versions[read.path]]
    assert {violation.split(":")[0] for violation in check_history(history)} == {"P2 stale"}
