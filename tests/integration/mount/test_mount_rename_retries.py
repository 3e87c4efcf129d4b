"""Calls through moved directories that must not depend on a retry which the kernel has used or delayed."""

import errno
import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from harness import repeat_in_background
from mount_support import mount_in_foreground, open_descriptor, pause_processes, start_python
from test_mount_move_beside_rename import RENAMER_SCRIPT

CALLER_COUNT = 8
PATH_DEPTH = 16
# Longer than kRetryTime.
PAUSE_S = 2.2


def try_rename(source: Path | str, target: Path | str, source_descriptor: int | None = None,
               target_descriptor: int | None = None) -> str:
    try:
        os.rename(source, target, src_dir_fd=source_descriptor, dst_dir_fd=target_descriptor)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "renamed"


@pytest.mark.parametrize("mode", ["noleases", "leases"])
def test_rename_to_the_same_name_outlasts_a_pause(start_cluster, mount_point, mode: str) -> None:
    """The two paths lead through two nodes of the parent, and the kernel has an entry of the target."""
    cluster = start_cluster(storage_count=1)
    mount_process, other_root = mount_in_foreground(cluster, mount_point, "-o", mode), cluster.mount()
    results = set()
    with ExitStack() as stack:
        for index in range(CALLER_COUNT):
            (other_root / f"old/{index}/name").mkdir(parents=True)
            parent = stack.enter_context(open_descriptor(mount_point / f"old/{index}", os.O_RDONLY))
            (other_root / f"old/{index}").rename(other_root / str(index))
            # The lookup of a rename's last name returns a second node.
            (mount_point / str(index)).rename(mount_point / str(index))

            def rename_to_same_name(path=mount_point / f"{index}/name", parent=parent) -> None:
                path.stat()
                results.add(try_rename("name", path, parent))

            stack.enter_context(repeat_in_background(rename_to_same_name))
        for _ in range(2):
            time.sleep(0.3)
            with pause_processes(mount_process.pid):
                time.sleep(PAUSE_S)
    assert all(os.listdir(other_root / str(index)) == ["name"] for index in range(CALLER_COUNT))
    assert results == {"renamed"}


def test_walk_that_repeats_after_a_failed_move_is_not_refused(start_cluster) -> None:
    """The kernel has a leased name below the moved directory, in a child that is no longer there."""
    cluster = start_cluster(storage_count=1)
    root, other_root = cluster.mount("-o", "leases"), cluster.mount()
    with start_python(RENAMER_SCRIPT, root, True) as renamer:
        assert renamer.stdout.readline() == "ready\n"
        for index in range(5):
            top, other_top = root / str(index), other_root / str(index)
            for path in ("moved/child/leased", "moved/source", "new"):
                (other_top / path).mkdir(parents=True)
            with open_descriptor(top / "moved/child", os.O_RDONLY) as child:
                (other_top / "moved/child").rename(other_top / "child")
                (other_top / "moved").rename(other_top / "new/moved")
                for _ in range(20):
                    os.stat("leased", dir_fd=child)
                assert try_rename(top / "new/moved/source", top / "target") == "renamed"
            assert (other_top / "target").is_dir()


@pytest.mark.parametrize("mode", ["noleases", "leases"])
def test_retry_after_a_failed_move_outlasts_a_pause(start_cluster, mount_point, mode: str) -> None:
    """Each component of a path has moved. A second failed move would give ESTALE to the caller."""
    cluster = start_cluster(storage_count=1)
    mount_process, other_root = mount_in_foreground(cluster, mount_point, "-o", mode), cluster.mount()
    paths = []
    for index in range(3 * CALLER_COUNT):
        path = Path(str(index))
        (other_root / path).mkdir()
        # The first walk ends while the others are still repeated.
        for depth in range(PATH_DEPTH if index else PATH_DEPTH // 2):
            old_path, path = f"old/{index}-{depth}", path / "moved"
            (mount_point / old_path).mkdir(parents=True)
            (other_root / old_path).rename(other_root / path)
        paths.append(mount_point / path)
    with ExitStack() as stack:
        # With a waiter, the kernel's rename mutex is never free.
        for name in ("first", "second"):
            (mount_point / name).mkdir()
            renamer = stack.enter_context(start_python(RENAMER_SCRIPT, mount_point / name, True))
            assert renamer.stdout.readline() == "ready\n"
        listings = stack.enter_context(ThreadPoolExecutor(CALLER_COUNT)).map(os.listdir, paths)
        assert next(listings) == []
        with pause_processes(mount_process.pid):
            time.sleep(PAUSE_S)
        assert list(listings) == [[]] * (len(paths) - 1)


@pytest.mark.parametrize("lease_age_s", [0.2, 0.3, 0.4])
def test_retry_after_a_possible_race_is_not_refused(start_cluster, mount_point, lease_age_s: float) -> None:
    """The source had a leased name above the target, and has moved during a pause of the mount."""
    cluster = start_cluster(storage_count=1)
    mount_process, other_root = mount_in_foreground(cluster, mount_point, "-o", "leases"), cluster.mount()
    tops = [str(index) for index in range(CALLER_COUNT)]
    parents = ("new", "old/moved/child")
    with ExitStack() as stack:
        descriptors = []
        for top in tops:
            for parent in parents:
                (other_root / top / parent).mkdir(parents=True)
            descriptors.append([stack.enter_context(open_descriptor(mount_point / top / parent, os.O_RDONLY))
                                for parent in parents])
        pool = stack.enter_context(ThreadPoolExecutor(CALLER_COUNT))
        for top, parent in 5 * list(itertools.product(tops, parents)):
            (mount_point / top / parent).stat()
        time.sleep(lease_age_s)
        with pause_processes(mount_process.pid):
            list(pool.map(lambda top: (other_root / top / "old/moved").rename(other_root / top / "new/moved"),
                          tops))
            results = pool.map(lambda pair: try_rename("moved", "target", *pair), descriptors)
            time.sleep(0.8)
        assert set(results) == {"EINVAL"}
