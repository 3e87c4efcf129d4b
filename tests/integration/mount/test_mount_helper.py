"""The mount under mount(8) and umount(8), in a private mount namespace."""

import os
import subprocess
from pathlib import Path

import pytest
from harness import BUILD_DIRECTORY, COMMAND_TIMEOUT_S, wait_until
from user_host import DROP_OTHER_MOUNTS

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can run mount(8)")


@pytest.fixture
def run_script(shared_cluster, store_directory, mount_point, tmp_path):
    """Runs a script in a namespace whose /sbin has the helpers, and returns its output."""
    (tmp_path / "sbin").mkdir()
    for name in ("mount.ridge", "mount.fuse.ridge"):
        (tmp_path / "sbin" / name).symlink_to(BUILD_DIRECTORY / name)
    environment = {"PATH": "/usr/bin:/bin", "config": shared_cluster.config_path, "point": mount_point,
                   "file": f"{mount_point}{store_directory}/file", "LIBMOUNT_FSTAB": tmp_path / "fstab",
                   "LIBMOUNT_UTAB": tmp_path / "utab"}
    prologue = (f"{DROP_OTHER_MOUNTS}; mount --bind sbin /sbin; trap 'umount -qlA $point || true' EXIT;"
                'print_status() { "$@" 2>>errors && echo 0 || echo $?; }\n')

    def run(script):
        result = subprocess.run(["unshare", "--mount", "bash", "-ec", prologue + script], env=environment,
                                cwd=tmp_path, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)
        assert result.returncode == 0, result.stderr
        return result.stdout.split()

    return run


@pytest.mark.parametrize("type_name", ["ridge", "fuse.ridge"])
def test_fstab_entry_is_mounted_once(run_script, shared_cluster, store_directory, mount_point, type_name):
    options = "defaults,_netdev,nofail,x-systemd.automount,X-site,lazytime,cache=64M,log_file=$PWD/log"
    assert run_script(f"""
        echo "$config $point {type_name} {options} 0 0" >fstab
        mount -a
        mount -a
        print_status mount $point
        findmnt -rn -o SOURCE,FSTYPE,VFS-OPTIONS --mountpoint $point
        df --output=source $point | tail -n 1
        echo contents >$file
        umount $point
        print_status findmnt $point
        test -f log
    """) == ["32", str(shared_cluster.config_path), "fuse.ridge", "rw,relatime",
             str(shared_cluster.config_path), "1"]
    assert shared_cluster.read_file(f"{store_directory}/file") == b"contents\n"
    wait_until(lambda: subprocess.run(["pgrep", "-f", f"ridge mount .*{mount_point}"]).returncode == 1,
               "the mount process has ended")


def test_generic_options_apply_and_a_remount_changes_them(run_script):
    assert run_script("""
        mount -n -t ridge -o ro,noexec,nosuid,nodev,noatime $config $point
        findmnt -rn -o VFS-OPTIONS $point
        print_status touch $file
        mount -o remount,rw,exec $point
        findmnt -rn -o VFS-OPTIONS $point
        echo contents >$file
        print_status mount -o remount,ro $point 3>>$file
        mount -o remount,ro $point
        print_status touch $file
        cat $file
    """) == ["ro,nosuid,nodev,noexec,noatime", "1", "rw,nosuid,nodev,noatime", "32", "1", "contents"]


def test_flags_and_exit_codes(run_script, tmp_path: Path):
    assert run_script("""
        print_status mount -t ridge -o fast $config $point
        print_status mount -t ridge $PWD/missing.toml $point
        print_status mount -t ridge $config $point/missing
        mount -fv -t ridge $config $point | grep -c 'ridge mount'
        print_status findmnt $point
        print_status mount -s -t ridge -o fast $config $point
    """) == ["1", "32", "32", "1", "1", "0"]
    assert "unknown mount option 'fast'" in (tmp_path / "errors").read_text()


def test_stopped_cluster_fails_the_mount(run_script, start_cluster, tmp_path: Path):
    cluster = start_cluster(storage_count=1)
    cluster.run_local("kill", "meta-0")
    cluster.config_path.write_text(cluster.config_path.read_text() + 'connect_timeout = "1s"\n')
    assert run_script(f"print_status mount -t ridge {cluster.config_path} $point") == ["32"]
    assert "cannot connect to the cluster" in (tmp_path / "errors").read_text()
