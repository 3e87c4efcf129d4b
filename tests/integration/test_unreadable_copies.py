"""A copy that is corrupt or on a dead disk does not count, although no client has read it."""

import pytest
from disk_images import move_to_disk_image, requires_loop_devices, shut_down_file_system
from file_trees import corrupt_stored_bytes, make_bytes, read_files, write_files
from harness import wait_until

FAILURE_KEYS = ("failed_disks", "down_servers", "failed_servers")


@pytest.mark.parametrize("action", ["delete", "split"])
def test_last_intact_copy_is_not_removed(start_cluster, action):
    cluster = start_cluster(storage_count=3)
    contents = make_bytes(100_000)
    cluster.write_file("/file", contents)
    cluster.wait_for_resync()
    [server] = cluster.get_layout("/file")["mirrors"][1]["servers"]
    assert corrupt_stored_bytes(cluster.directory / server, contents[5000:5032]) == 1
    [result] = cluster.run_json("mirror", action, "--mirror-id", 1, "ridge:/file", exit_code=3)
    assert result["result"] == "refused"
    assert cluster.read_file("/file") == contents

    command = ["mirror", action, "--mirror-id", 1, "ridge:/file"]
    wait_until(lambda: cluster.run(*command, exit_code=None).returncode == 0, "mirror 2 is repaired")
    assert cluster.read_file("/file") == contents


@requires_loop_devices
def test_dead_disk_does_not_count_and_is_repaired(start_cluster, tmp_path):
    cluster = start_cluster("--capacity", "128M", "--failure-delay", "5s", storage_count=3)
    cluster.run("policy", "set", "ridge:/", "-N", 2, "--sync", "immediate")
    files = write_files(tmp_path / "source", 60)
    for name in ("kept", "reduced"):
        cluster.run("cp", "-r", tmp_path / "source", f"ridge:/{name}")
    cluster.wait_for_resync()
    cluster.run_local("kill", "storage-0")
    disk = cluster.directory / "storage-0/target-0"
    with move_to_disk_image(disk, tmp_path / "image", 400 << 20):
        cluster.run_local("start", "storage-0")
        cluster.run("repair", "wait", "--timeout", "2m")
        removals = [(layout["path"], 3 - mirror["id"])
                    for layout in cluster.run_json("layout", "-r", "ridge:/reduced")
                    for mirror in layout["mirrors"] if mirror["servers"] == ["storage-0"]]
        shut_down_file_system(disk)
        path, mirror_id = removals[0]
        contents = cluster.run("mirror", "read", "--mirror-id", mirror_id, f"ridge:{path}").stdout
        cluster.run("mirror", "delete", "--mirror-id", mirror_id, f"ridge:{path}", exit_code=None)
        assert cluster.read_file(path) == contents

        def is_reported():
            status = cluster.get_status()
            return "storage-0" in str([status[key] for key in FAILURE_KEYS])

        wait_until(is_reported, "the status names the disk")
        cluster.run("repair", "wait", "--timeout", "2m")
        cluster.run_local("kill", "storage-1")
        cluster.run("cp", "-r", "ridge:/kept", tmp_path / "download")
        assert read_files(tmp_path / "download") == files


@pytest.mark.parametrize("is_parity", [False, True])
def test_convert_keeps_intact_mirror_beside_unreadable_one(start_cluster, is_parity):
    cluster = start_cluster(storage_count=8)
    cluster.run("policy", "set", "ridge:/", *(["-N", 2, "--ec", "2+1"] if is_parity else ["-N", 3]))
    cluster.write_file("/file", make_bytes(3_000_000))
    cluster.wait_for_resync()
    mirrors = cluster.get_layout("/file")["mirrors"]
    [server] = next(mirror for mirror in mirrors if (mirror["kind"] == "parity") == is_parity)["servers"]
    cluster.run_local("kill", server)
    command = ["mirror", "convert", *(["--ec", "2+1"] if is_parity else ["-N", 2]), "ridge:/file"]
    cluster.run(*command, exit_code=None)
    assert cluster.get_layout("/file")["fault_tolerance"] >= 1

    cluster.run_local("start", server)
    wait_until(lambda: cluster.run(*command, exit_code=None).returncode == 0, "the file is converted")
    assert len(cluster.get_layout("/file")["mirrors"]) == 2


def test_absent_target_directory_does_not_count_and_stays_empty(start_cluster, tmp_path):
    cluster = start_cluster("--failure-delay", "5s", storage_count=3)
    cluster.run("policy", "set", "ridge:/", "-N", 2, "--sync", "immediate")
    files = write_files(tmp_path / "source", 60)
    cluster.run("cp", "-r", tmp_path / "source", "ridge:/files")
    cluster.wait_for_resync()
    # An unmount leaves the same state: the open files work, and the path leads to an empty directory.
    disk = cluster.directory / "storage-0/target-0"
    disk.rename(tmp_path / "unmounted")
    disk.mkdir()
    wait_until(lambda: "storage-0" in str([cluster.get_status()[key] for key in FAILURE_KEYS]),
               "the status names the disk")
    cluster.run("repair", "wait", "--timeout", "2m")
    assert list(disk.iterdir()) == []
    cluster.run_local("kill", "storage-1")
    cluster.run("cp", "-r", "ridge:/files", tmp_path / "download")
    assert read_files(tmp_path / "download") == files


def test_deleted_lock_file_does_not_close_the_target(start_cluster):
    cluster = start_cluster(storage_count=2)
    (cluster.directory / "storage-0/target-0/lock").unlink()
    cluster.run("policy", "set", "ridge:/", "-N", 2, "--sync", "immediate")
    # The first write creates a segment, and the scrub rewrites the superblock.
    cluster.write_file("/file", make_bytes(100_000))
    cluster.run("scrub", "start")
    cluster.run("scrub", "wait", "--timeout", "1m")
    assert cluster.get_layout("/file")["fault_tolerance"] == 1
    assert not any(cluster.get_status()[key] for key in FAILURE_KEYS)
