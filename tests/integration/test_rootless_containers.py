"""Mounts and callers in user namespaces that map only some ids."""

import os
import subprocess

import pytest
from harness import COMMAND_TIMEOUT_S, make_command
from known_issues import check_outcome, mark_known_issue
from user_host import USER_ID, mount_for_users

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")


@requires_root
def test_root_of_a_container_changes_a_file_of_an_unmapped_group(start_cluster):
    with mount_for_users(start_cluster(storage_count=2, has_trash=True)) as host:
        path = host.root / "file"
        path.touch()
        os.chown(path, 1001, 1002)
        with subprocess.Popen(["unshare", "--user", "sh", "-c", 'echo; read line; exec chmod 600 "$0"', path],
                              user=USER_ID, group=USER_ID, cwd="/", stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE) as container:
            container.stdout.readline()
            for name in ("uid_map", "gid_map"):
                with open(f"/proc/{container.pid}/{name}", "w") as id_map:
                    id_map.write(f"0 {USER_ID} 1\n1 1001 1\n")
            container.communicate(b"\n", COMMAND_TIMEOUT_S)
        assert (container.returncode, path.stat().st_mode & 0o777) == (0, 0o600)


@pytest.mark.parametrize(("user_id", "group_id", "option", "unmapped_id"), [
    (1001, 1001, "rw", "uid 1001"), (0, 1002, "rw", "gid 1002"),
    (0, 0, "rw", None), (1001, 1001, "ro", None)])
def test_mount_in_a_user_namespace_serves_its_user_or_refuses(start_cluster, tmp_path, user_id, group_id,
                                                              option, unmapped_id):
    cluster = start_cluster(storage_count=2, has_trash=True)
    cluster.run("key", "create", tmp_path / "key", "--role", "user", "--uid", user_id, "--gid", group_id,
                "--config", cluster.directory / "node.toml")
    (tmp_path / "mount").mkdir()
    workload = "ls mount" if option == "ro" else "mkdir mount/a && touch mount/a/b"
    script = f'"$@" 2>errors || exit 9; {workload}; status=$?; umount -l mount; exit $status'
    result = subprocess.run(["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh",
                             *make_command("mount", "--config", "key", "-o", option, "mount")], cwd=tmp_path,
                            timeout=COMMAND_TIMEOUT_S)
    errors = (tmp_path / "errors").read_text()
    assert result.returncode == (9 if unmapped_id else 0), errors
    assert unmapped_id is None or f"the key acts as {unmapped_id}," in errors


@requires_root
@pytest.mark.parametrize("named_user_id", [
    0, pytest.param(4444, marks=mark_known_issue("Linux refuses an ACL with an unmapped id"))])
def test_mount_in_a_user_namespace_reads_a_file_with_an_acl(start_cluster, tmp_path, named_user_id):
    with mount_for_users(start_cluster(storage_count=2, has_trash=True)) as host:
        path = host.root / "file"
        path.write_text("contents")
        path.chmod(0o644)
        os.chown(path, 1001, 1001)
        subprocess.run(["setfacl", "-m", f"u:{named_user_id}:r", path], check=True)
        host.create_key(tmp_path / "key", "--role", "user", "--uid", 0, "--gid", 0)
    (tmp_path / "mount").mkdir()
    script = '"$@" || exit 9; cat mount/file; umount -l mount'
    result = subprocess.run(["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh",
                             *make_command("mount", "--config", "key", "-o", "ro", "mount")], cwd=tmp_path,
                            timeout=COMMAND_TIMEOUT_S, stdout=subprocess.PIPE, check=True)
    check_outcome(result.stdout, b"contents")
