"""Compares what `ridge backup diff` and `ridge lost list` state after a restore with what can be read."""

import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from deployment import WAIT_TIMEOUT, Deployment
from history import JsonObject, Recorder
from library_client import LibraryClient
from workload import ROOT

_READER_COUNT = 256


class FileState(NamedTuple):
    path: str
    checksum: int | None  # None if the file cannot be read.


FilesByInode = dict[int, FileState]


def create_backup(deployment: Deployment, backup_path: Path) -> None:
    with Recorder(deployment.output_directory, "backup").record("requirement", name="a backup verifies"):
        deployment.run_checked("backup", "create", backup_path)
        deployment.run_checked("backup", "verify", backup_path)


def read_files(deployment: Deployment) -> FilesByInode:
    client = LibraryClient(deployment, uses_cache=False)

    def read_file(status: JsonObject) -> tuple[int, FileState]:
        try:
            checksum = zlib.crc32(client.get_file(status["path"]))
        except OSError:
            checksum = None
        return status["inode"], FileState(status["path"], checksum)

    paths = [layout["path"] for layout in deployment.run_checked("find", f"ridge:{ROOT}")]
    with ThreadPoolExecutor(_READER_COUNT) as executor:
        return dict(executor.map(read_file, deployment.run_checked("stat", paths=paths)))


def find_restore_violations(
    before: FilesByInode, after: FilesByInode, changed_paths: set[str], lost_paths: set[str]
) -> Iterator[str]:
    """`before` precedes the loss of the metadata. The diff names a file by its path in the backup."""
    for inode, file in (before | after).items():
        if before.get(inode) != after.get(inode) and file.path not in changed_paths:
            yield f"'backup diff' omits that the restore turned {before.get(inode)} into {after.get(inode)}"
    for path in lost_paths ^ {file.path for file in after.values() if file.checksum is None}:
        yield f"'lost list' {'names the readable' if path in lost_paths else 'omits the unreadable'} {path}"


def audit_restore(deployment: Deployment, backup_path: Path, before: FilesByInode) -> None:
    """The cluster was idle when its metadata was destroyed, so the diff must be complete."""
    recorder = Recorder(deployment.output_directory, "backup")
    with recorder.record("requirement", name="a restore is as reported") as reply:
        deployment.run("repair", "wait", "--timeout", WAIT_TIMEOUT)
        changes = deployment.run_checked("backup", "diff", backup_path, "--disks-are-current")
        changed_paths = {row["path"] for row in changes if row["change"] != "unreadable"}
        lost_files = deployment.run_checked("lost", "list")
        lost_paths = {file["path"] for file in lost_files if file["path"].startswith(ROOT)}
        after = read_files(deployment)
        reply.update(file_count=len(after), changed_count=len(changed_paths), lost_count=len(lost_paths))
        if violations := list(find_restore_violations(before, after, changed_paths, lost_paths)):
            reply["error"] = f"{len(violations)} violations: {violations[:10]}"
