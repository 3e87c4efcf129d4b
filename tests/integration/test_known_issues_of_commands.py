"""Known issues of `ridge cp` and of other commands, also in rootless containers."""

import contextlib
import os
import subprocess

import pytest
from acl_support import set_acl
from file_trees import MIB
from harness import COMMAND_TIMEOUT_S, make_command, wait_until
from known_issues import check_outcome, mark_known_issue
from user_host import USER_ID, mount_for_users

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")


@mark_known_issue("cp checks only its operands for its own destination")
def test_copy_skips_its_destination_in_a_mount_below_the_source(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2, has_trash=True)
    mount_point = tmp_path / "mount"
    mount_point.mkdir()
    cluster.run("mount", mount_point)
    nested_path = mount_point / "copy/mount/copy/mount/copy"
    try:
        copy = cluster.spawn("cp", "-r", tmp_path, "ridge:/copy")
        wait_until(lambda: copy.poll() is not None or nested_path.exists(), "the copy ends or recurses")
        copy.kill()
        check_outcome(nested_path.exists(), False)
    finally:
        subprocess.run(["fusermount3", "-uz", mount_point], check=True)


@mark_known_issue("cp reads a file of up to 8 MiB in one piece")
def test_copy_keeps_the_holes_of_a_small_file(shared_cluster, shared_mounts, store_directory, tmp_path):
    (tmp_path / "file").write_bytes(b"head")
    os.truncate(tmp_path / "file", 4 * MIB)
    shared_cluster.run("cp", tmp_path / "file", f"ridge:{store_directory}")
    check_outcome((shared_mounts[0] / store_directory[1:] / "file").stat().st_blocks * 512 < MIB, True)


@mark_known_issue("cp refuses an ACL entry whose id is unmapped")
def test_copy_of_a_file_whose_acl_has_an_unmapped_user(shared_cluster, store_directory, tmp_path):
    (tmp_path / "file").touch()
    set_acl(tmp_path / "file", "u::6,u:1001:4,g::0,m::4,o::0")
    command = make_command("cp", tmp_path / "file", f"ridge:{store_directory}")
    copy = subprocess.run(["unshare", "--map-root-user", *command], env=shared_cluster.environment,
                          capture_output=True, timeout=COMMAND_TIMEOUT_S)
    assert copy.returncode == 0 or b"ACL entry" in copy.stderr
    check_outcome(copy.returncode, 0)


@mark_known_issue("scrub wait prints the notes of repair wait as text")
def test_json_of_scrub_wait_has_no_text(start_cluster):
    cluster = start_cluster(storage_count=2, has_trash=True)
    cluster.run("quota", "set", "ridge:/", "--bytes", "64K")
    with contextlib.suppress(OSError):
        (cluster.mount() / "file").write_bytes(bytes(100_000))
    wait_until(lambda: cluster.get_status()["failed_save_file_count"] == 1, "the file is flagged")
    cluster.run("scrub", "start")
    check_outcome(len(cluster.run("--json", "scrub", "wait", "--timeout", "4m").stdout.splitlines()), 1)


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
