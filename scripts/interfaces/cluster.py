"""A temporary local cluster for a benchmark."""

import contextlib
import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

BUILD_DIRECTORY = Path(os.environ.get("RIDGE_BUILD_DIRECTORY", Path(__file__).parents[2] / "build")).resolve()


def run_program(*arguments: object) -> bytes:
    return subprocess.run(list(map(str, arguments)), stdout=subprocess.PIPE, check=True).stdout


def run_ridge(*arguments: object) -> bytes:
    return run_program(BUILD_DIRECTORY / "ridge", *arguments)


@contextlib.contextmanager
def start_cluster(parent_directory: Path, storage_count: int) -> Iterator[Path]:
    """Sets RIDGE_CONFIG, and returns a mount of the new cluster."""
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent_directory))).resolve()
        run_ridge("local", "up", directory / "cluster", "--storage", storage_count, "--tls")
        stack.callback(run_ridge, "local", "down", directory / "cluster")
        os.environ["RIDGE_CONFIG"] = str(directory / "cluster" / "ridge.toml")
        mount_point = directory / "mount"
        mount_point.mkdir()
        run_ridge("mount", mount_point)
        stack.callback(run_program, "fusermount3", "-uz", mount_point)
        yield mount_point
