"""The protection of files that are overwritten in part."""

import os
from collections.abc import Callable

from file_trees import MIB
from harness import Cluster, wait_until
from mount_support import open_descriptor, start_python

RECORD_OFFSETS = (0, 8 * MIB, 16 * MIB)
SAVE_LOOP = f"""
import itertools, os, sys
file = os.open(sys.argv[1], os.O_WRONLY)
for version in itertools.count(1):
    for offset in {RECORD_OFFSETS}:
        os.pwrite(file, b"%010d" % version, offset)
    os.fsync(file)
"""


def test_file_that_is_always_being_written_is_restored_to_a_later_save(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=3)
    path = cluster.mount() / "file"
    path.write_bytes(b"0" * (17 * MIB))
    cluster.wait_for_resync()
    with start_python(SAVE_LOOP, path):
        for _ in range(3):
            generation = cluster.get_layout("/file")["data_generation"]
            wait_until(lambda: cluster.get_layout("/file")["mirrors"][1]["generation"] > generation,
                       "resync has copied a later save")
        cluster.run("resync", "pause")
    with open_descriptor(path, os.O_WRONLY) as writer:
        os.write(writer, b"lost")
    for server in cluster.get_layout("/file")["mirrors"][0]["servers"]:
        cluster.run_local("kill", server)
        if cluster.run_json("lost", "list"):
            break
        cluster.run_local("start", server)
    cluster.run("server", "fail", server)
    cluster.run("lost", "restore", "ridge:/file")
    contents = path.read_bytes()
    [version] = {int(contents[offset:offset + 10]) for offset in RECORD_OFFSETS}
    assert version > 0


def test_truncating_open_retains_the_earlier_contents(shared_cluster, store_directory, shared_mounts) -> None:
    name = f"{store_directory}/file"
    shared_cluster.run("policy", "set", f"ridge:{store_directory}", "-N", 2)
    shared_cluster.write_file(name, b"old")
    shared_cluster.run("resync", "wait", f"ridge:{name}")
    path = shared_mounts[0] / name[1:]
    with open_descriptor(path, os.O_WRONLY | os.O_TRUNC | os.O_SYNC) as writer:
        os.write(writer, b"new")
        shared_cluster.run("mirror", "extend", "-N", 2, f"ridge:{name}")
        shared_cluster.run("resync", "wait", f"ridge:{name}")
        shared_cluster.run("mirror", "delete", "--mirror-id", 1, f"ridge:{name}")
        result = shared_cluster.run("mirror", "delete", "--mirror-id", 2, f"ridge:{name}", exit_code=3)
        assert b"O_TRUNC" in result.stdout + result.stderr
    wait_until(lambda: shared_cluster.spawn("mirror", "delete", "--mirror-id", 2,
                                            f"ridge:{name}").wait() == 0, "the release ends the refusal")


def test_immediate_overwrite_waits_for_its_redundancy(start_cluster: Callable[..., Cluster]) -> None:
    source = ("import os, sys\nfile = os.open(sys.argv[1], os.O_WRONLY | os.O_SYNC)\n"
              "print()\nos.write(file, b'new')")
    cluster = start_cluster(storage_count=2)
    cluster.run("policy", "set", "ridge:/", "-N", 2, "--sync", "immediate")
    cluster.write_file("/file", b"old contents")
    path = cluster.mount() / "file"
    cluster.run_local("kill", "storage-1")
    with start_python(source, path) as writer:
        writer.stdout.readline()
        wait_until(lambda: cluster.get_status()["down_servers"], "the server is down")
        assert cluster.read_file("/file") == b"old contents"
        cluster.run_local("start", "storage-1")
        assert writer.wait() == 0
    cluster.run_local("wipe", "storage-0")
    assert cluster.read_file("/file") == b"new contents"
