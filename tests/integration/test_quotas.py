"""`ridge quota`, and the filters of `ridge find` for purging."""

import errno
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import Cluster

MIB = 1 << 20


def get_usage(cluster: Cluster, path: str) -> tuple[int, int]:
    [report] = cluster.run_json("quota", "get", f"ridge:{path}")
    return report["used_bytes"], report["file_count"]


def is_within_quota(function: Callable[..., object], *arguments: object) -> bool:
    try:
        function(*arguments)
    except OSError as error:
        assert error.errno == errno.EDQUOT
        return False
    return True


def test_concurrent_writers_fill_a_quota_exactly(shared_cluster: Cluster, shared_mounts: tuple[Path, Path],
                                                 store_directory: str) -> None:
    trees = [mount / store_directory[1:] for mount in shared_mounts]
    for index in range(8):
        (trees[0] / str(index)).mkdir()
    shared_cluster.run("quota", "set", trees[0], "--bytes", "4M")
    paths = [trees[index % 2] / str(index % 8) / f"file-{index}" for index in range(96)]
    with ThreadPoolExecutor(16) as pool:
        results = list(pool.map(lambda path: is_within_quota(path.write_bytes, b"x" * 65536), paths))
    assert sum(results) == 64
    assert get_usage(shared_cluster, store_directory)[0] == 4 * MIB
    refusal = shared_cluster.run("cp", "-", f"ridge:{store_directory}/copy", stdin=b"x", exit_code=3)
    assert b"quota exceeded" in refusal.stderr

    path = paths[results.index(True)]
    assert not is_within_quota(os.truncate, path, 65537)
    path.write_bytes(b"y" * 65536)
    path.unlink()
    (trees[1] / "replacement").write_bytes(b"z" * 65536)
    shared_cluster.run("quota", "remove", trees[0])
    (trees[1] / "unlimited").write_bytes(b"z")


def test_file_limit_covers_directories_moves_and_nested_quotas(
    shared_cluster: Cluster, shared_mounts: tuple[Path, Path], store_directory: str
) -> None:
    outside = shared_mounts[0] / store_directory[1:]
    inner = outside / "outer" / "inner"
    inner.mkdir(parents=True)
    (outside / "pair").mkdir()
    for path in (outside / "pair" / "file", outside / "file"):
        path.touch()
    shared_cluster.run("quota", "set", inner.parent, "--files", 3)
    shared_cluster.run("quota", "set", inner, "--files", 100)
    (inner / "second").touch()
    assert not is_within_quota(os.rename, outside / "pair", inner / "pair")
    (inner / "third").mkdir()
    assert not is_within_quota((inner / "new").touch)
    assert not is_within_quota(os.mkdir, inner / "new")
    for function in (os.rename, os.link, os.symlink):
        assert not is_within_quota(function, outside / "file", inner / "new")
    os.rename(inner / "second", inner.parent / "second")
    assert get_usage(shared_cluster, f"{store_directory}/outer") == (0, 3)


def test_replacing_rename_into_a_full_tree_is_refused(shared_cluster: Cluster, store_directory: str) -> None:
    source, tree = (f"{store_directory}/{name}" for name in ("source", "tree"))
    shared_cluster.write_file(source, b"x" * 100)
    # Successive directories are on different shards, so some replaced file is on another shard than `source`.
    for index in range(3):
        shared_cluster.run("mkdir", "-p", f"ridge:{tree}/{index}")
        shared_cluster.write_file(f"{tree}/{index}/file", b"x")
    shared_cluster.run("quota", "set", f"ridge:{tree}", "--bytes", 50)
    for index in range(3):
        refusal = shared_cluster.run("mv", f"ridge:{source}", f"ridge:{tree}/{index}/file", exit_code=3)
        assert b"quota exceeded" in refusal.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change owners")
def test_usage_follows_moves_links_owners_crashes_and_restores(start_cluster: Callable[..., Cluster],
                                                               tmp_path: Path) -> None:
    cluster = start_cluster(storage_count=2)
    root = cluster.mount()
    (root / "a/run/step").mkdir(parents=True)
    (root / "b").mkdir()
    (root / "a/run/step/data").write_bytes(b"x" * 1000)
    (root / "a/linked").write_bytes(b"x" * 30)
    cluster.run("quota", "set", "ridge:/a", "ridge:/b", "--bytes", 2000)
    assert get_usage(cluster, "/a") == (1030, 4)
    assert get_usage(cluster, "/a/run") == (1000, 2)
    os.link(root / "a/linked", root / "b/linked")
    os.rename(root / "a/run", root / "b/run")
    assert [get_usage(cluster, path) for path in ("/a", "/b")] == [(30, 1), (1000, 3)]
    os.unlink(root / "a/linked")
    os.chown(root / "b/linked", 1234, -1)

    def check_usage() -> None:
        assert [(row["path"], row["used_bytes"], row["limit_bytes"]) for row in
                cluster.run_json("quota", "list")] == [("/b", 1030, 2000), ("/a", 0, 2000)]
        assert [(row["uid"], row["used_bytes"], row["file_count"]) for row in
                cluster.run_json("quota", "list", "--owners")] == [(0, 1000, 5), (1234, 30, 1)]
        (tmp_path / "large").write_bytes(b"x" * 971)
        cluster.run("cp", tmp_path / "large", "ridge:/b/run/step", exit_code=3)

    check_usage()
    cluster.run("backup", "create", tmp_path / "backup")
    cluster.run_local("kill", "meta-0")
    cluster.run_local("up")
    check_usage()
    cluster.run("mv", "ridge:/b/run", "ridge:/a/run")
    cluster.run_local("wipe", "meta-0")
    cluster.run("backup", "restore", tmp_path / "backup", "--config", cluster.directory / "node.toml",
                "--name", "meta-0", "--data", cluster.directory / "meta-0")
    cluster.run_local("up")
    check_usage()
    cluster.run("fsck")


def test_find_selects_files_to_purge(shared_cluster: Cluster, shared_mounts: tuple[Path, Path],
                                     store_directory: str) -> None:
    directory = shared_mounts[0] / store_directory[1:]
    for name, size, age_days in (("old.nc", 2048, 40), ("old\n.log", 10, 40), ("new.nc", 1024, 1)):
        (directory / name).write_bytes(b"x" * size)
        os.utime(directory / name, (0, time.time() - age_days * 86400))

    def find_names(*options: str) -> set[str]:
        return {Path(row["path"]).name for row in shared_cluster.run_json("find", directory, *options)}

    assert find_names("--newer-than", "30d") == {"new.nc"}
    assert find_names("--older-than", "30d", "--name", "*.nc") == {"old.nc"}
    assert find_names("--min-size", "1K", "--max-size", "1K", "--owner", str(os.geteuid())) == {"new.nc"}
    assert find_names("--owner", str(os.geteuid() + 1)) == set()
    shared_cluster.run("find", directory, "--owner", "no such user", exit_code=2)
    paths = shared_cluster.run("find", directory, "--older-than", "30d", "-0").stdout
    shared_cluster.run("rm", "-0", "--files-from", "-", stdin=paths)
    assert os.listdir(directory) == ["new.nc"]


def test_tree_that_changes_during_its_moves_keeps_its_usage(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=2)
    mover, writer = cluster.mount(), cluster.mount()
    for name in ("left", "right"):
        (mover / name).mkdir()
        cluster.run("quota", "set", f"ridge:/{name}")
    (mover / "left/moved/inner").mkdir(parents=True)
    descriptor = os.open(writer / "left/moved/inner", os.O_DIRECTORY)

    def add_directory(index: int) -> None:
        os.mkdir(f"new-{index}", dir_fd=descriptor)
        os.symlink("target", f"new-{index}/link", dir_fd=descriptor)
        os.rename(f"new-{index}", str(index), src_dir_fd=descriptor, dst_dir_fd=descriptor)

    source, destination = "left", "right"
    with ThreadPoolExecutor(2) as pool:
        for count in range(8, 328, 8):
            results = pool.map(add_directory, range(count - 8, count))
            (mover / source / "moved").rename(mover / destination / "moved")
            list(results)
            assert get_usage(cluster, f"/{source}")[1] == 0
            assert get_usage(cluster, f"/{destination}")[1] == 2 + 2 * count
            source, destination = destination, source
    os.close(descriptor)
    cluster.run("fsck")
