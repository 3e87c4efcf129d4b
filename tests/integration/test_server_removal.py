"""`server remove` and `wait-to-stop` while other commands and nodes change the cluster."""

import os
import subprocess

import pytest
from harness import wait_until


def enable_server(cluster):
    cluster.run("server", "enable", "storage-0")


def restart_with_empty_disks(cluster):
    cluster.run_local("wipe", "storage-0")
    cluster.run_local("start", "storage-0")


def attach_empty_disk(cluster):
    directory = cluster.directory / "storage-0/target-0"
    cluster.run("disk", "detach", "storage-0", directory)
    directory.rename(directory.with_name("detached"))
    directory.mkdir()
    cluster.run("disk", "attach", "storage-0", directory)


@pytest.mark.parametrize("add_writable_target", [enable_server, restart_with_empty_disks, attach_empty_disk])
def test_removal_refuses_a_target_that_it_did_not_drain(start_cluster, add_writable_target):
    cluster = start_cluster("--failure-delay", "1h", "--targets", 2, storage_count=4)
    cluster.run("resync", "pause")
    # The removal waits for a server that is down.
    cluster.run_local("kill", "storage-3")
    removal = cluster.spawn("server", "remove", "storage-0", "--timeout", "4m", stderr=subprocess.PIPE)
    wait_until(lambda: cluster.run_json("server", "list", "storage-0")[0]["draining"], "the drain begins")
    add_writable_target(cluster)
    files = {f"/{index}": os.urandom(1000) for index in range(20)}
    for path, contents in files.items():
        cluster.write_file(path, contents)
    cluster.run_local("start", "storage-3")
    assert b"was enabled or added during the drain" in removal.communicate()[1]
    assert removal.returncode != 0

    cluster.run("server", "remove", "storage-0", "--timeout", "4m")
    cluster.run_local("wipe", "storage-0")
    assert {path: cluster.read_file(path) for path in files} == files


def test_wait_to_stop_checks_a_server_with_the_name_of_a_metadata_node(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2, meta_count=3)
    host = cluster.run_json("metadata", "list")[0]["address"].split(":")[0]
    cluster.spawn("storage", "--config", cluster.directory / "node.toml", "--name", "meta-0",
                  "--address", f"{host}:21000", "--target", tmp_path / "target")
    wait_until(lambda: [row["state"] for row in cluster.run_json("server", "list")] == ["up"] * 3,
               "the new server is up")
    cluster.run("resync", "pause")
    cluster.write_file("/file", b"one copy")
    cluster.run("wait-to-stop", "meta-0", "--timeout", "2s", exit_code=1)
    cluster.run("resync", "resume")
    cluster.run("wait-to-stop", "meta-0", "--timeout", "4m")


def test_attaching_a_running_target_keeps_its_drain(start_cluster):
    cluster = start_cluster(storage_count=3)
    cluster.run("server", "drain", "storage-0")
    [target] = cluster.run_json("server", "list", "--targets", "storage-0")
    cluster.run("disk", "attach", "storage-0", target["directory"])
    assert cluster.run_json("server", "list", "storage-0")[0]["draining"]


def test_stale_mirror_does_not_block_a_drain(start_cluster):
    cluster = start_cluster(storage_count=5, has_trash=True)
    cluster.run("policy", "set", "ridge:/", "-N", 3, "--ec", "3+1")
    root = cluster.mount()
    for index in range(40):
        (root / str(index)).write_bytes(os.urandom(400_000))
    cluster.wait_for_resync()
    cluster.run("mirror", "set", "-r", "--mirror-id", 2, "--flags", "nosync", "ridge:/")
    for path in root.iterdir():
        with open(path, "r+b") as file:
            file.write(b"changed")
    cluster.wait_for_resync()

    def read_stale_mirrors():
        return [cluster.run("mirror", "read", "--mirror-id", 2, "--allow-stale", f"ridge:/{index}").stdout
                for index in range(40)]

    stale_contents = read_stale_mirrors()
    cluster.run("server", "remove", "storage-0", "--timeout", "4m")
    cluster.run_local("kill", "storage-0")
    assert read_stale_mirrors() == stale_contents
    cluster.run("fsck")
    cluster.run("mirror", "set", "-r", "--mirror-id", 2, "--flags", "^nosync", "ridge:/")
    cluster.wait_for_resync()
    assert min(cluster.get_layout(f"/{index}")["fault_tolerance"] for index in range(40)) >= 2
    cluster.run("fsck")


@pytest.mark.slow
def test_retained_copy_does_not_block_a_drain(start_cluster):
    cluster = start_cluster(storage_count=5)
    cluster.run("policy", "set", "ridge:/", "-N", 2, "--ec", "3+1")
    root = cluster.mount()
    for index in range(40):
        (root / str(index)).write_bytes(os.urandom(400_000))
    cluster.wait_for_resync()
    cluster.run("resync", "pause")
    for path in root.iterdir():
        with open(path, "r+b") as file:
            file.write(b"changed")
    cluster.run("server", "remove", "storage-0", "--timeout", "4m")
    cluster.run_local("kill", "storage-0")
    cluster.run("fsck")
    cluster.run("resync", "resume")
    cluster.wait_for_resync()
    assert min(cluster.get_layout(f"/{index}")["fault_tolerance"] for index in range(40)) >= 1
    cluster.run("fsck")
