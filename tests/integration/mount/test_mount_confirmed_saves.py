"""cp, fsync and close do not confirm lost bytes, nor unprotected ones with immediate sync."""

import contextlib
import os
import shutil
import subprocess
import time

import pytest
from file_trees import MIB
from harness import wait_until
from mount_support import mount_in_foreground, pause_processes, start_python

# The test starts commands, and the close of an inherited descriptor by each would save the file.
WRITER_SOURCE = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)
for line in sys.stdin:
    try:
        exec(line)
        print("ok", flush=True)
    except OSError as error:
        print(os.strerror(error.errno), flush=True)
"""


def run_statement(writer, statement):
    print(statement, file=writer.stdin, flush=True)
    return writer.stdout.readline().strip()


def list_servers(cluster, path):
    return {server for mirror in cluster.get_layout(path)["mirrors"] for server in mirror["servers"]}


def save_in_background(cluster, writer, size):
    assert run_statement(writer, "pass") == "ok"  # The writer has now created the file.
    generation = cluster.get_layout("/file")["data_generation"]
    assert run_statement(writer, f"os.pwrite(descriptor, b'x' * {size}, 0)") == "ok"
    wait_until(lambda: cluster.get_layout("/file")["data_generation"] > generation, "the save ends")


def test_complete_chunk_is_saved_with_all_earlier_writes(shared_cluster, directories):
    path = f"/{directories[0].name}/file"
    with start_python(WRITER_SOURCE, directories[0] / "file") as writer:
        writes = [("b'record'", 32 * MIB), ("b'count=1'", 0), (f"b'x' * {8 * MIB}", 8 * MIB)]
        statement = "; ".join(f"os.pwrite(descriptor, {data}, {offset})" for data, offset in writes)
        assert run_statement(writer, statement) == "ok"
        while (saved_size := shared_cluster.get_layout(path)["size"]) == 0:
            time.sleep(0.01)
        assert saved_size == 32 * MIB + len(b"record")


def test_close_by_a_child_does_not_hide_a_later_loss(start_cluster):
    cluster = start_cluster(storage_count=4)
    cluster.run("resync", "pause")
    with start_python(WRITER_SOURCE, cluster.mount() / "file") as writer:
        assert run_statement(writer, "os.write(descriptor, b'x' * 1000000); os.system('true')") == "ok"
        wait_until(lambda: cluster.get_layout("/file")["size"] > 0, "the save ends")
        [server] = list_servers(cluster, "/file")
        cluster.run_local("wipe", server)
        cluster.run_local("start", server)
        wait_until(lambda: cluster.get_layout("/file")["lost"], "the file is lost")
        assert run_statement(writer, "os.fsync(descriptor)") == "Input/output error"
        assert run_statement(writer, "os.close(descriptor)") == "Input/output error"


def wipe_servers(cluster, servers):
    cluster.run_local("wipe", *servers)
    cluster.run_local("start", *servers)
    wait_until(lambda: cluster.get_layout("/file")["lost"], "the file is lost")
    cluster.run("repair", "wait", exit_code=None)


@pytest.mark.parametrize("replacement", ["os.pwrite(descriptor, b'y' * 8191, 1)",
                                         "os.ftruncate(descriptor, 1)"], ids=["write", "truncate"])
def test_sync_fails_after_a_restore_until_the_bytes_are_replaced(start_cluster, replacement):
    cluster = start_cluster(storage_count=4)
    directory = cluster.mount()
    with contextlib.ExitStack() as stack:
        servers = {}
        # The new bytes can be on the server of the stale mirror, whose loss would leave nothing to restore.
        while servers.get("in-sync") == servers.get("stale"):
            stack.close()
            cluster.run("resync", "resume")
            cluster.write_file("/file", b"o" * 8192)
            cluster.wait_for_resync()
            cluster.run("resync", "pause")
            writer = stack.enter_context(start_python(WRITER_SOURCE, directory / "file"))
            save_in_background(cluster, writer, 8192)
            mirrors = cluster.get_layout("/file")["mirrors"]
            servers = {mirror["state"]: mirror["servers"] for mirror in mirrors}
        wipe_servers(cluster, servers["in-sync"])
        cluster.run("lost", "restore", "ridge:/file")
        assert run_statement(writer, "os.close(os.dup(descriptor))") == "Input/output error"
        assert run_statement(writer, "os.fsync(descriptor)") == "Input/output error"
        assert run_statement(writer, f"{replacement}; os.fsync(descriptor)") == "Input/output error"
        assert run_statement(writer, "os.pwrite(descriptor, b'y', 0); os.fsync(descriptor)") == "ok"
    assert set(cluster.read_file("/file")) == set(b"y")


def test_msync_does_not_confirm_a_store_that_equals_lost_bytes(start_cluster):
    cluster = start_cluster(storage_count=3)
    cluster.run("policy", "set", "ridge:/", "-N", 1)
    cluster.write_file("/file", b"same")
    with start_python(WRITER_SOURCE, cluster.mount() / "file") as writer:
        map_file = "import mmap; mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 4); mapping[0]"
        assert run_statement(writer, map_file) == "ok"
        assert run_statement(writer, "mapping[:] = b'same'; mapping.flush()") == "ok"
        wipe_servers(cluster, list_servers(cluster, "/file"))
        # The store gives SIGBUS, and no output, if the kernel has evicted the page.
        assert run_statement(writer, "mapping[:] = b'same'; mapping.flush()") in ("Input/output error", "")


@pytest.mark.parametrize("call", ["fsync", "close"])
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_immediate_sync_replaces_a_copy_on_a_silent_server(start_cluster, call, fault):
    cluster = start_cluster(storage_count=8)
    cluster.run("policy", "set", "ridge:/", "-N", 2, "--sync", "immediate")
    with start_python(WRITER_SOURCE, cluster.mount() / "file") as writer:
        # Resync then folds the two layers, so the bytes move.
        for size in (1_000_000, 500_000):
            save_in_background(cluster, writer, size)
        cluster.wait_for_resync()
        server = min(list_servers(cluster, "/file"))
        cluster.run_local(fault, server)
        assert run_statement(writer, f"os.{call}(descriptor)") == "ok"
        assert server not in list_servers(cluster, "/file")
        assert cluster.get_layout("/file")["fault_tolerance"] == 1


@pytest.mark.parametrize("sync_mode", ["delayed", "immediate"])
def test_copy_does_not_commit_the_blobs_of_a_rolled_back_disk(start_cluster, tmp_path_factory, sync_mode):
    assert any(check_copy_beside_rollback(start_cluster(storage_count=3), tmp_path_factory.mktemp("copy"),
                                          sync_mode) for _ in range(5)), "each upload ended before the pause"


def check_copy_beside_rollback(cluster, tmp_path, sync_mode):
    """Returns False if the upload ended before the pause."""
    cluster.run("policy", "set", "ridge:/", "-N", 2, "--sync", sync_mode)
    cluster.write_file("/file", b"old")
    cluster.wait_for_resync()
    contents = os.urandom(8 * MIB) * 40
    (tmp_path / "source").write_bytes(contents)
    disk = cluster.directory / "storage-0"
    cluster.run_local("pause", "storage-0")
    shutil.copytree(disk, tmp_path / "old")
    cluster.run_local("resume", "storage-0")
    upload = cluster.spawn("cp", tmp_path / "source", "ridge:/file")
    while sum(path.stat().st_blocks for path in disk.glob("target-0/*segment*")) * 512 < 32 * MIB:
        assert upload.poll() is None
        time.sleep(0.001)
    with pause_processes(upload.pid):
        if cluster.get_layout("/file")["size"] != len(b"old"):
            return False
        cluster.run_local("kill", "storage-0")
        shutil.rmtree(disk)
        shutil.move(tmp_path / "old", disk)
        cluster.run_local("start", "storage-0")
        cluster.run("repair", "wait")
    assert upload.wait() == 0
    if sync_mode == "immediate":
        cluster.run_local("kill", "storage-1")
    assert cluster.read_file("/file") == contents
    return True


def test_mount_does_not_commit_the_blobs_of_a_rolled_back_disk(start_cluster, tmp_path, mount_point):
    cluster = start_cluster(storage_count=3)
    cluster.run("policy", "set", "ridge:/", "-N", 1)
    names = [f"storage-{index}" for index in range(3)]
    mount_process = mount_in_foreground(cluster, mount_point)

    def count_stored_bytes():
        return sum(path.stat().st_blocks for path in cluster.directory.glob("storage-*/*/*segment*")) * 512

    with start_python(WRITER_SOURCE, mount_point / "file") as writer:
        assert run_statement(writer, "os.write(descriptor, b'old'); os.fsync(descriptor)") == "ok"
        cluster.run_local("pause", *names)
        for name in names:
            shutil.copytree(cluster.directory / name, tmp_path / name)
        cluster.run_local("resume", *names)
        initial_bytes = count_stored_bytes()
        # The mount stores the blob, but its commit waits for the metadata node.
        assert run_statement(writer, f"os.pwrite(descriptor, b'x' * {4 * MIB}, 0)") == "ok"
        cluster.run_local("kill", "meta-0")
        print("os.fsync(descriptor)", file=writer.stdin, flush=True)
        wait_until(lambda: count_stored_bytes() >= initial_bytes + 4 * MIB, "the blob is stored")
        with pause_processes(mount_process.pid):
            cluster.run_local("kill", *names)
            for name in names:
                shutil.rmtree(cluster.directory / name)
                shutil.move(tmp_path / name, cluster.directory / name)
            cluster.run_local("start", "meta-0", *names)
            cluster.run("repair", "wait")
        assert writer.stdout.readline().strip() == "ok"
    assert cluster.read_file("/file") == b"x" * 4 * MIB


def test_immediate_copy_ends_beside_conversions(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=8)
    cluster.run("policy", "set", "ridge:/", "-N", 2, "--sync", "immediate")
    cluster.write_file("/file", b"old")
    contents = os.urandom(8 * MIB) * 16
    (tmp_path / "source").write_bytes(contents)
    upload = cluster.spawn("cp", tmp_path / "source", "ridge:/file", stderr=subprocess.PIPE)
    conversion_count = 0
    while upload.poll() is None:
        geometry = f"{2 + conversion_count // 2 % 5}+{1 + conversion_count % 2}"
        cluster.run("mirror", "convert", "--ec", geometry, "ridge:/file", exit_code=None)
        conversion_count += 1
    assert (upload.communicate()[1], upload.returncode) == (b"", 0)
    assert cluster.read_file("/file") == contents


@pytest.mark.parametrize("call", ["fsync", "close"])
@pytest.mark.parametrize("commands_before_write, commands_after_write", [
    (["extend"], ["extend", "delete --mirror-id 2"]),
    (["extend", "set --mirror-id 2 --flags nosync"], ["set --mirror-id 2 --flags ^nosync"]),
    ([], ["extend"]),
    ([], ["extend --ec 2+1 --mirror-id 1"]),
], ids=["replacement", "nosync", "mirror", "parity"])
def test_immediate_sync_updates_a_mirror_that_became_stale_after_the_save(
    start_cluster, call, commands_before_write, commands_after_write
):
    cluster = start_cluster(storage_count=4)
    cluster.run("resync", "pause")
    cluster.run("mirror", "create", "-N", 1, "--sync", "immediate", "ridge:/file")
    for command in commands_before_write:
        cluster.run("mirror", *command.split(), "ridge:/file")
    with start_python(WRITER_SOURCE, cluster.mount() / "file") as writer:
        save_in_background(cluster, writer, 8192)
        for command in commands_after_write:
            cluster.run("mirror", *command.split(), "ridge:/file")
        assert cluster.get_layout("/file")["fault_tolerance"] == 0
        assert run_statement(writer, f"os.{call}(descriptor)") == "ok"
        layout = cluster.get_layout("/file")
        assert {mirror["state"] for mirror in layout["mirrors"]} == {"in-sync"}
    cluster.run_local("wipe", layout["mirrors"][0]["servers"][0])
    assert cluster.read_file("/file") == b"x" * 8192


@pytest.mark.parametrize("cause", ["quota", "flock"])
def test_save_that_the_mount_begins_does_not_hide_a_later_loss(start_cluster, cause):
    cluster = start_cluster(storage_count=4, has_trash=True)
    cluster.run("resync", "pause")
    if cause == "quota":
        cluster.run("quota", "set", "ridge:/", "--bytes", "12K")
    with start_python(WRITER_SOURCE, cluster.mount() / "file") as writer:
        if cause == "flock":
            assert run_statement(writer, "import fcntl; fcntl.flock(descriptor, fcntl.LOCK_EX)") == "ok"
        save_in_background(cluster, writer, 8000)
        wipe_servers(cluster, list_servers(cluster, "/file"))
        assert run_statement(writer, "os.fsync(descriptor)") == "Input/output error"
