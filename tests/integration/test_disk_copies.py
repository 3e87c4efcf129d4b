"""A copy of a running disk is refused."""

import shutil

from harness import wait_until


def test_attaching_copy_of_sibling_fails_alone(start_cluster):
    cluster = start_cluster("--targets", 2, storage_count=1)
    first, second = (cluster.directory / f"storage-0/target-{index}" for index in range(2))
    cluster.run("disk", "detach", "storage-0", second)
    second.rename(second.with_name("original"))
    shutil.copytree(first, second)
    assert b"is a copy" in cluster.run("disk", "attach", "storage-0", second, exit_code=1).stderr
    second.rename(second.with_name("copy"))
    second.with_name("original").rename(second)
    cluster.run("disk", "attach", "storage-0", second)
    wait_until(lambda: {row["state"] for row in cluster.run_json("server", "list", "--targets")} == {"up"},
               "both targets are up")
