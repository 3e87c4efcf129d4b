"""The transactions of a RidgeFileSystem."""

from __future__ import annotations

import contextlib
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


class RidgeTransaction(Transaction):  # type: ignore[misc]
    """Ends even if a commit fails. A nested transaction commits with the outermost one."""

    def __init__(self, fs: Any) -> None:
        self.fs = fs
        self.is_active = False
        self.files: list[Any] = []
        self._first_file_indices: list[int] = []  # One for each level of nesting.

    def __exit__(self, exception_type: object, *details: object) -> None:
        self.complete(commit=exception_type is None)

    def start(self) -> None:
        self._first_file_indices.append(len(self.files))
        self.is_active = True

    def complete(self, commit: bool = True) -> None:
        first_index = self._first_file_indices.pop() if self._first_file_indices else 0
        self.is_active = bool(self._first_file_indices)
        if commit and self._first_file_indices:
            return
        files = self.files[first_index:]
        del self.files[first_index:]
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
