"""Files in the trash whose only copy is on a failed server."""

import pytest
from harness import wait_until
from known_issues import check_outcome, mark_known_issue

KNOWN_ISSUE = mark_known_issue("no command reports a lost file in the trash")


@pytest.mark.parametrize("is_trashed", [False, pytest.param(True, marks=KNOWN_ISSUE)])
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
    check_outcome(any(result.returncode != 0 or b"lost" in result.stderr for result in results), True)
