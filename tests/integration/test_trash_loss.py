"""Files in the trash whose only copy is on a failed server."""

import pytest
from harness import wait_until


@pytest.mark.parametrize("is_trashed", [False, True])
def test_loss_is_reported(start_cluster, is_trashed):
    cluster = start_cluster(storage_count=3, has_trash=True)
    cluster.run("resync", "pause")
    cluster.write_file("/file", bytes(100_000))
    [server] = cluster.get_layout("/file")["mirrors"][0]["servers"]
    if is_trashed:
        cluster.run("rm", "ridge:/file")
        wait_until(lambda: cluster.get_status()["file_count"] == 0, "the file is in the trash")
    cluster.run_local("kill", server)
    cluster.run("server", "fail", server)
    cluster.run("resync", "resume")
    commands = [("repair", "wait"), ("fsck",), ("server", "remove", server)]
    if is_trashed:
        commands.append(("trash", "restore", "ridge:/file"))
    results = [cluster.run(*command, exit_code=None) for command in commands]
    cluster.run("cat", "ridge:/file", exit_code=3)
    assert any(result.returncode != 0 or b"lost" in result.stderr for result in results)
    if is_trashed:
        assert results[-1].returncode != 0 and b"has lost chunks" in results[-1].stderr
