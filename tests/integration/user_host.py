"""A client host as its users see it: root's mount, the program, and no readable key. It needs root."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from harness import COMMAND_TIMEOUT_S, RIDGE, Cluster, make_command, parse_json_lines

USER_ID = 65534
OTHER_USER_ID = 4322
# Ends the private mount namespace's copies of other tests' mounts, which would delay their unmounts.
DROP_OTHER_MOUNTS = "findmnt -rnt fuse.ridge -o TARGET | grep -vxF -- \"$0\" | xargs -r umount -cilq || true"
# Runs a command where it cannot connect to its mount, so that it uses the queries of extended attributes.
WITHOUT_CHANNEL = ("/usr/bin/unshare", "--map-current-user", "--net")


class UserHost:
    def __init__(self, cluster: Cluster, directory: Path) -> None:
        self.cluster = cluster
        self.directory = directory
        self.root = directory / "mount"
        self.program = directory / "ridge"
        self.config_path = directory / "mount.toml"

    def make_home(self, user_id: int) -> Path:
        home = self.root / f"home-{user_id}"
        home.mkdir()
        os.chown(home, user_id, user_id)
        return home

    def run_program(self, program, *arguments, exit_code=0, user=USER_ID, extra_groups=(), **options):
        result = subprocess.run(make_command(*arguments, program=program), user=user, group=user,
                                extra_groups=extra_groups, capture_output=True, timeout=COMMAND_TIMEOUT_S,
                                **{"env": {}, "cwd": self.root, **options})
        assert exit_code in (None, result.returncode), result.stderr[-4000:].decode()
        return result

    def run(self, *arguments, **options):
        return self.run_program(self.program, *arguments, **options)

    def run_json(self, *arguments, **options):
        return parse_json_lines(self.run("--json", *arguments, **options).stdout)

    def create_key(self, path: Path, *options) -> str:
        """Returns the id of the key."""
        return self.cluster.run_json("key", "create", "--config", self.cluster.directory / "node.toml",
                                     *options, path)[0]["key_id"]


@contextlib.contextmanager
def mount_for_users(cluster: Cluster, config_lines: str = "") -> Iterator[UserHost]:
    with tempfile.TemporaryDirectory() as name:
        host = UserHost(cluster, Path(name))
        host.directory.chmod(0o755)
        host.root.mkdir()
        shutil.copy(RIDGE, host.program)
        host.key_id = host.create_key(host.config_path, "--role", "mount", "--name", "node7")
        host.config_path.write_text(config_lines + host.config_path.read_text())
        cluster.run("mount", "--config", host.config_path, host.root)
        try:
            yield host
        finally:
            subprocess.run(["fusermount3", "-u", "-z", host.root], capture_output=True)
