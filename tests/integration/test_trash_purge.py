"""`trash purge` of a removed directory, with entries below it that the command does not select."""

import time

import pytest
from test_security import create_user, make_public_directory


def list_trashed_files(cluster):
    return [row["path"] for row in cluster.run_json("trash", "list") if not row["is_directory"]]


@pytest.mark.parametrize("removes_directory", [False, True])
def test_purge_since_keeps_older_entries(start_cluster, removes_directory):
    cluster = start_cluster(storage_count=2, has_trash=True)
    cluster.run("mkdir", "ridge:/run")
    for name in ("older", "newer"):
        cluster.write_file(f"/run/{name}", name.encode())
    cluster.run("rm", "ridge:/run/older")
    time.sleep(4)
    cluster.run("rm", "-r", "ridge:/run" if removes_directory else "ridge:/run/newer")
    assert "/run/older" in list_trashed_files(cluster)
    cluster.run("trash", "purge", "ridge:/run", "--since", "3s")
    assert "/run/older" in list_trashed_files(cluster)


@pytest.mark.parametrize("removes_directory", [False, True])
def test_purge_keeps_entries_of_another_user(start_cluster, removes_directory):
    cluster = start_cluster(storage_count=2, has_trash=True)
    make_public_directory(cluster, "/public")
    project_owner, file_owner = create_user(cluster, 1001), create_user(cluster, 1002)
    make_public_directory(project_owner, "/public/project")
    file_owner.run("mkdir", "ridge:/public/project/run")
    path = "/public/project/run/data"
    file_owner.write_file(path, b"data")
    project_owner.run("rm", f"ridge:{path}", exit_code=3)
    file_owner.run("rm", "-r", "ridge:/public/project/run" if removes_directory else f"ridge:{path}")
    assert list_trashed_files(file_owner) == [path]
    project_owner.run("trash", "purge", f"ridge:{path}", exit_code=3)
    project_owner.run("trash", "purge", "ridge:/public/project", exit_code=None)
    assert list_trashed_files(cluster) == [path]
