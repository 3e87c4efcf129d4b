"""Puts a node's directory on an ext4 file system of its own. It needs root."""

import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

FS_IOC_SHUTDOWN = 0x8004587D
SHUTDOWN_WITHOUT_LOG_FLUSH = 2

requires_loop_devices = pytest.mark.skipif(
    not os.access("/dev/loop-control", os.W_OK), reason="mounting an image needs root and loop devices"
)


@contextlib.contextmanager
def move_to_disk_image(directory: Path, image_path: Path, size_bytes: int) -> Iterator[None]:
    """The node must be stopped. The disk is freed once the block has ended and the node has stopped."""
    with image_path.open("wb") as image:
        image.truncate(size_bytes)
    subprocess.run(["/sbin/mkfs.ext4", "-q", "-m", "0", "-d", directory, image_path], check=True)
    shutil.rmtree(directory)
    directory.mkdir()
    subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)
    try:
        image_path.unlink()
        (directory / "lost+found").rmdir()
        yield
    finally:
        subprocess.run(["umount", "--lazy", "--no-canonicalize", directory], check=True)


def shut_down_file_system(directory: Path) -> None:
    """From now on, every open, read and write fails with EIO."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
    finally:
        os.close(descriptor)
