"""Records requests and replies as JSON lines, and loads them for the checker.

A request is written before it is sent, so the history of a killed process has its unanswered request.
Times are seconds of the wall clock, which is the only clock that several hosts share.
"""

import contextlib
import itertools
import json
import math
import os
import time
import uuid
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]


@dataclass(slots=True)
class Operation:
    """A request and its reply. `end` is infinite without a reply, and `error` is empty on success."""

    client: str
    kind: str
    start: float
    end: float = math.inf
    path: str = ""
    error: str = ""
    fields: JsonObject = field(default_factory=dict)

    @property
    def succeeded(self) -> bool:
        return self.end != math.inf and not self.error

    def __str__(self) -> str:
        outcome = f" failed with {self.error!r}" if self.error else ""
        interval = f"[{self.start:.3f}, {self.end:.3f}]"
        return f"{self.client} {self.kind} {self.path} {interval} {str(self.fields)[:600]}{outcome}"


class Recorder:
    """Appends to a new file in `directory`. Threads may share it."""

    def __init__(self, directory: Path, client: str) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        path = directory / f"{client}.{uuid.uuid4().hex[:8]}.jsonl"
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND, 0o644)
        self._sequence = itertools.count()

    def record_request(self, kind: str, path: str = "", **fields: Any) -> int:
        """Returns the id to pass to `record_reply`. The field `start` overrides the current time."""
        request_id = next(self._sequence)
        self._append({"id": request_id, "kind": kind, "path": path, "start": time.time(), **fields})
        return request_id

    def record_reply(self, request_id: int, **fields: Any) -> None:
        self._append({"id": request_id, "end": time.time(), **fields})

    def record_operation(self, kind: str, path: str, start: float, **fields: Any) -> None:
        """Records an operation that began at `start` and has ended."""
        self.record_reply(self.record_request(kind, path, start=start), **fields)

    @contextlib.contextmanager
    def record(self, kind: str, path: str = "", **fields: Any) -> Iterator[JsonObject]:
        """Records the block as one operation, with the yielded object as its reply.

        An OSError ends the block, and becomes the reply's `error`.
        """
        request_id = self.record_request(kind, path, **fields)
        reply: JsonObject = {}
        try:
            yield reply
        except OSError as error:
            reply["error"] = str(error)
        self.record_reply(request_id, **reply)

    def _append(self, record: JsonObject) -> None:
        os.write(self._descriptor, json.dumps(record, separators=(",", ":")).encode() + b"\n")


def load_history(directory: Path) -> list[Operation]:
    """Returns the operations of all history files below `directory`, ordered by start."""
    history: list[Operation] = []
    for path in sorted(directory.rglob("*.jsonl")):
        client = path.name.rsplit(".", 2)[0]
        pending: dict[int, Operation] = {}
        with path.open() as lines:
            # A kill can cut off the last line.
            for record in (json.loads(line) for line in lines if line.endswith("\n")):
                request_id = record.pop("id")
                if "kind" in record:
                    operation = Operation(client, record.pop("kind"), record.pop("start"))
                    operation.path = record.pop("path")
                    pending[request_id] = operation
                    history.append(operation)
                else:
                    operation = pending.pop(request_id)
                    operation.end = record.pop("end")
                    operation.error = record.pop("error", "")
                operation.fields.update(record)
    return sorted(history, key=lambda operation: operation.start)
