"""Recorded operator commands: layouts, mirror changes, waits and the list of lost files."""

import random
import time
from collections import defaultdict

from deployment import WAIT_TIMEOUT, Deployment
from history import JsonObject, Recorder
from worker import Worker
from workload import OPERATED, SHARED, SHARED_BLOCK_COUNT, Key

_BATCH_FILE_COUNT = 12


def wait_for_work(deployment: Deployment, recorder: Recorder, work: str, timeout: str = WAIT_TIMEOUT) -> bool:
    """Runs `ridge WORK wait`, for resync or repair. Returns whether only lost files remain."""
    with recorder.record(f"{work}_wait") as reply:
        result = deployment.run(work, "wait", "--timeout", timeout)
        report = result.objects[0] if result.objects else {}
        remaining_counts = (report.get("pending_file_count"), report.get("unplaceable_file_count"))
        is_complete = result.exit_code == 0 or (result.exit_code == 3 and remaining_counts == (0, 0))
        reply.update(is_complete=is_complete, report=report, message=result.stderr)
    return is_complete


def require_recovery(deployment: Deployment, recorder: Recorder) -> None:
    """Waits until every file is repaired and in sync, or lost. Raises OSError if that does not happen."""
    for work in ("repair", "resync"):
        if not wait_for_work(deployment, recorder, work):
            raise OSError(f"'ridge {work} wait' reports files that are neither finished nor lost")


def _record_lost_list(deployment: Deployment, recorder: Recorder) -> JsonObject:
    with recorder.record("lost_list") as reply:
        files = deployment.run_checked("lost", "list")
        # A file with a failed save has no ranges while it is readable, and another state if it is also lost.
        reply["files"] = [file for file in files if file["ranges"]]
        reply["flagged_paths"] = [file["path"] for file in files if "lost dismiss" in file["reason"]]
    return reply


def list_lost_files(deployment: Deployment, recorder: Recorder) -> list[JsonObject]:
    return list(_record_lost_list(deployment, recorder).get("files", []))


def list_flagged_paths(deployment: Deployment, recorder: Recorder) -> list[str]:
    """Omits the files without a name."""
    return [path for path in _record_lost_list(deployment, recorder).get("flagged_paths", []) if path]


def run_on_files(
    deployment: Deployment, recorder: Recorder, kind: str, paths: list[str], *arguments: str, **fields: int
) -> dict[str, JsonObject]:
    """Runs one command on `paths`, and records an operation for each. Returns the replies by path."""
    request_ids = {path: recorder.record_request(kind, path, **fields) for path in paths}
    result = deployment.run(*arguments, paths=paths)
    replies = {reply.pop("path"): reply for reply in result.objects}
    for path, request_id in request_ids.items():
        reply = replies.setdefault(path, {"result": "error", "reason": f"no result: {result.stderr}"})
        error = reply["reason"] if reply.get("result") == "error" else ""
        recorder.record_reply(request_id, error=error, **reply)
    return replies


class MirrorAdministrator:
    """Changes the mirrors of files that clients are writing, without regard to whether that is safe."""

    def __init__(self, deployment: Deployment, recorder: Recorder, reader: Worker) -> None:
        self._deployment = deployment
        self._recorder = recorder
        self._reader = reader

    def run_random_batch(self, generator: random.Random) -> None:
        workload = self._deployment.workload
        chosen_keys = (workload.choose_key(generator, SHARED, OPERATED) for _ in range(_BATCH_FILE_COUNT))
        keys = {key.path: key for key in chosen_keys}
        paths_by_mirror_id = defaultdict(list)
        for path, layout in self._run("layout", list(keys), "layout").items():
            if "mirrors" in layout:
                paths_by_mirror_id[generator.choice(layout["mirrors"])["id"]].append(path)
        for mirror_id, paths in paths_by_mirror_id.items():
            self._change_mirror(generator, mirror_id, [keys[path] for path in paths])
        self._run("layout", list(keys), "layout")
        if generator.random() < 0.6:
            parity_options = generator.choice([(), ("--ec", "2+1")])
            self._run("extend", list(keys), "mirror", "extend", "--total", "2", *parity_options)

    def _change_mirror(self, generator: random.Random, mirror_id: int, keys: list[Key]) -> None:
        kind = generator.choices(("split", "delete", "nosync", "^nosync", "prefer"), (5, 4, 1, 2, 1))[0]
        command = (kind,) if kind in ("split", "delete") else ("set", "--flags", kind)
        arguments = ("mirror", *command, "--mirror-id", str(mirror_id))
        start = time.time()
        replies = self._run(kind, [key.path for key in keys], *arguments, mirror_id=mirror_id)
        end = time.time()
        for key in keys:
            reply = replies[key.path]
            if kind == "split" and reply["result"] == "ok":
                mirrors = reply["previous_layout"]["mirrors"]
                is_current = any(mirror["id"] == mirror_id and mirror["current"] for mirror in mirrors)
                self._read_split_file(key, reply["new_path"], (start if is_current else 0, end))

    def _read_split_file(self, key: Key, path: str, snapshot_interval: tuple[float, float]) -> None:
        """The new file must hold what `key` held at some moment of `snapshot_interval`."""
        with self._recorder.record(
            "read_split", key.path, blocks=[0, SHARED_BLOCK_COUNT], snapshot_interval=snapshot_interval
        ) as reply:
            blocks = range(SHARED_BLOCK_COUNT)
            reply["versions"] = self._reader.read_block_versions(key, blocks, path, should_close=True)
        # The audit removes what a failure leaves behind.
        self._deployment.run("rm", f"ridge:{path}")

    def _run(self, kind: str, paths: list[str], *arguments: str, **fields: int) -> dict[str, JsonObject]:
        return run_on_files(self._deployment, self._recorder, kind, paths, *arguments, **fields)
