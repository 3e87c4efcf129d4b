"""What revoked keys, user keys and callers without a key can reach."""

import os
import subprocess

from harness import run_ridge, wait_until
from test_backup import restore_node
from test_monitoring import fetch_page, get_http_address
from test_security import KeyHolder, create_user, make_public_directory


def test_revoke_names_failed_server_that_did_not_confirm(start_cluster):
    cluster = start_cluster(storage_count=3)
    user = create_user(cluster, 1001)
    cluster.run_local("kill", "storage-0")
    cluster.run("server", "fail", "storage-0")
    assert "storage-0" in cluster.run_json("key", "revoke", user.key_id)[0]["unconfirmed_nodes"]


def test_page_hides_private_directory_of_nobody(shared_cluster, store_directory, tmp_path):
    make_public_directory(shared_cluster, f"{store_directory}/public")
    (tmp_path / "private").mkdir(mode=0o700)
    (tmp_path / "private/file").touch()
    create_user(shared_cluster, 65534).run("cp", "-r", tmp_path / "private",
                                           f"ridge:{store_directory}/public")
    address = get_http_address(shared_cluster, "meta-0")
    text = fetch_page(address, f"/api/layout?path={store_directory}/public/private/file")[1]
    assert "permission" in text.lower()


def test_configuration_directories_are_not_writable_by_others(tmp_path):
    directory = tmp_path / "local"
    previous_umask = os.umask(0)
    try:
        run_ridge("init", tmp_path / "hosts", "--meta", "127.0.0.1", "--domains", 2)
        run_ridge("local", "up", directory, "--storage", 1, "--meta", 1, "--shards", 1)
    finally:
        os.umask(previous_umask)
        run_ridge("local", "down", directory, exit_code=None)
    assert [path.stat().st_mode & 0o777 for path in (directory, tmp_path / "hosts")] == [0o755] * 2


def test_user_key_sees_only_its_own_load(shared_cluster, store_directory):
    make_public_directory(shared_cluster, f"{store_directory}/public")
    writer, observer = create_user(shared_cluster, 4001), create_user(shared_cluster, 4002)
    writer.environment["SLURM_JOB_ID"] = "4711"
    process = writer.spawn("cp", "-", f"ridge:{store_directory}/public/file", stdin=subprocess.PIPE)
    try:
        wait_until(lambda: b'"4711"' in shared_cluster.run("--json", "top").stdout, "the job is reported")
        [load] = observer.run_json("top")
        assert (load["jobs"], load["clients"]) == ([], []) and "'4001'" not in str(load["users"])
        assert len(writer.run_json("top")[0]["users"]) == 1
    finally:
        process.communicate()


def test_restored_root_group_refuses_revoked_key_without_storage(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2)
    admin = KeyHolder(cluster, "create", "--role", "admin")
    cluster.run("backup", "create", tmp_path / "backup")
    cluster.run("key", "revoke", admin.key_id)
    cluster.run_local("wipe", "meta-0")
    cluster.run_local("down")
    restore_node(cluster, "meta-0", tmp_path / "backup")
    cluster.spawn("local", "start", cluster.directory, "meta-0")
    secret = ("--config", cluster.directory / "node.toml")
    wait_until(lambda: cluster.run("server", "list", *secret, exit_code=None).returncode == 0,
               "the root group serves")
    assert b"no key is accepted" in admin.run("key", "list", exit_code=1).stderr
    cluster.run("server", "fail", "storage-1", *secret)
    cluster.run_local("start", "storage-0")
    wait_until(lambda: cluster.run("key", "list", exit_code=None).returncode == 0, "keys are accepted")
    assert b"is revoked" in admin.run("key", "list", exit_code=1).stderr


def test_revocation_survives_restore(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1)
    user = create_user(cluster, 1001)
    cluster.run("backup", "create", tmp_path / "backup")
    cluster.run("key", "revoke", user.key_id)
    cluster.run_local("wipe", "meta-0")
    cluster.run_local("down")
    restore_node(cluster, "meta-0", tmp_path / "backup")
    cluster.run_local("up")
    user.run("ls", "ridge:/", exit_code=1)


def test_restarted_node_without_quorum_refuses_revoked_key(start_cluster):
    cluster = start_cluster(storage_count=1, meta_count=3)
    admin = KeyHolder(cluster, "create", "--role", "admin")
    cluster.run("key", "revoke", admin.key_id)
    cluster.run_local("kill", "meta-0", "meta-1", "meta-2")
    cluster.run_local("start", "meta-0")
    result = admin.run("metadata", "replicas", exit_code=1)
    assert b"is revoked" in result.stderr


def test_node_that_missed_a_revocation_refuses_the_key(start_cluster):
    cluster = start_cluster(storage_count=1, meta_count=3)
    admin = KeyHolder(cluster, "create", "--role", "admin")
    cluster.run("metadata", "wait")
    cluster.run_local("kill", "meta-0")
    assert "meta-0" in cluster.run_json("key", "revoke", admin.key_id)[0]["unconfirmed_nodes"]
    cluster.run_local("kill", "meta-1", "meta-2", "storage-0")
    cluster.run_local("start", "meta-0")
    result = admin.run("metadata", "override", "meta-0", "--accept-data-loss", "--config", admin.config_path,
                       exit_code=1)
    assert b"needs the cluster secret" in result.stderr
