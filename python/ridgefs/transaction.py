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
        self.block_count = 0  # The transactions that a `with` block will end.


class _ThreadHistory(threading.local):
    """Keeps a repeated end of a thread's transaction from ending that of another thread."""

    has_completed = False  # The thread has ended a transaction, and has not written in one since.
    pending_exit_count = 0  # The `with` blocks whose transaction it has ended before their exit.


class RidgeTransaction(Transaction):  # type: ignore[misc]
    """Ends even if a commit fails. A nested transaction commits with the outermost one of its thread.

    A thread that has not started one joins that of another thread, as fsspec's users expect of a worker.
    """

    def __init__(self, fs: Any) -> None:
        self.fs = fs
        self._states: dict[threading.Thread, _ThreadState] = {}
        self._idle_state = _ThreadState()  # For files opened with autocommit=False outside a transaction.
        self._condition = threading.Condition()
        self._history = _ThreadHistory()

    def __enter__(self) -> RidgeTransaction:
        with self._condition:
            state = self._states.get(threading.current_thread())
            # As elsewhere in fsspec, a block directly after `start_transaction` ends that transaction.
            self.start(should_nest=state is not None and bool(state.block_count or state.files))
            self._get_state().block_count += 1
        return self

    def __exit__(self, exception_type: object, *details: object) -> None:
        if self._history.pending_exit_count > 0 and threading.current_thread() not in self._states:
            self._history.pending_exit_count -= 1
        else:
            self._end_innermost(exception_type is None, is_exit=True)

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
            if state is not self._idle_state:
                self._history.has_completed = False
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
        self._end_innermost(commit, is_exit=False)

    def _end_innermost(self, commit: bool, is_exit: bool) -> None:
        with self._condition:
            is_own = threading.current_thread() in self._states
            if self._states and not (is_own or is_exit or commit) and self._history.has_completed:
                return
            state = self._get_state()
            if is_exit:
                state.block_count = max(state.block_count - 1, 0)
            elif state.block_count > len(state.first_file_indices):
                if not is_own:
                    if commit:
                        return
                    raise RuntimeError("cannot roll back the `with` block of another thread's transaction")
                state.block_count -= 1
                self._history.pending_exit_count += 1
            self._history.has_completed = True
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
