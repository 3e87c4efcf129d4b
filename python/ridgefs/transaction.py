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


class _ThreadLocal(threading.local):
    def __init__(self) -> None:
        self.idle_state = _ThreadState()  # For files opened with autocommit=False outside a transaction.
        self.joined_state: _ThreadState | None = None
        self.has_completed = False  # The thread has ended a transaction, so a further end is a repetition.
        self.pending_exit_count = 0  # The `with` blocks whose transaction it has ended before their exit.


class RidgeTransaction(Transaction):  # type: ignore[misc]
    """Ends even if a commit fails. A nested transaction commits with the outermost one of its thread.

    The writes of another thread are outside it, unless that thread calls `join`.
    """

    def __init__(self, fs: Any) -> None:
        self.fs = fs
        self._states: dict[threading.Thread, _ThreadState] = {}
        self._condition = threading.Condition()
        self._local = _ThreadLocal()

    def __enter__(self) -> RidgeTransaction:
        with self._condition:
            state = self._states.get(threading.current_thread())
            # As elsewhere in fsspec, a block directly after `start_transaction` ends that transaction.
            self.start(should_nest=state is not None and bool(state.block_count or state.files))
            self._get_state().block_count += 1
        return self

    def __exit__(self, exception_type: object, *details: object) -> None:
        if self._local.pending_exit_count > 0 and threading.current_thread() not in self._states:
            self._local.pending_exit_count -= 1
        else:
            self._end_innermost(exception_type is None, is_exit=True)

    @contextlib.contextmanager
    def join(self, thread: threading.Thread) -> Iterator[None]:
        """Makes the caller's writes in the block part of the transaction that `thread` has started."""
        with self._condition:
            if thread not in self._states:
                raise RuntimeError(f"thread {thread.name} has no transaction on this file system")
            previous_state, self._local.joined_state = self._local.joined_state, self._states[thread]
        try:
            yield
        finally:
            self._local.joined_state = previous_state

    def _get_state(self) -> _ThreadState:
        with self._condition:
            state = self._states.get(threading.current_thread(), self._local.joined_state)
            if state is not None and state not in self._states.values():
                raise RuntimeError("the transaction that this thread has joined has ended")
            return state or self._local.idle_state

    @property
    def is_active(self) -> bool:
        return threading.current_thread() in self._states or self._local.joined_state is not None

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
            yield None if state is self._local.idle_state else state.files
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
            state = self._get_state()
            if not self.is_active and self._states:
                if is_exit and len(self._states) == 1:  # The block was entered on another thread.
                    [state] = self._states.values()
                elif is_exit or not self._local.has_completed:
                    raise RuntimeError("only the thread that started a transaction may end it")
            if is_exit:
                state.block_count = max(state.block_count - 1, 0)
            elif state.block_count > len(state.first_file_indices):
                if threading.current_thread() not in self._states:
                    raise RuntimeError("cannot end the `with` block of another thread's transaction")
                state.block_count -= 1
                self._local.pending_exit_count += 1
            self._local.has_completed = True
            first_index = 0
            if state.first_file_indices:
                first_index = state.first_file_indices.pop()
                if commit:
                    return
            elif state is not self._local.idle_state:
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
