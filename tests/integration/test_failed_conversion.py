"""What a `mirror convert` that fails leaves behind."""


def test_failed_conversion_keeps_the_old_mirrors_only(start_cluster):
    cluster = start_cluster(storage_count=5)
    cluster.run("policy", "set", "ridge:/", "-N", 1)
    cluster.write_file("/file", b"contents")
    [server_name] = cluster.get_layout("/file")["mirrors"][0]["servers"]
    # A shard that does not have the new map yet could still copy from a running server.
    cluster.run_local("wipe", server_name)
    cluster.run("server", "fail", server_name)
    cluster.run("mirror", "convert", "-N", 3, "ridge:/file", exit_code=3)
    assert len(cluster.get_layout("/file")["mirrors"]) == 1
