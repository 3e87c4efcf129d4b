"""Commands that a mount runs for a user without a key."""

import errno
import fcntl
import os
import signal
import subprocess
from pathlib import Path

import pytest
from harness import COMMAND_TIMEOUT_S, make_command, wait_until
from user_host import DROP_OTHER_MOUNTS, OTHER_USER_ID, USER_ID, WITHOUT_CHANNEL, mount_for_users

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")

CONTENTS = b"x" * 100_000


@pytest.fixture
def host(start_cluster):
    with mount_for_users(start_cluster(storage_count=4, has_trash=True)) as host:
        yield host


def write_files(directory, user_id, *names):
    directory.mkdir()
    for name in names:
        (directory / name).write_bytes(CONTENTS)
    for path in (directory, *directory.iterdir()):
        os.chown(path, user_id, user_id)


def run_in_mount_namespace(host, script, *arguments, exit_code=0):
    """Runs `script` as root, with the mount point in $0, and then the command as the user."""
    script = f"{DROP_OTHER_MOUNTS}; {script}; exec setpriv --reuid {USER_ID} --clear-groups \"$@\""
    return host.run_program("/usr/bin/unshare", "--mount", "sh", "-ec", script, host.root, host.program,
                            *arguments, user=0, cwd="/", exit_code=exit_code)


def find_mount_channels(host):
    """Returns the id of the mount process, and its descriptors of channels."""
    pid = int(subprocess.check_output(["pgrep", "-of", f"mount .*{host.root}"]))
    links = Path(f"/proc/{pid}/fd")
    inodes = {f"socket:[{line.split()[6]}]" for line in Path("/proc/net/unix").read_text().splitlines()
              if "@ridge-" in line}
    return pid, [link for link in links.iterdir() if os.path.realpath(link).split("/")[-1] in inodes]


def test_command_does_not_wait_for_another_mount(host):
    write_files(host.root / "run", USER_ID, "a")
    other_root = host.directory / "other-mount"
    other_root.mkdir()
    process = host.cluster.spawn("mount", "--foreground", other_root)
    try:
        wait_until(other_root.is_mount, "the other mount is ready")
        process.send_signal(signal.SIGSTOP)
        assert host.run("ls", "run").stdout == b"a\n"
    finally:
        process.send_signal(signal.SIGCONT)
        subprocess.run(["fusermount3", "-u", "-z", other_root], check=False)


def test_output_and_exit_codes_are_those_with_a_user_key(host):
    write_files(host.root / "run", USER_ID, "a", "b", "removed")
    write_files(host.root / "other", OTHER_USER_ID, "private", "public")
    (host.root / "other/private").chmod(0o600)
    (host.root / "closed").mkdir(0o700)
    (host.root / "link").symlink_to(host.directory)
    host.run("rm", "run/removed")
    host.cluster.wait_for_resync()
    key_path = host.directory / "user.toml"
    host.create_key(key_path, "--role", "user", "--uid", USER_ID, "--gid", USER_ID)
    os.chown(key_path, USER_ID, USER_ID)
    for command, exit_code in (
        ("du run", 0), ("du .", 3), ("find run --min-size 1K", 0), ("find closed", 3), ("ls -l run", 0),
        ("policy get run", 0), ("policy set other -N 1", 3), ("stat run/a", 0), ("stat ridge:/run/a", 0),
        ("layout run/a", 0), ("layout other/private", 3), ("quota get run", 0), ("resync wait run", 0),
        (f"quota get --user {USER_ID}", 0), ("mirror verify -r run", 0), ("cat other/private", 3),
        ("mirror read --mirror-id 1 other/public", 0), ("mirror delete --mirror-id 1 other/public", 3),
        ("rm -r other", 3), ("rm missing", 3), ("trash list", 0), ("trash list run", 0),
        ("stat link", 0), ("du link", 0), ("lifecycle get run", 0), ("lifecycle list", 0),
        ("lifecycle set other --expire-after 90d", 3), ("lost list", 0),
    ):
        result = host.run(*command.split(), exit_code=exit_code)
        expected = host.run("--config", key_path, *command.split(), exit_code=exit_code)
        for stream, expected_stream in ((result.stdout, expected.stdout), (result.stderr, expected.stderr)):
            assert sorted(stream.splitlines()) == sorted(expected_stream.splitlines()), command


def test_user_changes_own_files_and_is_audited(host):
    home = host.make_home(USER_ID)
    write_files(home / "run", USER_ID, "a")
    path = home / "run/a"
    host.run("policy", "set", home, "-N", 3, cwd="/")
    assert host.cluster.run_json("policy", "get", home)[0]["mirror_count"] == 3
    host.run("lifecycle", "set", home, "--expire-after", "90d")
    assert host.run_json("lifecycle", "get", home)[0]["set_by"] == USER_ID
    host.run("mirror", "create", "-N", 2, home / "new")
    assert (home / "new").stat().st_uid == USER_ID
    host.run("mirror", "extend", path)
    host.run("mirror", "resync", path)
    host.run("mirror", "set", "--mirror-id", 1, "--flags", "prefer", path)
    host.run("mirror", "split", "--mirror-id", 3, "-f", home / "copy", path)
    host.run("mirror", "delete", "--mirror-id", 2, path)
    host.run("mirror", "convert", "--ec", "2+1", path)
    assert (home / "copy").read_bytes() == CONTENTS
    assert [mirror["kind"] for mirror in host.run_json("layout", path)[0]["mirrors"]] == ["data", "parity"]
    host.run("rm", "-r", home / "run")
    assert not path.exists()
    host.run("trash", "restore", home / "run", cwd="/")
    assert path.read_bytes() == CONTENTS
    host.run("rm", path)
    host.run("trash", "purge", path)
    assert host.run_json("trash", "list") == []

    records = [row for row in host.cluster.run_json("audit") if row["action"] == "mirror split"]
    assert {(row["role"], row["uid"], row["key_name"]) for row in records} == {
        ("user", USER_ID, f"node7 (for uid {USER_ID} without a key)")}
    assert "user" not in [row["role"] for row in host.cluster.run_json("key", "list")]
    for command in ("resync pause", "fsck", "key list", "quota set . --files 1"):
        result = host.run(*command.split(), exit_code=None)
        assert result.returncode != 0 and b"needs a key of role admin" in result.stderr, command
    assert b"no client configuration" in host.run("resync", "pause", cwd="/", exit_code=1).stderr


def test_groups_acls_and_quotas_apply(host):
    write_files(host.root / "shared", OTHER_USER_ID, "a")
    os.chown(host.root / "shared", OTHER_USER_ID, 5299)
    (host.root / "shared").chmod(0o770)
    host.run("du", "shared", exit_code=3)
    assert host.run_json("du", "shared", extra_groups=range(5000, 5300))[0]["file_count"] == 1
    subprocess.run(["setfacl", "-m", f"u:{USER_ID}:rwx", host.root / "shared"], check=True)
    host.run("mirror", "create", "-N", 2, "shared/b")
    host.cluster.run("quota", "set", "--user", USER_ID, "--files", 1)
    names = (f"shared/new-{index}" for index in range(10_000))
    wait_until(lambda: b"quota" in host.run("mirror", "create", "-N", 2, next(names), exit_code=None).stderr,
               "the quota refuses a file")


def test_user_namespace_gives_no_rights(host):
    write_files(host.root / "other", OTHER_USER_ID, "a")
    write_files(host.root / "own", USER_ID, "a")
    for name, exit_code in (("other/a", 3), ("own/a", 0)):
        host.run_program("/usr/bin/unshare", "--map-root-user", host.program, "rm", name, exit_code=exit_code)
    # The configuration is root's, so these processes must not find it.
    host.config_path.unlink()
    for wrapper in (("/usr/bin/setpriv", "--bounding-set", "-all"), ("/usr/bin/unshare", "--map-root-user")):
        result = host.run_program(*wrapper, host.program, "rm", "other/a", user=0, exit_code=1)
        assert b"capabilities of root" in result.stderr
    host.run("rm", "other/a", user=0)


def test_read_only_mount_permits_only_reads(host):
    write_files(host.root / "run", USER_ID, "a")
    host.cluster.wait_for_resync()
    script = 'mount -i -o remount,bind,ro "$0"; cd "$0"'
    for command in ("du run", "find run", "mirror verify run/a", "resync wait run", "trash list", "ls run",
                    "lifecycle list", "lost list", "policy get run", "quota get run", "status", "df"):
        run_in_mount_namespace(host, script, *command.split())
    for command in ("rm -r run", "rm run/a", "policy set run -N 1", "mirror delete --mirror-id 1 run/a"):
        assert b"read-only" in run_in_mount_namespace(host, script, *command.split(), exit_code=3).stderr
    assert len(host.cluster.get_layout("/run/a")["mirrors"]) == 2


def test_read_only_subdirectory_permits_only_reads(host):
    write_files(host.root / "run", USER_ID, "a")
    write_files(host.root / "run/archive", USER_ID, "a")
    script = 'mount --bind "$0/run" "$0/run"; cd "$0"'
    run_in_mount_namespace(host, script, "rm", "run/a")
    script += "; mount -o bind,ro run/archive run/archive"
    assert run_in_mount_namespace(host, script, "cat", "ridge:/run/archive/a").stdout == CONTENTS
    result = run_in_mount_namespace(host, script, "rm", "ridge:/run/archive/a", exit_code=3)
    assert b"/run/archive is read-only" in result.stderr
    assert (host.root / "run/archive/a").exists()


@pytest.mark.parametrize("mount_arguments", ["-t tmpfs tmpfs covered", "--bind run covered",
                                             "--bind /dev/null covered/a"])
def test_covered_files_are_unreachable(host, mount_arguments):
    write_files(host.root / "run", USER_ID, "a")
    write_files(host.root / "covered", USER_ID, "a")
    script = f'cd "$0"; mount {mount_arguments}'
    for command in ("cat", "rm"):
        result = run_in_mount_namespace(host, script, command, "ridge:/covered/a", exit_code=1)
        assert b"covers a part of the store" in result.stderr
    run_in_mount_namespace(host, script, "resync", "wait", "run")


@pytest.mark.slow
@pytest.mark.parametrize("lock_user_id", [0, USER_ID])
def test_lost_lock_fences_commands(host, lock_user_id):
    write_files(host.root / "run", USER_ID, "a", "b")
    write_files(host.root / "run/tree", USER_ID, "a")
    other_root = host.cluster.mount()
    mount_pid, _ = find_mount_channels(host)
    with open(host.root / "lock", "w") as lock_file:
        # The lock fences USER_ID and root, whichever of them takes it.
        os.seteuid(lock_user_id)
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        finally:
            os.seteuid(0)
        host.run("rm", "run/b")
        with open(other_root / "lock") as next_lock_file:
            os.kill(mount_pid, signal.SIGSTOP)
            try:
                fcntl.flock(next_lock_file, fcntl.LOCK_EX)
            finally:
                os.kill(mount_pid, signal.SIGCONT)
        for command in ("rm run/a", "rm -r run/tree", "trash restore run/b"):
            assert b"has taken a lock" in host.run(*command.split(), exit_code=3).stderr
        # Root can read the mount's key, and so uses no channel.
        assert b"has taken a lock" in host.run("rm", "run/a", user=0, exit_code=1).stderr
        assert sorted(os.listdir(other_root / "run")) == ["a", "tree"]
        assert os.listdir(other_root / "run/tree") == ["a"]
        with pytest.raises(OSError):
            fcntl.flock(lock_file, fcntl.LOCK_UN)
    host.run("rm", "run/a")
    host.run("rm", "-r", "run/tree", user=0)


def test_mount_of_a_subdirectory_reaches_nothing_else(host):
    write_files(host.root / "run", USER_ID, "a")
    write_files(host.root / "outside", USER_ID, "a")
    view = host.directory / "view"
    view.mkdir()
    script = f'mount --bind "$0/run" {view}; cd {view}'
    assert b"/run" in run_in_mount_namespace(host, script, "--json", "du", ".").stdout
    script += '; umount -il "$0"'
    for command in ("resync wait .", "layout a", "quota get ."):
        run_in_mount_namespace(host, script, *command.split())
    result = run_in_mount_namespace(host, script, "rm", "ridge:/outside/a", exit_code=1)
    assert b"only a subdirectory" in result.stderr
    assert b"not the root directory" in os.getxattr(host.root / "run", "system.ridge.channel")
    with pytest.raises(OSError) as error:
        os.setxattr(host.root, "system.ridge.channel", b"@unknown")
    assert error.value.errno == errno.EINVAL


def test_other_network_namespace_can_wait_and_gets_a_clear_error_otherwise(host):
    write_files(host.root / "run", USER_ID, "a")
    wrapper = (*WITHOUT_CHANNEL, host.program)
    host.run_program(*wrapper, "resync", "wait", "run")
    write_files(host.root / "other", OTHER_USER_ID, "a")
    (host.root / "other/a").chmod(0o600)
    for command in (("layout",), ("resync", "wait")):
        assert b"lacks read permission" in host.run_program(*wrapper, *command, "other/a", exit_code=3).stderr
    assert b"network namespace" in host.run_program(*wrapper, "du", "run", exit_code=1).stderr


@pytest.mark.parametrize("event", ["kill", "revoke", "unmount"])
def test_waiting_command_ends_and_leaves_nothing(host, event):
    host.cluster.run("resync", "pause")
    write_files(host.root / "run", USER_ID, "a")
    command = make_command("--json", "resync", "wait", "--files-from", "-", program=host.program)
    with subprocess.Popen(command, user=USER_ID, env={}, cwd="/", stdin=subprocess.PIPE, bufsize=0,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        try:
            process.stdin.write(f"{host.root}/missing\n{host.root}/run\n".encode())
            assert b"/missing" in process.stdout.readline()
            mount_pid, sockets = find_mount_channels(host)
            assert len(sockets) == 1
            if event == "kill":
                process.send_signal(signal.SIGSTOP)
                assert (host.root / "run/a").read_bytes() == CONTENTS
                assert host.run_json("du", "run")[0]["file_count"] == 1
                process.kill()
                wait_until(lambda: not find_mount_channels(host)[1], "the mount has closed the channel")
                return
            if event == "revoke":
                host.cluster.run("key", "revoke", host.key_id)
            else:
                os.kill(mount_pid, signal.SIGTERM)
            output = process.communicate(timeout=COMMAND_TIMEOUT_S)[0]
            assert process.returncode in (1, 3)
            assert (b"is revoked" if event == "revoke" else b"has ended") in output
        finally:
            process.kill()


def test_mount_with_a_user_key_gives_the_rights_of_that_key(host):
    write_files(host.root / "own", USER_ID, "a")
    write_files(host.root / "other", OTHER_USER_ID, "a")
    key_path = host.directory / "user.toml"
    host.create_key(key_path, "--role", "user", "--uid", USER_ID, "--gid", USER_ID)
    mount_point = host.cluster.mount("--config", key_path)
    key_path.unlink()
    assert host.run("cat", mount_point / "own/a", user=0).stdout == CONTENTS
    host.run("rm", mount_point / "other/a", user=0, exit_code=3)
    host.run("rm", "-r", mount_point / "own/a", user=0)
    assert not (host.root / "own/a").exists()


@pytest.mark.slow
def test_lost_lock_fences_a_running_command_with_the_key_of_its_mount(host):
    write_files(host.root / "run", USER_ID, "a", "b")
    other_root = host.cluster.mount()
    mount_pid, _ = find_mount_channels(host)
    with open(host.root / "lock", "w") as lock_file, open(other_root / "lock") as next_lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        with subprocess.Popen(make_command("rm", "--files-from", "-", program=host.program), env={},
                              cwd=host.root, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as command:
            command.stdin.write(b"run/a\n")
            command.stdin.flush()
            wait_until(lambda: not (other_root / "run/a").exists(), "the command has removed a file")
            os.kill(mount_pid, signal.SIGSTOP)
            try:
                fcntl.flock(next_lock_file, fcntl.LOCK_EX)
            finally:
                os.kill(mount_pid, signal.SIGCONT)
            assert b"has taken a lock" in command.communicate(b"run/b\n", COMMAND_TIMEOUT_S)[1]
    assert os.listdir(other_root / "run") == ["b"]
