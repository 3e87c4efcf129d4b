"""Makes the built Python package importable. Import it before fsspec, which reads entry points once."""

import sys

from harness import BUILD_DIRECTORY, Cluster

PACKAGE_DIRECTORY = BUILD_DIRECTORY / "python"
sys.path.insert(0, str(PACKAGE_DIRECTORY))

import fsspec  # noqa: E402
import ridgefs  # noqa: E402

__all__ = ["PACKAGE_DIRECTORY", "connect_file_system", "fsspec", "ridgefs"]


def connect_file_system(cluster: Cluster, **options: object) -> ridgefs.RidgeFileSystem:
    return ridgefs.RidgeFileSystem(config=str(cluster.config_path), **options)
