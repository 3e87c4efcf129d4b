"""Servers with `media = "disk"` on real processes."""

from file_trees import MIB
from test_pools import get_pools
from test_repair import destroy_servers, download_files, upload_protected_files


def test_store_survives_changes_of_media_and_a_repair(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=12)
    config_path = cluster.directory / "node.toml"
    config = config_path.read_text()

    def restart_with_media(media):
        cluster.run_local("down")
        config_path.write_text(f'media = "{media}"\n{config}')
        cluster.run_local("up")
        assert get_pools(cluster)["default"]["rotational"] == (media == "disk")

    restart_with_media("disk")
    contents = upload_protected_files(cluster, tmp_path, 30, 6 * MIB)
    destroy_servers(cluster, "storage-3")
    cluster.run("repair", "wait", "--timeout", "2m")
    assert download_files(cluster, tmp_path) == contents
    restart_with_media("flash")
    assert download_files(cluster, tmp_path) == contents
