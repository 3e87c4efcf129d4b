"""`ridge backup restore` beside a running cluster, or beside a node that keeps its disk."""


def test_restore_of_one_node_is_refused_while_the_others_serve(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=3, meta_count=3)
    cluster.run("backup", "create", tmp_path / "backup")
    cluster.run_local("wipe", "meta-0")
    cluster.write_file("/new", b"new")
    options = ["--config", cluster.directory / "node.toml", "--data", cluster.directory / "meta-0"]
    result = cluster.run("backup", "restore", tmp_path / "backup", "--name=meta-0", *options, exit_code=None)
    assert result.returncode != 0 and b"has a leader" in result.stderr
    cluster.run_local("start", "meta-0")
    assert cluster.read_file("/new") == b"new"


def test_restored_majority_serves_beside_an_old_disk_of_a_replaced_node(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=3, meta_count=3)
    cluster.run_local("wipe", "meta-2")
    cluster.run_local("start", "meta-2")
    cluster.run("metadata", "wait")
    cluster.run("backup", "create", tmp_path / "backup")
    cluster.run("mkdir", "ridge:/discarded")
    cluster.run_local("kill", "meta-2")
    cluster.run_local("wipe", "meta-0", "meta-1")
    for name in ("meta-0", "meta-1"):
        cluster.run("backup", "restore", tmp_path / "backup", "--config", cluster.directory / "node.toml",
                    "--name", name, "--data", cluster.directory / name)
    cluster.run_local("start", "meta-0", "meta-1", "meta-2")
    cluster.run("metadata", "wait")
    cluster.run_local("kill", "meta-0")
    assert cluster.run("ls", "ridge:/").stdout == b""
