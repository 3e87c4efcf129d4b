"""The transactions of a RidgeFileSystem."""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Iterator
from typing import Any

from fsspec.transaction import Transaction


class LayeredFile:
    """An unnamed binary file, and the compression and text layers above it, which have their own buffers."""

    def __init__(self, file: Any) -> None:
        self.layers = [file]

    def close(self) -> None:
        with contextlib.ExitStack() as stack:
            for layer in self.layers:
                # A text layer has no buffer after `detach`.
                if getattr(layer, "buffer", layer) is not None:
                    stack.callback(layer.close)

    def commit(self) -> None:
        self.layers[0].commit()

    def discard(self) -> None:
        try:
            self.close()
        finally:
            self.layers[0].discard()


class _ThreadState:
    """The transaction that one thread has started, and those nested in it."""

    def __init__(self) -> None:
        self.files: list[Any] = []
        self.first_file_indices: list[int] = []  # One for each nested transaction.
        self.call_count = 0  # The calls in progress that add files, on any thread.


class RidgeTransaction(Transaction):  # type: ignore[misc]
    """Ends even if a commit fails. A nested transaction commits with the outermost one of its thread.

    A thread that has not started one joins that of another thread, as fsspec's users expect of a worker.
    """

    def __init__(self, fs: Any) -> None:
        self.fs = fs
        self._states: dict[threading.Thread, _ThreadState] = {}
        self._idle_state = _ThreadState()  # For files opened with autocommit=False outside a transaction.
        self._condition = threading.Condition()

    def __exit__(self, exception_type: object, *details: object) -> None:
        self.complete(commit=exception_type is None)

    def _get_state(self) -> _ThreadState:
        with self._condition:
            if threading.current_thread() in self._states:
                return self._states[threading.current_thread()]
            if len(self._states) > 1:
                raise RuntimeError(f"{len(self._states)} other threads have a transaction on this file "
                                   "system; start one on this thread, or use another instance")
            return next(iter(self._states.values()), self._idle_state)

    @property
    def is_active(self) -> bool:
        return bool(self._states)

    @property
    def files(self) -> list[Any]:
        return self._get_state().files

    @contextlib.contextmanager
    def track_call(self) -> Iterator[list[Any] | None]:
        """Yields the caller's `files`, or None outside a transaction. A commit waits for the block to end."""
        with self._condition:
            state = self._get_state()
            state.call_count += 1
        try:
            yield None if state is self._idle_state else state.files
        finally:
            with self._condition:
                state.call_count -= 1
                self._condition.notify_all()

    def start(self, should_nest: bool = True) -> None:
        with self._condition:
            state = self._states.get(threading.current_thread())
            if state is None:
                self._states[threading.current_thread()] = _ThreadState()
            elif should_nest:
                state.first_file_indices.append(len(state.files))

    def discard_own_state(self) -> None:
        while threading.current_thread() in self._states:
            self.complete(commit=False)

    def complete(self, commit: bool = True) -> None:
        with self._condition:
            state = self._get_state()
            first_index = 0
            if state.first_file_indices:
                first_index = state.first_file_indices.pop()
                if commit:
                    return
            elif state is not self._idle_state:
                self._states = {thread: other for thread, other in self._states.items() if other is not state}
                self._condition.wait_for(lambda: state.call_count == 0 or not commit)
            files = state.files[first_index:]
            del state.files[first_index:first_index + len(files)]
        try:
            if commit:
                # All files are saved before the first gets its name.
                for file in files:
                    file.close()
                for file in files:
                    file.commit()
        finally:
            for file in files:
                with contextlib.suppress(OSError):
                    file.discard()
