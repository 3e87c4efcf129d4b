"""Fixtures of the mount tests."""

import subprocess
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest


@pytest.fixture
def directories(shared_mounts: tuple[Path, Path]) -> tuple[Path, Path]:
    """One new directory of the shared cluster, as seen through two mounts."""
    name = uuid.uuid4().hex
    (shared_mounts[0] / name).mkdir()
    return shared_mounts[0] / name, shared_mounts[1] / name


@pytest.fixture(params=["noleases", "leases"])
def roots(directories: tuple[Path, Path], request: pytest.FixtureRequest) -> tuple[Path, Path]:
    """The directory on the mount under test, and on the other mount."""
    first, second = directories
    return (second, first) if request.param == "leases" else (first, second)


@pytest.fixture
def mount_point(tmp_path: Path) -> Iterator[Path]:
    path = tmp_path / "mount"
    path.mkdir()
    yield path
    subprocess.run(["fusermount3", "-u", "-z", path], capture_output=True)
