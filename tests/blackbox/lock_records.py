"""A mount that ends with locks leaves records for the next mount at its path, which a test never starts."""

import ctypes
import os
from pathlib import Path

_STRING_HASH_SEED = 0xC70F6907
# std::_Hash_bytes(), which implements the std::hash<std::string> of src/fuse/lock_records.cc.
_hash_bytes = ctypes.CFUNCTYPE(ctypes.c_size_t, ctypes.c_char_p, ctypes.c_size_t, ctypes.c_size_t)(
    ("_ZSt11_Hash_bytesPKvmm", ctypes.CDLL("libstdc++.so.6")))


def list_lock_records(mount_point: Path) -> list[Path]:
    """Sends no request to the mount."""
    path = os.fsencode(Path(os.path.realpath(mount_point.parent), mount_point.name))
    return list(Path("/dev/shm").glob(f"ridge-lock-{_hash_bytes(path, len(path), _STRING_HASH_SEED):x}-*"))


def remove_lock_records(mount_point: Path) -> None:
    for path in list_lock_records(mount_point):
        path.unlink(missing_ok=True)
