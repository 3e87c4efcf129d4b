"""The methods of LibraryClient, as system calls on a mount of its own."""

import ctypes
import os
import subprocess
import time
import uuid
from pathlib import Path, PurePosixPath

from contents import BLOCK_BYTES, decode_file_range
from deployment import Deployment
from workload import TEMPORARY

# The kernel passes a read of this size to the mount as one request.
_READ_BYTES = 30 * BLOCK_BYTES
_FALLOC_FL_KEEP_SIZE = 1
_FALLOC_FL_PUNCH_HOLE = 2
_LIBC = ctypes.CDLL(None, use_errno=True)


def unmount(mount_point: Path) -> None:
    """Succeeds if `mount_point` is not mounted. The processes that used it must have ended."""
    subprocess.run(["fusermount3", "-u", "-z", mount_point], capture_output=True, timeout=60)


class MountClient:
    """The mount's process is a child, so a signal to the process group reaches both."""

    def __init__(self, deployment: Deployment, mount_point: Path, *options: str) -> None:
        self._root = str(mount_point)
        process = subprocess.Popen(deployment.make_command("mount", "--foreground", *options, mount_point))
        while not os.path.ismount(mount_point):
            if process.poll() is not None:
                raise OSError(f"ridge mount exited with {process.returncode}")
            time.sleep(0.05)

    def put_file(self, path: str, data: bytes) -> None:
        """Writes a new file in another directory, and renames it over `path`."""
        temporary_path = f"{self._root}{PurePosixPath(path).parents[1]}/{TEMPORARY}/{uuid.uuid4().hex}"
        with open(temporary_path, "xb") as file:
            file.write(data)
        os.rename(temporary_path, self._root + path)

    def get_file(self, path: str) -> bytes:
        return b"".join(self._read_pieces(path))

    def read_file_versions(self, path: str) -> list[int | None]:
        """A put can land between two read calls, so each call may return another version."""
        versions = [
            decode_file_range(path, piece, index * _READ_BYTES, reached_end=len(piece) < _READ_BYTES)
            for index, piece in enumerate(self._read_pieces(path))
            if piece or index == 0
        ]
        return list(dict.fromkeys(versions))

    def _read_pieces(self, path: str) -> list[bytes]:
        with open(self._root + path, "rb", buffering=0) as file:
            pieces = [file.read(_READ_BYTES)]
            while len(pieces[-1]) == _READ_BYTES:
                pieces.append(file.read(_READ_BYTES))
        return pieces

    def remove_file(self, path: str) -> None:
        os.unlink(self._root + path)

    def open_file(self, path: str, flags: int) -> int:
        return os.open(self._root + path, flags, 0o644)

    def read_range(self, file: int, size: int, offset: int) -> bytes:
        return os.pread(file, size, offset)

    def write_range(self, file: int, data: bytes, offset: int) -> None:
        written_bytes = os.pwrite(file, data, offset)
        if written_bytes != len(data):
            raise OSError(f"pwrite wrote {written_bytes} of {len(data)} bytes")

    def truncate_file(self, file: int, size: int) -> None:
        os.ftruncate(file, size)

    def punch_hole(self, file: int, offset: int, size: int) -> None:
        mode = _FALLOC_FL_KEEP_SIZE | _FALLOC_FL_PUNCH_HOLE
        if _LIBC.fallocate(file, mode, ctypes.c_int64(offset), ctypes.c_int64(size)) != 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))

    def sync_file(self, file: int) -> None:
        os.fsync(file)

    def close_file(self, file: int) -> None:
        os.close(file)
