"""Fixtures of the integration tests. harness.py has the helper functions and the class Cluster."""

import contextlib
import os
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

pytest.register_assert_rewrite("harness")

from harness import Argument, Cluster, manage_cluster  # noqa: E402

MAX_WORKER_COUNT = 12
# Nearly all slow tests wait for timeouts.
MAX_SLOW_WORKER_COUNT = 24


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "slow: takes over 20 s, so only `make test-slow` runs it")


def pytest_xdist_auto_num_workers(config: pytest.Config) -> int:
    """Follows the CPU affinity, which pytest-xdist ignores if psutil is installed."""
    max_count = MAX_SLOW_WORKER_COUNT if config.option.markexpr == "slow" else MAX_WORKER_COUNT
    # Many tests wait for a timeout, so two more workers keep the cores busy.
    return min(len(os.sched_getaffinity(0)) + 2, max_count)


def start_nodes(
    cluster: Cluster, storage_count: int, meta_count: int, *options: Argument, shard_count: int = 8
) -> Cluster:
    cluster.run_local(
        "up", "--storage", storage_count, "--meta", meta_count, "--meta-threads", 2, "--shards", shard_count,
        *options
    )
    return cluster


@pytest.fixture
def start_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[..., Cluster]]:
    """Starts clusters for one test: start_cluster("--capacity", "64M", storage_count=4, meta_count=3)."""
    with contextlib.ExitStack() as stack:

        def start(
            *options: Argument, storage_count: int = 12, meta_count: int = 1, shard_count: int = 8,
            has_trash: bool = False
        ) -> Cluster:
            cluster = stack.enter_context(manage_cluster(tmp_path_factory.mktemp("cluster")))
            start_nodes(cluster, storage_count, meta_count, *options, shard_count=shard_count)
            if not has_trash:  # Many of these tests expect a deletion to free space.
                cluster.run("policy", "set", "ridge:/", "--trash", 0)
            return cluster

        yield start


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """12 storage servers (8+2 by default) and 3 metadata nodes, for tests that inject no faults."""
    with manage_cluster(tmp_path_factory.mktemp("shared-cluster")) as cluster:
        yield start_nodes(cluster, 12, 3)


@pytest.fixture
def store_directory(shared_cluster: Cluster) -> str:
    """A new directory of `shared_cluster`, as an absolute path without "ridge:"."""
    path = f"/{uuid.uuid4().hex}"
    shared_cluster.run("mkdir", f"ridge:{path}")
    return path


@pytest.fixture(scope="session")
def shared_mounts(shared_cluster: Cluster) -> tuple[Path, Path]:
    """Two mounts of `shared_cluster`. The first has MOUNT_MODE, and the second always uses leases."""
    return shared_cluster.mount(), shared_cluster.mount("-o", "leases")
