"""One native client for each configuration and process, and batches of requests to it."""

from __future__ import annotations

import atexit
import os
import threading
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any, NamedTuple

from ridgefs import _binding

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer


class ConnectError(Exception):
    """The configuration is unusable, or the cluster is unreachable. `__cause__` is the OSError.

    It is not an OSError, so that a missing configuration file cannot be mistaken for a missing stored file.
    """


class Request(NamedTuple):
    """The fields of a ridge_request."""

    operation: int
    path: bytes
    flags: int = 0
    offset: int = 0
    size: int = 0
    data: ReadableBuffer = b""
    new_path: bytes = b""


class Settings(NamedTuple):
    """The fields of ridge_options. Empty and zero values select the defaults."""

    config_path: str
    unavailable_timeout_ms: int
    uses_leases: bool
    cache_bytes: int


_clients: dict[Settings, _binding.Client] = {}
_clients_lock = threading.Lock()


def _forget_inherited_clients() -> None:
    global _clients_lock
    _clients_lock = threading.Lock()
    _clients.clear()


os.register_at_fork(after_in_child=_forget_inherited_clients)
atexit.register(_clients.clear)


def encode_path(path: str) -> bytes:
    """Names that are not UTF-8 round-trip as surrogate escapes, whatever the locale."""
    return path.encode("utf-8", "surrogateescape")


def decode_name(name: bytes) -> str:
    return name.decode("utf-8", "surrogateescape")


def get_client(settings: Settings) -> _binding.Client:
    """Connects on first use, and again in a forked child."""
    with _clients_lock:
        if settings not in _clients:
            try:
                _clients[settings] = _binding.connect(
                    os.fsencode(settings.config_path), settings.unavailable_timeout_ms,
                    settings.uses_leases, settings.cache_bytes)
            except OSError as error:
                raise ConnectError(error.strerror) from error
        return _clients[settings]


def execute_requests(settings: Settings, requests: Iterable[Request]) -> list[Any]:
    """Runs `requests` concurrently. Returns, in order, the value or the OSError of each."""
    return get_client(settings).execute_requests(tuple(requests))


def raise_first_error(values: list[Any]) -> list[Any]:
    for value in values:
        if isinstance(value, OSError):
            raise value
    return values
