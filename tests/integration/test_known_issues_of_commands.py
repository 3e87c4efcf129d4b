"""Known issues in rootless containers."""

import os
import subprocess

import pytest
from harness import COMMAND_TIMEOUT_S, make_command
from known_issues import check_outcome, mark_known_issue
from user_host import USER_ID, mount_for_users

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")


@requires_root
@mark_known_issue("CAP_FOWNER requires a mapped group")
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
        check_outcome(container.returncode, 0)


@mark_known_issue("a mount takes root of a user namespace for root")
def test_mount_in_a_user_namespace_serves_its_user_or_refuses(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2, has_trash=True)
    cluster.run("key", "create", tmp_path / "key", "--role", "user", "--uid", 1001, "--gid", 1001,
                "--config", cluster.directory / "node.toml")
    (tmp_path / "mount").mkdir()
    script = '"$@" || exit 0; mkdir mount/a && touch mount/a/b; status=$?; umount -l mount; exit $status'
    result = subprocess.run(["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh",
                             *make_command("mount", "--config", "key", "mount")], cwd=tmp_path,
                            timeout=COMMAND_TIMEOUT_S)
    check_outcome(result.returncode, 0)
