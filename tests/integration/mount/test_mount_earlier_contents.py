"""Earlier contents that `mirror split` or `lost restore` bring back keep their permissions and their flag."""

import mmap
import os
import stat

import pytest
from harness import wait_until


def overwrite_by_mapping(path, other_path):
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 6) as mapping:
        mapping[:] = b"public"
        os.fchmod(file.fileno(), 0o644)


def overwrite_beside_other_mount(path, other_path):
    with path.open("r+b", buffering=0) as file:
        file.write(b"public")
        other_path.chmod(0o644)


def restore_after_loss(cluster, path):
    """Destroys the only copy of the present contents."""
    [mirror] = [mirror for mirror in cluster.get_layout(path)["mirrors"] if mirror["state"] == "in-sync"]
    cluster.run_local("wipe", *mirror["servers"])
    cluster.run_local("up")
    cluster.run("repair", "wait", "--timeout", "2m", exit_code=3)
    cluster.run("lost", "restore", f"ridge:{path}")


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(storage_count=4)
    cluster.run("policy", "set", "ridge:/", "-N", 2)
    return cluster


@pytest.mark.parametrize("command", ["split", "restore"])
@pytest.mark.parametrize("overwrite", [overwrite_by_mapping, overwrite_beside_other_mount])
def test_unsaved_overwrite_precedes_a_chmod(cluster, overwrite, command):
    path, other_path = cluster.mount() / "file", cluster.mount() / "file"
    path.touch(mode=0o600)
    path.write_bytes(b"SECRET")
    cluster.wait_for_resync()
    cluster.run("resync", "pause")
    overwrite(path, other_path)
    if command == "split":
        [mirror] = [mirror for mirror in cluster.get_layout("/file")["mirrors"] if mirror["state"] == "stale"]
        cluster.run("mirror", "split", "--mirror-id", mirror["id"], "-f", "ridge:/old", "ridge:/file")
        path = path.with_name("old")
    else:
        restore_after_loss(cluster, "/file")
    assert (path.read_bytes(), stat.S_IMODE(path.stat().st_mode)) == (b"SECRET", 0o600)


def test_store_of_another_mount_precedes_a_chmod(cluster):
    path, other_path = cluster.mount() / "file", cluster.mount() / "file"
    path.touch(mode=0o600)
    path.write_bytes(b"SECRET")
    cluster.wait_for_resync()
    cluster.run("resync", "pause")
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 6) as mapping:
        mapping[:] = b"public"
        other_path.chmod(0o644)
    restore_after_loss(cluster, "/file")
    assert (path.read_bytes(), stat.S_IMODE(path.stat().st_mode)) == (b"SECRET", 0o600)


def test_split_before_the_sync_of_another_mounts_store(cluster):
    path, other_path = cluster.mount() / "file", cluster.mount() / "file"
    path.touch(mode=0o600)
    path.write_bytes(b"SECRET")
    cluster.wait_for_resync()
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 6) as mapping:
        mapping[:] = b"public"
        other_path.chmod(0o644)
        cluster.run("mirror", "split", "--mirror-id", 2, "-f", "ridge:/old", "ridge:/file")
    assert stat.S_IMODE(path.with_name("old").stat().st_mode) == 0o600


@pytest.mark.parametrize("is_dismissed", [False, True])
def test_restore_brings_back_the_flag_of_replaced_contents(cluster, is_dismissed):
    directory = cluster.mount() / "limited"
    directory.mkdir()
    (directory / "log").write_bytes(b"saved")
    with pytest.raises(OSError, match="quota exceeded"), open(directory / "log", "r+b", buffering=0) as log:
        cluster.run("quota", "set", "ridge:/limited", "--bytes", "1M")
        log.write(bytes(2 << 20))
    wait_until(lambda: "failed_save" in cluster.get_layout("/limited/log"), "the file is flagged")
    saved_contents = cluster.read_file("/limited/log")
    if is_dismissed:
        cluster.run("lost", "dismiss", "ridge:/limited/log")
    cluster.wait_for_resync()
    cluster.run("resync", "pause")
    cluster.write_file("/limited/log", b"new")
    assert "failed_save" not in cluster.get_layout("/limited/log")
    restore_after_loss(cluster, "/limited/log")
    assert cluster.read_file("/limited/log") == saved_contents
    assert cluster.get_layout("/limited/log").get("failed_save") == (None if is_dismissed else "writes")
    assert cluster.get_status()["failed_save_file_count"] == (not is_dismissed)


def test_private_append_precedes_the_truncation_of_another_mount(cluster):
    path, other_path = cluster.mount() / "file", cluster.mount() / "file"
    path.touch(mode=0o600)
    with path.open("r+b", buffering=0) as file, other_path.open("ab", buffering=0) as other_file:
        other_file.write(b"SECRET")
        file.truncate(0)
        file.write(b"public")
        os.fchmod(file.fileno(), 0o644)
    assert cluster.read_file("/file") == b"public"
