"""A shared mount honours the Linux capabilities and the groups of its callers, and grants no more."""

import os
import subprocess
from pathlib import Path

import pytest
from harness import COMMAND_TIMEOUT_S
from mount_support import Directories, requires_root

pytestmark = requires_root

USER_ID, GROUP_ID, FIRST_CONTAINER_ID = 1001, 500, 100_000
CONTAINER_PREFIX = "unshare --pid --fork"
USER_PREFIX = f"setpriv --reuid={USER_ID} --regid={USER_ID}"
BACKUP_PREFIX = f"{USER_PREFIX} --clear-groups --inh-caps=+dac_read_search --ambient-caps=+dac_read_search"


def create_inode(path: Path, mode: int, user_id: int, group_id: int, is_directory: bool = False) -> Path:
    (path.mkdir if is_directory else path.touch)()
    os.chown(path, user_id, group_id)
    path.chmod(mode)
    return path


def is_permitted(prefix: str, script: str, directory: Path) -> bool:
    command = [*prefix.split(), "sh", "-ec", script]
    return subprocess.run(command, cwd=directory, timeout=COMMAND_TIMEOUT_S).returncode == 0


def test_root_of_a_user_namespace_is_privileged_for_its_ids_only(directories: Directories) -> None:
    root = create_inode(directories[0] / "root", 0o755, FIRST_CONTAINER_ID, FIRST_CONTAINER_ID, True)
    create_inode(root / "foreign", 0o600, USER_ID, USER_ID)
    script = """
touch file; chown 5:5 file; chmod 2700 file; cat file; touch -d 2020-01-01 file; ln file link
mkdir -m 1555 sticky; chown 6:6 sticky; mv link sticky; rm sticky/link
if cat foreign || chown 5 foreign || chmod 644 foreign; then exit 1; fi
"""
    with subprocess.Popen(["unshare", "--user", "sh", "-c", 'echo; read line; exec sh -ec "$0"', script],
                          cwd=root, user=FIRST_CONTAINER_ID, group=FIRST_CONTAINER_ID, extra_groups=[],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as container:
        if not container.stdout.readline():
            pytest.skip("users may not create user namespaces")
        for name in ("uid_map", "gid_map"):
            Path(f"/proc/{container.pid}/{name}").write_text(f"0 {FIRST_CONTAINER_ID} 65536")
        container.communicate(b"\n", COMMAND_TIMEOUT_S)
    assert container.returncode == 0
    status = (root / "file").stat()
    assert (status.st_uid, status.st_mode & 0o7777) == (FIRST_CONTAINER_ID + 5, 0o2700)


def test_backup_capability_permits_only_reads(directories: Directories) -> None:
    create_inode(directories[0] / "private", 0o700, 1, 1, is_directory=True)
    create_inode(directories[0] / "private/file", 0o600, 1, 1)
    assert is_permitted(BACKUP_PREFIX, "ls private; cat private/file", directories[0])
    assert not is_permitted(BACKUP_PREFIX, "echo >> private/file", directories[0])


@pytest.mark.parametrize("script", ["echo >> file", "truncate -s 1 file", ": > file"])
def test_change_by_root_without_capabilities_clears_set_id_bits(directories: Directories, script) -> None:
    path = create_inode(directories[0] / "file", 0o6777, USER_ID, USER_ID)
    assert is_permitted("", script, path.parent)
    assert path.stat().st_mode & 0o7777 == 0o6777
    assert is_permitted("setpriv --bounding-set=-all --inh-caps=-all", script, path.parent)
    assert path.stat().st_mode & 0o7777 == 0o777


def test_chmod_in_a_container_keeps_set_group_id(directories: Directories) -> None:
    path = create_inode(directories[0] / "own", 0o2775, USER_ID, GROUP_ID, is_directory=True)
    for groups, expected_mode in ((f"--groups={GROUP_ID}", 0o2770), ("--clear-groups", 0o770)):
        assert is_permitted(f"{CONTAINER_PREFIX} {USER_PREFIX} {groups}", "chmod o-rwx own", directories[1])
        assert path.stat().st_mode & 0o7777 == expected_mode


def test_groups_count_in_a_container(directories: Directories) -> None:
    path = create_inode(directories[0] / "shared", 0o2770, 1, GROUP_ID, is_directory=True)
    create_inode(path / "file", 0o640, 1, GROUP_ID)
    own_path = create_inode(directories[0] / "own", 0o644, USER_ID, USER_ID)
    prefix = f"{CONTAINER_PREFIX} {USER_PREFIX}"
    for script in ("cat shared/file", "echo > shared/new", f"chgrp {GROUP_ID} own",
                   "umask 2; mkdir shared/child; chmod o-rwx shared/child"):
        assert not is_permitted(f"{prefix} --clear-groups", script, directories[1])
        assert is_permitted(f"{prefix} --groups={GROUP_ID}", script, directories[1])
    assert own_path.stat().st_gid == GROUP_ID
    assert (path / "child").stat().st_mode & 0o7777 == 0o2770


def test_capability_counts_in_a_container(directories: Directories) -> None:
    create_inode(directories[0] / "file", 0o600, 1, 1)
    assert is_permitted(f"{CONTAINER_PREFIX} {BACKUP_PREFIX}", "cat file", directories[1])
