"""Known issues of drains, and of the count of unprotected files."""

import contextlib
import os

import pytest
from known_issues import check_outcome, mark_known_issue
from test_security import create_user, make_public_directory


@pytest.mark.slow
@mark_known_issue("a unit of a retained copy may not share a domain with another mirror",
                  is_deterministic=False)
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
    removal = cluster.run("server", "remove", "storage-0", "--timeout", "4m", exit_code=None)
    assert removal.returncode == 0 or b"cannot be placed" in removal.stderr
    check_outcome(removal.returncode, 0)


@mark_known_issue("in an outage, `du` counts the unprotected files of a subdirectory that it omits")
def test_du_omits_an_unreadable_subdirectory_in_an_outage(start_cluster):
    cluster = start_cluster("--failure-delay", "10m", storage_count=2)
    cluster.run("policy", "set", "ridge:/", "-N", 2)
    make_public_directory(cluster, "/tree")
    root = cluster.mount()
    (root / "tree/empty").touch()
    (root / "tree/private").mkdir(mode=0o700)
    (root / "tree/private/file").write_bytes(b"contents")
    cluster.wait_for_resync()
    with contextlib.closing(create_user(cluster, os.getuid() + 1001)) as user:
        cluster.run_local("kill", "storage-0")
        [totals] = [row for row in user.run_json("du", "ridge:/tree", exit_code=3) if "file_count" in row]
    assert totals["file_count"] == 1
    check_outcome(totals["unprotected_file_count"], 0)
