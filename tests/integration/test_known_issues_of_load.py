"""Known issues of a cluster's limits."""

import os

from known_issues import check_outcome, mark_known_issue


@mark_known_issue("the units of a stale mirror are not rearranged")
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
    removal = cluster.run("server", "remove", "storage-0", "--timeout", "4m", exit_code=None)
    assert removal.returncode == 0 or b"cannot be placed" in removal.stderr
    check_outcome(removal.returncode, 0)
