"""A lock holder that outlives its mount, and whose paths lead to the next one."""

import contextlib
import errno
import os
import subprocess

import pytest
from harness import make_command, wait_until
from known_issues import check_outcome, mark_known_issue
from lock_holder_scripts import (HOLDER_SCRIPT, LOCK, LOCK_INTO_SOCKET, MAP, STORE_INTO_CACHED_PAGE, WRITE,
                                 resume_holder)
from lock_support import take_lock
from mount_support import (PYTHON, expect_error, kill_mount, mount_in_foreground, open_descriptor,
                           pause_processes, requires_root, run_program, start_python)

MAP_LOCK_FILE = ("import ctypes;"
                 "ctypes.CDLL(None).mmap(None, 4, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, None);"
                 "os.close(descriptor)")


def start_holder(stack, directory, first_source, second_source):
    for name in ("lock", "data"):
        (directory / name).write_bytes(b"init")
    holder = stack.enter_context(start_python(HOLDER_SCRIPT, directory, "flock", first_source, second_source))
    assert holder.stdout.readline() == "ready\n"
    return holder


def restart_mount(cluster, mount_process, mount_point, is_killed=False):
    if is_killed:
        kill_mount(mount_process)
        run_program("fusermount3", "-u", "-z", mount_point)
    else:
        mount_process.terminate()
        mount_process.wait()
    return mount_in_foreground(cluster, mount_point)


def run_next_holder(directory):
    with open_descriptor(directory / "lock", os.O_RDWR) as descriptor:
        take_lock(descriptor, "flock")
        (directory / "data").write_bytes(b"next")


def try_mkdir(path):
    try:
        path.mkdir()
    except OSError as error:
        assert error.errno == errno.EIO
    return path.exists()


@pytest.mark.parametrize("first_source, second_source", [
    pytest.param(f"{LOCK}; continue_in_child(); os.close(descriptor); exit_parent()", WRITE, id="orphan"),
    pytest.param(LOCK, f"exit_parent(); continue_in_child(); os.closerange(descriptor, descriptor + 1);"
                       f"exit_parent(); {WRITE}", id="orphan-of-new-holder"),
    pytest.param(f"{LOCK}; {MAP_LOCK_FILE}", WRITE, id="mapping"),
    pytest.param(f"{LOCK}; {MAP_LOCK_FILE}", f"exit_parent(); os.setsid(); {WRITE}", id="inherited-mapping"),
    pytest.param(LOCK_INTO_SOCKET, f"socket.recv_fds(receiver, 1, 1); {WRITE}", id="socket"),
    pytest.param(LOCK, "open('data').read()", id="read"),
    pytest.param(LOCK, f"{MAP}\n{STORE_INTO_CACHED_PAGE}os.closerange(descriptor, descriptor + 1);"
                       "mapping.flush()", id="store-before-close", marks=requires_root)])
def test_restart_fences_a_holder(start_cluster, mount_point, first_source, second_source):
    cluster = start_cluster(storage_count=1)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    with contextlib.ExitStack() as stack:
        holder = start_holder(stack, mount_point, first_source, f"os.chdir(sys.argv[1]); {second_source}")
        restart_mount(cluster, mount_process, mount_point)
        run_next_holder(directory)
        assert resume_holder(holder, mount_point / "data") == "EIO\n"
    assert (directory / "data").read_bytes() == b"next"


def test_restart_fences_a_holder_on_the_shards_that_it_has_just_changed(start_cluster, mount_point):
    cluster = start_cluster(storage_count=1)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    names = [f"directory-{index}" for index in range(8)]
    for name in names:
        (directory / name).mkdir()
    with contextlib.ExitStack() as stack:
        start_holder(stack, mount_point, LOCK, "")
        assert all(try_mkdir(mount_point / name / "early") for name in names)
        mount_process.terminate()
        mount_process.wait()
        run_next_holder(directory)
        mount_in_foreground(cluster, mount_point)
        assert not any(try_mkdir(mount_point / name / "late") for name in names)


@pytest.mark.parametrize("is_killed", [False, pytest.param(True, marks=pytest.mark.slow)])
def test_fence_lasts_from_the_contention_until_the_holder_ends(start_cluster, mount_point, is_killed):
    cluster = start_cluster(storage_count=1)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    with contextlib.ExitStack() as stack:
        holder = start_holder(stack, mount_point, LOCK, f"os.chdir(sys.argv[1]); {WRITE}")
        for _ in range(2):
            mount_process = restart_mount(cluster, mount_process, mount_point, is_killed)
        (mount_point / "uncontended").mkdir()
        run_next_holder(directory)
        with expect_error(errno.EIO):
            (mount_point / "contended").mkdir()
        assert holder.communicate("\n")[0] == "EIO\n"
    wait_until(lambda: try_mkdir(mount_point / "recovered"), "the fence has ended")
    assert sorted(os.listdir(directory)) == ["data", "lock", "recovered", "uncontended"]
    assert (directory / "data").read_bytes() == b"next"


@requires_root
def test_restart_fences_a_child_of_root_with_another_uid(start_cluster, mount_point):
    cluster = start_cluster(storage_count=1)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    with contextlib.ExitStack() as stack:
        holder = start_holder(stack, mount_point, f"os.chmod('data', 0o666); {LOCK}",
                              f"os.chdir(sys.argv[1]); os.seteuid(1001); {WRITE}")
        restart_mount(cluster, mount_process, mount_point)
        run_next_holder(directory)
        assert holder.communicate("\n")[0] == "EIO\n"
    assert (directory / "data").read_bytes() == b"next"


# Like `sudo -u`, it passes through root without a call on the mount, and closes the lock's descriptor.
BECOME_OTHER_USER = "os.closerange(descriptor, descriptor + 1); os.setresuid(0, 0, 0); os.setuid(61002)"


@requires_root
@pytest.mark.parametrize("is_restarted", [True, pytest.param(False, marks=pytest.mark.slow)])
def test_lost_lock_fences_descendants_with_a_third_uid(start_cluster, mount_point, is_restarted):
    cluster = start_cluster(storage_count=1)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    directory.chmod(0o755)
    first_source = ("os.chmod('lock', 0o666); os.chmod('data', 0o666); parent = os.open('..', os.O_PATH);"
                    f"os.setresuid(61001, 61001, 0); {LOCK}")
    second_source = f"""
if os.fork() != 0:
    os.wait()
    input()
    os._exit(0)
{BECOME_OTHER_USER}
exit_parent()
os.fchdir(parent)
os.chdir({mount_point.name!r})
{WRITE}
print("written")
"""
    mount_point.parent.chmod(0o755)
    with contextlib.ExitStack() as stack:
        holder = start_holder(stack, mount_point, first_source, second_source)
        if is_restarted:
            restart_mount(cluster, mount_process, mount_point)
            run_next_holder(directory)
        else:
            with pause_processes(mount_process.pid):
                run_next_holder(directory)
        print(file=holder.stdin, flush=True)
        assert holder.stdout.readline() == "EIO\n"
        assert (directory / "data").read_bytes() == b"next"
        subprocess.run(["sh", "-ec", "echo independent > data"], user=61003, cwd=mount_point, check=True)
    assert (directory / "data").read_bytes() == b"independent\n"


@requires_root
def test_restart_fences_a_holder_on_a_bind_mount(start_cluster, mount_point, tmp_path):
    cluster, bind_path = start_cluster(storage_count=1), tmp_path / "bind"
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    bind_path.mkdir()
    run_program("mount", "--bind", mount_point, bind_path)
    with contextlib.ExitStack() as stack:
        stack.callback(run_program, "umount", "--lazy", "--no-canonicalize", bind_path)
        holder = start_holder(stack, bind_path, LOCK, f"os.chdir('{mount_point}'); {WRITE}")
        restart_mount(cluster, mount_process, mount_point)
        run_next_holder(directory)
        assert holder.communicate("\n")[0] == "EIO\n"
    assert (directory / "data").read_bytes() == b"next"


@pytest.mark.parametrize("first_source", ["", "fcntl.flock(lock_file(descriptor), fcntl.LOCK_UN)"],
                         ids=["first-lock", "later-lock"])
def test_lock_of_a_detached_mount_fences_the_next_one(start_cluster, mount_point, first_source):
    cluster = start_cluster(storage_count=1, has_trash=True)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    with contextlib.ExitStack() as stack:
        holder = start_holder(stack, mount_point, f"descriptor = open_lock_file(); {first_source}",
                              "lock_file(descriptor); print('locked'); input();"
                              f"os.chdir(sys.argv[1]); {WRITE}")
        run_program("fusermount3", "-u", "-z", mount_point)
        mount_in_foreground(cluster, mount_point)
        (mount_point / "unlocked").mkdir()
        print(file=holder.stdin, flush=True)
        assert holder.stdout.readline() == "locked\n"
        mount_process.terminate()
        mount_process.wait()
        run_next_holder(directory)
        assert holder.communicate("\n")[0] == "EIO\n"
    assert (directory / "data").read_bytes() == b"next"


@pytest.mark.parametrize("is_relative", [False, True], ids=["variable", "relative-path"])
def test_restart_fences_a_command_that_names_the_mount_config(start_cluster, mount_point, is_relative):
    cluster = start_cluster(storage_count=1)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    options = ["--config", os.path.relpath(cluster.environment["RIDGE_CONFIG"])] if is_relative else []
    with contextlib.ExitStack() as stack:
        start_holder(stack, mount_point, LOCK, "")
        restart_mount(cluster, mount_process, mount_point)
        run_next_holder(directory)
        command = subprocess.run(make_command("rm", *options, mount_point / "data"), env=cluster.environment,
                                 stderr=subprocess.PIPE, check=False)
    assert b"has taken a lock" in command.stderr
    assert (directory / "data").read_bytes() == b"next"


CONTAINER_SCRIPT = """
import fcntl, os, subprocess, sys, time
mount = subprocess.Popen(sys.argv[1:])
while not os.path.ismount(sys.argv[-1]):
    time.sleep(0.05)
fcntl.flock(os.open(sys.argv[-1] + "/lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
mount.terminate()
print(mount.wait(), flush=True)
sys.stdin.read()
"""


@requires_root
@pytest.mark.parametrize("propagation", ["slave", "shared"])
def test_lost_lock_fences_containers_that_share_the_mount_point(start_cluster, tmp_path, propagation):
    cluster = start_cluster(storage_count=1, has_trash=True)
    volume = tmp_path / "volume"
    volume.mkdir()
    run_program("mount", "--types", "tmpfs", "--make-shared", "tmpfs", volume)
    with contextlib.ExitStack() as stack:
        stack.callback(run_program, "umount", "--lazy", "--no-canonicalize", volume)
        mount_point = volume / "mount"
        mount_point.mkdir()
        unshare = ["unshare", "--mount", "--propagation", "unchanged", "sh", "-ec",
                   f'mount --make-{propagation} "$0"; exec "$@"', volume]
        mount = make_command("mount", "-f", mount_point)
        container = stack.enter_context(subprocess.Popen(
            [*unshare, PYTHON, "-c", CONTAINER_SCRIPT, *mount], env=cluster.environment,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert container.stdout.readline()
        run_next_holder(cluster.mount())
        mount_process = mount_in_foreground(cluster, mount_point)
        stack.callback(mount_process.wait)
        stack.callback(mount_process.terminate)
        # The container's path leads to the new mount.
        assert not try_mkdir(mount_point / "directory")


@requires_root
@mark_known_issue("a mount in another mount namespace counts as an earlier mount at the same path")
def test_lost_lock_does_not_fence_the_mount_of_another_container(start_cluster, mount_point):
    cluster = start_cluster(storage_count=1, has_trash=True)
    command = ["unshare", "--mount", PYTHON, "-c", CONTAINER_SCRIPT,
               *make_command("mount", "-f", mount_point)]
    with subprocess.Popen(command, env=cluster.environment, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as container:
        assert container.stdout.readline()
        run_next_holder(cluster.mount())
        mount_in_foreground(cluster, mount_point)
        check_outcome(try_mkdir(mount_point / "unrelated"), True)


def mount_volume(stack, directory, propagation):
    """Returns a mount point in a new tmpfs at `directory`."""
    directory.mkdir()
    run_program("mount", "--types", "tmpfs", f"--make-{propagation}", "tmpfs", directory)
    stack.callback(run_program, "umount", "--lazy", "--no-canonicalize", directory)
    (directory / "mount").mkdir()
    return directory / "mount"


def create_namespace(stack, script="", *arguments):
    """Returns the prefix for commands in a new mount namespace, which `script` sets up."""
    process = stack.enter_context(subprocess.Popen(
        ["unshare", "--mount", "--propagation", "unchanged", "sh", "-ec", f"{script}\necho; cat", "sh",
         *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    assert process.stdout.readline()
    return ["nsenter", "--mount", "--target", str(process.pid)]


def mount_in_namespace(stack, cluster, prefix, mount_point):
    process = stack.enter_context(subprocess.Popen([*prefix, *make_command("mount", "-f", mount_point)],
                                                   env=cluster.environment))
    stack.callback(process.terminate)
    wait_until(lambda: subprocess.call([*prefix, "test", "-e", mount_point / "lock"]) == 0, "it is mounted")
    return process


@requires_root
def test_restart_of_a_container_with_a_volume_at_the_mount_point_fences_a_holder(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1)
    directory = cluster.mount()
    (directory / "lock").touch()
    with contextlib.ExitStack() as stack:
        host_path = mount_volume(stack, tmp_path / "host", "shared")
        container_path = mount_volume(stack, tmp_path / "container", "private")
        first_prefix, second_prefix = (
            create_namespace(stack, 'mount --bind "$1" "$2"', host_path, container_path) for _ in range(2))
        mount_process = mount_in_namespace(stack, cluster, first_prefix, container_path)
        holder = start_holder(stack, host_path, LOCK, f"os.chdir(sys.argv[1]); {WRITE}")
        mount_process.terminate()
        mount_process.wait()
        mount_in_namespace(stack, cluster, second_prefix, container_path)
        run_next_holder(directory)
        assert holder.communicate("\n")[0] == "EIO\n"
    assert (directory / "data").read_bytes() == b"next"


# The flag is CLONE_NEWNS.
UNSHARE = "import ctypes; assert ctypes.CDLL(None).unshare(0x20000) == 0"


@requires_root
@pytest.mark.parametrize("first_source", [
    pytest.param(f"{UNSHARE}; {LOCK}", id="first-lock"),
    pytest.param(f"fcntl.flock(lock_file(open_lock_file()), fcntl.LOCK_UN); {UNSHARE}; {LOCK}",
                 id="later-lock"),
    pytest.param(f"{LOCK}; {UNSHARE}", id="earlier-lock")])
def test_remount_in_a_copied_namespace_fences_a_holder(start_cluster, tmp_path, first_source):
    cluster = start_cluster(storage_count=1)
    directory = cluster.mount()
    with contextlib.ExitStack() as stack:
        mount_point = mount_volume(stack, tmp_path / "volume", "private")
        mount_process = mount_in_foreground(cluster, mount_point)
        holder = start_holder(stack, mount_point, first_source, f"os.chdir(sys.argv[1]); {WRITE}")
        prefix = ["nsenter", "--mount", "--target", str(holder.pid)]
        mount_process.terminate()
        mount_process.wait()
        run_program(*prefix, "umount", "--lazy", "--no-canonicalize", mount_point)
        mount_in_namespace(stack, cluster, prefix, mount_point)
        run_next_holder(directory)
        assert holder.communicate("\n")[0] == "EIO\n"
    assert (directory / "data").read_bytes() == b"next"


@requires_root
def test_remount_after_the_parent_mount_becomes_shared_fences_a_holder(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1)
    directory = cluster.mount()
    with contextlib.ExitStack() as stack:
        mount_point = mount_volume(stack, tmp_path / "volume", "private")
        mount_process = mount_in_foreground(cluster, mount_point)
        holder = start_holder(stack, mount_point, LOCK, f"os.chdir(sys.argv[1]); {WRITE}")
        mount_process.terminate()
        mount_process.wait()
        run_program("mount", "--make-shared", mount_point.parent)
        mount_in_namespace(stack, cluster, create_namespace(stack), mount_point)
        run_next_holder(directory)
        assert holder.communicate("\n")[0] == "EIO\n"
    assert (directory / "data").read_bytes() == b"next"


@pytest.mark.slow
def test_running_command_does_not_keep_the_lock_of_a_dead_holder(start_cluster, mount_point):
    cluster = start_cluster(storage_count=1)
    mount_process, directory = mount_in_foreground(cluster, mount_point), cluster.mount()
    # One removal a second takes twice the session timeout.
    names = [f"tree-{index}" for index in range(60)]
    for name in names:
        (directory / name / "directory").mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        holder = start_holder(stack, mount_point, LOCK, "")
        command = stack.enter_context(subprocess.Popen(
            make_command("rm", "-r", "--files-from", "-", mount_point / names[0]), env=cluster.environment,
            stdin=subprocess.PIPE, bufsize=0))
        wait_until(lambda: not (directory / names[0]).exists(), "the command has removed a tree")
        restart_mount(cluster, mount_process, mount_point, is_killed=True)
        holder.communicate("\n")
        waiter = stack.enter_context(subprocess.Popen(["flock", directory / "lock", "true"]))
        stack.callback(waiter.kill)
        for name in names[1:]:
            command.stdin.write(f"{mount_point / name}\n".encode())
            with contextlib.suppress(subprocess.TimeoutExpired):
                waiter.wait(1)
                break
        assert waiter.poll() == 0
