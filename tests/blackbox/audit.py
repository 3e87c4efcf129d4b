"""Creates the test's directories, and examines every file once clients and faults have stopped."""

import contextlib
import datetime
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from administrator import list_flagged_paths, list_lost_files, require_recovery, run_on_files
from deployment import WAIT_TIMEOUT, Deployment
from history import JsonObject, Recorder
from library_client import LibraryClient
from namespace_worker import MOVING_DIRECTORY_COUNT, PARENTS, get_marker_path
from worker import Worker
from workload import BURST, LOG, POLICIES, ROOT, SHARED, TEMPORARY, TRASHED, WHOLE, Key, parse_key

_READER_COUNT = 32
# An unlinked file exists for 9 s after its last close, and a killed client's files close after 30 s.
_UNLINKED_FILE_TIMEOUT_S = 120
# A request of the rebalancer that precedes a pause starts moves for up to 5 s.
_REBALANCE_REQUEST_S = 7
_STATUS_COUNTS = ("stale", "degraded", "unavailable", "lost", "queued", "unplaceable")


def prepare_files(deployment: Deployment) -> None:
    """Fails if the cluster has the files of an earlier run."""
    deployment.run_checked("mkdir", f"ridge:{ROOT}")
    for name, policy in POLICIES.items():
        deployment.run_checked("mkdir", f"ridge:{ROOT}/{name}")
        deployment.run_checked("policy", "set", f"ridge:{ROOT}/{name}", *policy.options)
        families = (WHOLE, SHARED, LOG, BURST, TRASHED, TEMPORARY)
        deployment.run_checked("mkdir", paths=[f"{ROOT}/{name}/{family}" for family in families])
    markers = [get_marker_path(index, 0) for index in range(MOVING_DIRECTORY_COUNT)]
    deployment.run_checked("mkdir", "-p", paths=PARENTS + markers)
    client = LibraryClient(deployment)
    with ThreadPoolExecutor(_READER_COUNT) as executor:
        list(executor.map(lambda key: client.put_file(key.path, b""), deployment.workload.list_keys(SHARED)))


class Audit:
    """Waits for convergence, reads every file, and clears the losses. It may be run repeatedly."""

    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self._recorder = Recorder(deployment.output_directory, "audit")
        self._client = LibraryClient(deployment, uses_cache=False)

    def run(self) -> None:
        with self._recorder.record("requirement", name="resync and repair finish"):
            require_recovery(self._deployment, self._recorder)
        lost_files: list[JsonObject] = []
        lost_keys: list[Key] = []
        with self._recorder.record("audit"):
            self._restore_trash()
            keys = self._list_keys()
            lost_files = list_lost_files(self._deployment, self._recorder)
            lost_keys = [key for file in lost_files if (key := parse_key(file["path"]))]
            with ThreadPoolExecutor(_READER_COUNT) as executor:
                list(executor.map(lambda key: Worker(self._client, self._recorder).read_file(key), keys))
        with self._recorder.record("requirement", name="status counts the lost files"):
            status = self._deployment.run("status").objects[0]
            states = [file["state"] for file in lost_files if parse_key(file["path"])]
            flagged_count = states.count("failed-save")
            if (
                status["lost_file_count"] + status["unavailable_file_count"] < len(states) - flagged_count
                or status["failed_save_file_count"] < flagged_count
            ):
                raise OSError(f"the listed files have the states {states}, but the status is {status}")
        with self._recorder.record("requirement", name="lost files can be replaced"):
            self._clear_losses(lost_keys)
            if cleared_paths := [key.path for key in lost_keys if key.family == TRASHED]:
                self._deployment.run_checked("trash", "purge", *(f"ridge:{path}" for path in cleared_paths))
            # Only a recorded flag is dismissed, so the checker sees each one.
            if flagged_paths := list_flagged_paths(self._deployment, self._recorder):
                self._deployment.run_checked("lost", "dismiss", paths=flagged_paths)
            self._wait_for_empty_lost_list()
        for arguments in (
            ("repair", "wait", "--timeout", WAIT_TIMEOUT),
            ("resync", "wait", "--timeout", WAIT_TIMEOUT),
            ("mirror", "verify", "-r", f"ridge:{ROOT}"),
            ("fsck",),
        ):
            with self._recorder.record("requirement", name=f"ridge {' '.join(arguments[:2])}") as reply:
                result = self._deployment.run(*arguments)
                if result.exit_code != 0:
                    failures = [report for report in result.objects if report.get("result") != "ok"]
                    reply["error"] = f"exit code {result.exit_code}: {result.stderr} {str(failures)[:4000]}"
        with self._recorder.record("requirement", name="status reports no backlog or damage"):
            status = self._deployment.run_checked("status")[0]
            if any(status[f"{count}_file_count"] for count in _STATUS_COUNTS):
                raise OSError(str(status))
        self._record_layouts()

    @contextlib.contextmanager
    def freeze_layouts(self) -> Iterator[None]:
        """Stops background rebalancing, and records layouts whose servers stay the same in the block."""
        self._deployment.run_checked("resync", "pause")
        try:
            time.sleep(_REBALANCE_REQUEST_S)
            self._record_layouts()
            yield
        finally:
            self._deployment.run_checked("resync", "resume")

    def _record_layouts(self) -> None:
        with self._recorder.record("requirement", name="layouts are listed"):
            start = time.time()
            for layout in self._deployment.run_checked("find", f"ridge:{ROOT}"):
                self._recorder.record_operation("final_layout", layout.pop("path"), start, **layout)

    def _restore_trash(self) -> None:
        """Restores the files of the family TRASHED, so that the audit reads them like all others."""
        start = time.time()
        entries = [row for row in self._deployment.run_checked("trash", "list") if not row["is_directory"]]
        times = (datetime.datetime.fromisoformat(entry["deletion_time"]).timestamp() for entry in entries)
        paths = [row["path"] for row in entries if (key := parse_key(row["path"])) and key.family == TRASHED]
        oldest_time = min(times, default=0)
        self._recorder.record_operation("trash_list", "", start, paths=paths, oldest_time=oldest_time)
        for directory in {path.rpartition("/")[0] for path in paths}:
            # The command reports a lost file as an error. The checker requires a fault for each of those.
            self._deployment.run("trash", "restore", f"ridge:{directory}")

    def _list_keys(self) -> list[Key]:
        """Returns the keys that exist or may exist. It removes what killed clients left behind."""
        paths = [layout["path"] for layout in self._deployment.run_checked("find", f"ridge:{ROOT}")]
        if temporary_paths := [path for path in paths if parse_key(path) is None]:
            self._deployment.run_checked("rm", paths=temporary_paths)
        workload = self._deployment.workload
        found_keys = [key for key in map(parse_key, paths) if key and key.family in (LOG, BURST, TRASHED)]
        return [*workload.list_keys(WHOLE), *workload.list_keys(SHARED), *found_keys]

    def _clear_losses(self, keys: list[Key]) -> None:
        """Restores what can be restored and reads it, then empties or removes every lost file."""
        if not keys:
            return
        paths = [key.path for key in keys]
        replies = run_on_files(self._deployment, self._recorder, "restore", paths, "lost", "restore")
        worker = Worker(self._client, self._recorder)
        for key in keys:
            if replies[key.path]["result"] == "ok":
                worker.read_file(key, is_restored=True)
            worker.clear_file(key)

    def _wait_for_empty_lost_list(self) -> None:
        """A lost file that was unlinked while open stays listed, without a path, until it is deleted."""
        deadline = time.monotonic() + _UNLINKED_FILE_TIMEOUT_S
        while files := self._deployment.run_checked("lost", "list"):
            if time.monotonic() > deadline:
                raise OSError(f"after {_UNLINKED_FILE_TIMEOUT_S} s these files are still listed: {files[:5]}")
            time.sleep(0.5)
