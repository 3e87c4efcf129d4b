"""Open bugs of the trash below removed directories."""

from harness import wait_until
from known_issues import check_outcome, mark_known_issue


def remove_tree(cluster, files):
    cluster.run("mkdir", "ridge:/run")
    for name, contents in files.items():
        cluster.write_file(f"/run/{name}", contents)
    cluster.run("rm", "-r", "ridge:/run")


def list_trash_paths(cluster):
    return [row["path"] for row in cluster.run_json("trash", "list")]


@mark_known_issue("a restore visits the aliases of a directory before its newer removed versions")
def test_restore_selects_the_newest_version(start_cluster):
    cluster = start_cluster(storage_count=2, has_trash=True)
    remove_tree(cluster, {"data": b"old", "log": b"log"})
    remove_tree(cluster, {"data": b"new"})
    cluster.run("trash", "restore", "ridge:/run/log")
    cluster.run("trash", "restore", "ridge:/run/data", exit_code=None)
    check_outcome(cluster.read_file("/run/data"), b"new")


@mark_known_issue("a directory's entry expires before the entries below it", is_deterministic=False)
def test_entry_keeps_the_retention_of_its_removal(start_cluster):
    cluster = start_cluster(storage_count=2, has_trash=True)
    cluster.run("mkdir", "ridge:/run")
    for path in ("/run/data", "/marker"):
        cluster.write_file(path, b"data")
    cluster.run("rm", "ridge:/run/data")
    cluster.run("policy", "set", "ridge:/", "--trash", "1s")
    cluster.run("rm", "-r", "ridge:/run")
    cluster.run("policy", "set", "ridge:/", "--trash", "3s")
    cluster.run("rm", "ridge:/marker")
    wait_until(lambda: "/marker" not in list_trash_paths(cluster), "the later entry has expired")
    check_outcome("/run/data" in list_trash_paths(cluster), True)
