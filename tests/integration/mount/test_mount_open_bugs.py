"""Open bugs of lost locks."""

import fcntl
import os
import subprocess

from harness import make_command
from known_issues import check_outcome, mark_known_issue
from mount_support import PYTHON, mount_in_foreground, open_descriptor, requires_root
from test_mount_lock_restarts import try_mkdir


@mark_known_issue("a mount in another mount namespace counts as an earlier mount at the same path")
@requires_root
def test_lost_lock_does_not_fence_the_mount_of_another_container(start_cluster, mount_point):
    cluster = start_cluster(storage_count=1, has_trash=True)
    source = """
import fcntl, os, subprocess, sys, time
mount = subprocess.Popen(sys.argv[1:])
while not os.path.ismount(sys.argv[-1]):
    time.sleep(0.05)
fcntl.flock(os.open(sys.argv[-1] + "/lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
mount.terminate()
print(mount.wait(), flush=True)
sys.stdin.read()
"""
    command = ["unshare", "--mount", PYTHON, "-c", source, *make_command("mount", "-f", mount_point)]
    with subprocess.Popen(command, env=cluster.environment, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as container:
        assert container.stdout.readline()
        with open_descriptor(cluster.mount() / "lock", os.O_RDWR) as descriptor:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        mount_in_foreground(cluster, mount_point)
        check_outcome(try_mkdir(mount_point / "unrelated"), True)
