"""The C API of include/ridge/ridge.h, through ctypes. Failures are OSError."""

import ctypes
import os
from ctypes import POINTER, byref, c_char_p, c_int, c_int64, c_size_t, c_uint32, c_uint64, c_void_p

from contents import decode_file_range
from deployment import Deployment

# Far below the default of 30 s, so that reads fail during short outages instead of outlasting them.
UNAVAILABLE_TIMEOUT_MS = 3000
_RIDGE_REMOVE = 6


class _Options(ctypes.Structure):
    _fields_ = [
        ("config_path", c_char_p),
        ("write_buffer_bytes", c_uint64),
        ("read_ahead_bytes", c_uint64),
        ("unavailable_timeout_ms", c_uint64),
        ("disables_leases", c_uint64),
        ("cache_bytes", c_uint64),
        ("enables_leases", c_uint64),
        ("reserved", c_uint64),
    ]


class _Request(ctypes.Structure):
    _fields_ = [("operation", c_uint32), ("flags", c_uint32), ("path", c_char_p), ("unused", c_uint64 * 11)]


class _ResultPrefix(ctypes.Structure):
    _fields_ = [
        ("error_number", c_int),
        ("error_message", c_char_p),
        ("user_data", c_void_p),
        ("attributes", c_uint64 * 7),
        ("data_size", c_uint64),
    ]


_SIGNATURES = {
    "connect": (c_int, POINTER(_Options), POINTER(c_void_p)),
    "execute": (c_int, c_void_p, POINTER(_Request), c_void_p),
    "put": (c_int, c_void_p, c_char_p, c_char_p, c_size_t),
    "get": (c_int, c_void_p, c_char_p, POINTER(POINTER(_ResultPrefix))),
    "get_data": (c_void_p, POINTER(_ResultPrefix)),
    "free_result": (None, POINTER(_ResultPrefix)),
    "get_error_message": (c_char_p,),
    "open": (c_int, c_void_p, c_char_p, c_int, c_uint32, POINTER(c_void_p)),
    "read": (c_int64, c_void_p, c_void_p, c_size_t, c_uint64),
    "write": (c_int, c_void_p, c_char_p, c_size_t, c_uint64),
    "truncate": (c_int, c_void_p, c_uint64),
    "punch_hole": (c_int, c_void_p, c_uint64, c_uint64),
    "sync": (c_int, c_void_p),
    "close": (c_int, c_void_p),
}


class LibraryClient:
    """One connection. Its file handles are integers, as those of MountClient are."""

    def __init__(self, deployment: Deployment, uses_cache: bool = True, uses_leases: bool = False) -> None:
        self._library = ctypes.CDLL(str(deployment.build_directory / "lib" / "libridge.so"))
        for name, (result_type, *argument_types) in _SIGNATURES.items():
            function = getattr(self._library, f"ridge_{name}")
            function.restype, function.argtypes = result_type, argument_types
        self._client = c_void_p()
        options = _Options(os.fsencode(deployment.config_path), 0, 0, UNAVAILABLE_TIMEOUT_MS,
                           cache_bytes=0 if uses_cache else 1, enables_leases=uses_leases)
        self._call("connect", byref(options), byref(self._client))

    def _call(self, name: str, *arguments: object) -> int:
        result: int = getattr(self._library, f"ridge_{name}")(*arguments)
        if result < 0:
            raise OSError(-result, self._library.ridge_get_error_message().decode(errors="replace"))
        return result

    def put_file(self, path: str, data: bytes) -> None:
        self._call("put", self._client, path.encode(), data, len(data))

    def get_file(self, path: str) -> bytes:
        result = POINTER(_ResultPrefix)()
        self._call("get", self._client, path.encode(), byref(result))
        data = ctypes.string_at(self._library.ridge_get_data(result), result.contents.data_size)
        self._library.ridge_free_result(result)
        return data

    def read_file_versions(self, path: str) -> list[int | None]:
        """A get must return all of one version."""
        return [decode_file_range(path, self.get_file(path), 0, reached_end=True)]

    def remove_file(self, path: str) -> None:
        self._call("execute", self._client, byref(_Request(_RIDGE_REMOVE, 0, path.encode())), None)

    def open_file(self, path: str, flags: int) -> int:
        file = c_void_p()
        self._call("open", self._client, path.encode(), flags, 0o644, byref(file))
        return file.value or 0

    def read_range(self, file: int, size: int, offset: int) -> bytes:
        buffer = ctypes.create_string_buffer(size)
        return ctypes.string_at(buffer, self._call("read", file, buffer, size, offset))

    def write_range(self, file: int, data: bytes, offset: int) -> None:
        self._call("write", file, data, len(data), offset)

    def truncate_file(self, file: int, size: int) -> None:
        self._call("truncate", file, size)

    def punch_hole(self, file: int, offset: int, size: int) -> None:
        self._call("punch_hole", file, offset, size)

    def sync_file(self, file: int) -> None:
        self._call("sync", file)

    def close_file(self, file: int) -> None:
        self._call("close", file)
