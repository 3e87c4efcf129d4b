"""`ridge rm -r` and `ridge du`, which run as jobs on the metadata servers."""

import contextlib
import os
import pty
import signal
import subprocess
import time
from pathlib import Path

import pytest
from file_trees import write_files
from harness import COMMAND_TIMEOUT_S, parse_json_lines, run_ridge, wait_until
from test_security import create_user, make_public_directory

# The lines of this many removed files exceed the buffers of a job, of the command and of a pipe.
BLOCKING_FILE_COUNT = 16_000
BLOCKING_PATH = f"inner/{'d' * 250}/{'e' * 250}"
SESSION_TIMEOUT_S = 30
TOTAL_NAMES = ("file_count", "logical_bytes", "unprotected_file_count", "lost_file_count")


def get_totals(cluster, path):
    [row] = cluster.run_json("du", f"ridge:{path}")
    assert row["path"] == path
    return tuple(row[name] for name in TOTAL_NAMES)


def list_files(cluster, path):
    return {row["path"] for row in cluster.run_json("find", f"ridge:{path}")}


def is_present(cluster, path):
    return cluster.run("stat", f"ridge:{path}", exit_code=None).returncode == 0


@pytest.fixture(scope="module")
def large_tree(tmp_path_factory):
    root = tmp_path_factory.mktemp("tree")
    directory = root / BLOCKING_PATH
    directory.mkdir(parents=True)
    for index in range(BLOCKING_FILE_COUNT):
        (directory / f"{index:0250}").touch()
    return root


def start_blocked_removal(cluster, large_tree, path, **popen_options):
    """Returns an `rm -r` that has removed its first file, and that stalls until its output is read."""
    cluster.run("cp", "-rT", large_tree, f"ridge:{path}")
    process = cluster.spawn("--json", "rm", "-r", f"ridge:{path}", stdout=subprocess.PIPE, bufsize=0,
                            **popen_options)
    return process, process.stdout.readline()


def test_interrupted_removal_reports_exactly_what_it_removed(shared_cluster, store_directory, large_tree):
    path = f"{store_directory}/tree"
    process, first_line = start_blocked_removal(shared_cluster, large_tree, path, stderr=subprocess.PIPE)
    process.send_signal(signal.SIGINT)
    assert b"interrupt again" in process.stderr.readline()
    removed_paths = {row["path"] for row in parse_json_lines(first_line + process.communicate()[0])}
    assert process.returncode == 1
    remaining_paths = list_files(shared_cluster, path)
    assert remaining_paths and not remaining_paths & removed_paths
    assert len(remaining_paths) + len(removed_paths) == BLOCKING_FILE_COUNT


@pytest.mark.parametrize("moved_name", ["tree", "tree/inner"])
def test_removal_spares_what_was_moved_out(shared_cluster, store_directory, large_tree, moved_name):
    process, _ = start_blocked_removal(shared_cluster, large_tree, f"{store_directory}/tree")
    shared_cluster.run("mv", f"ridge:{store_directory}/{moved_name}", f"ridge:{store_directory}/kept")
    kept_paths = list_files(shared_cluster, f"{store_directory}/kept")
    output = process.communicate(timeout=COMMAND_TIMEOUT_S)[0]
    assert (process.returncode, b"renamed" in output) == ((3, True) if moved_name == "tree" else (0, False))
    assert kept_paths and list_files(shared_cluster, f"{store_directory}/kept") == kept_paths
    assert not is_present(shared_cluster, f"{store_directory}/tree")


def test_removal_survives_a_restart_of_all_metadata_nodes(start_cluster, large_tree):
    cluster = start_cluster(storage_count=2, meta_count=3)
    process, _ = start_blocked_removal(cluster, large_tree, "/tree")
    for action in ("kill", "start"):
        cluster.run_local(action, "meta-0", "meta-1", "meta-2")
    process.communicate(timeout=COMMAND_TIMEOUT_S)
    assert process.returncode == 0 and not is_present(cluster, "/tree")
    cluster.run("fsck")


def test_removal_stops_although_its_tree_gets_its_name_back(shared_cluster, store_directory, large_tree):
    tree, other = f"{store_directory}/tree", f"{store_directory}/other"
    process, _ = start_blocked_removal(shared_cluster, large_tree, tree)
    file_counts = []

    def has_job_stalled():
        file_counts.append(len(list_files(shared_cluster, tree)))
        return file_counts[-3:] == file_counts[-1:] * 3

    wait_until(has_job_stalled, "the job waits for its reader", interval_s=0.5)
    shared_cluster.run("mv", f"ridge:{tree}", f"ridge:{other}")
    kept_count = len(list_files(shared_cluster, other))
    shared_cluster.run("mv", f"ridge:{other}", f"ridge:{tree}")
    output = process.communicate(timeout=COMMAND_TIMEOUT_S)[0]
    assert (process.returncode, output.count(b"renamed")) == (3, 1)
    assert len(list_files(shared_cluster, tree)) == kept_count > 0


@pytest.mark.slow
def test_removal_ends_with_its_command(start_cluster, large_tree, tmp_path):
    """One job waits for its reader, and outlasts the time after which the others would have continued."""
    cluster = start_cluster(storage_count=2, has_trash=True)
    make_public_directory(cluster, "/public")
    with contextlib.closing(create_user(cluster, 1001)) as user:
        callers = {"killed": cluster, "interrupted": cluster, "revoked": user, "waiting": cluster}
        processes = {name: start_blocked_removal(caller, large_tree, f"/public/{name}")[0]
                     for name, caller in callers.items()}
        processes["killed"].kill()
        processes["interrupted"].send_signal(signal.SIGINT)
        cluster.run("key", "revoke", user.key_id)
        later_files = write_files(tmp_path / "later", 20)
        later_paths = set()
        for name in ("killed", "interrupted", "revoked"):
            cluster.run("cp", "-rT", tmp_path / "later", f"ridge:/public/{name}/{BLOCKING_PATH}")
            later_paths |= {f"/public/{name}/{BLOCKING_PATH}/{file}" for file in later_files}
        time.sleep(SESSION_TIMEOUT_S + 10)
        for process in processes.values():
            process.communicate(timeout=COMMAND_TIMEOUT_S)
    assert [process.returncode for process in processes.values()] == [-signal.SIGKILL, 1, 1, 0]
    assert later_paths <= list_files(cluster, "/public") and not is_present(cluster, "/public/waiting")


def test_removal_shows_progress_on_a_terminal(shared_cluster, store_directory, large_tree):
    terminal, stderr = pty.openpty()
    with open(terminal, "rb", buffering=0) as screen:
        process, _ = start_blocked_removal(shared_cluster, large_tree, f"{store_directory}/t", stderr=stderr)
        os.close(stderr)
        text = b""
        while b"files/s" not in text:
            text += screen.read(100)
        process.communicate(timeout=COMMAND_TIMEOUT_S)
    assert process.returncode == 0


def test_removal_of_a_tree_that_no_path_can_name(shared_cluster, shared_mounts, store_directory):
    descriptor = os.open(shared_mounts[0] / store_directory[1:], os.O_PATH)
    for _ in range(200):
        os.mkdir("d" * 30, dir_fd=descriptor)
        parent, descriptor = descriptor, os.open("d" * 30, os.O_PATH, dir_fd=descriptor)
        os.close(parent)
    os.close(os.open("file", os.O_CREAT | os.O_WRONLY, dir_fd=descriptor))
    os.close(descriptor)
    assert get_totals(shared_cluster, store_directory) == (1, 0, 0, 0)
    shared_cluster.run("rm", "-r", f"ridge:{store_directory}/{'d' * 30}")
    assert shared_cluster.run("ls", f"ridge:{store_directory}").stdout == b""


@pytest.mark.skipif(os.geteuid() != 0, reason="needs files of several users")
def test_jobs_have_the_permissions_of_their_user(shared_cluster, shared_mounts, store_directory, tmp_path):
    config_path = tmp_path / "user.toml"
    shared_cluster.run("key", "create", config_path, "--role", "user", "--uid", 1001, "--gid", 1001,
                       "--config", shared_cluster.directory / "node.toml")
    root = shared_mounts[0] / store_directory[1:]
    root.chmod(0o777)
    modes = {"tree": 0o777, "tree/open": 0o777, "tree/read-only": 0o755, "tree/sticky": 0o1777,
             "tree/closed": 0o700, "tree/unsearchable": 0o744}
    for name, mode in modes.items():
        (root / name).mkdir()
        (root / name).chmod(mode)
        (root / name / "file").write_bytes(b"12345")
    (root / "tree/sticky/own").touch()
    os.chown(root / "tree/sticky/own", 1001, 1001)
    (root / "tree/empty").mkdir(0o700)

    def run_as_user(*arguments):
        result = run_ridge("--json", *arguments, f"ridge:{store_directory}/tree", config_path=config_path,
                           exit_code=3)
        rows = parse_json_lines(result.stdout)
        failed_paths = [row["path"] for row in rows if row.get("result") == "error"]
        return rows, sorted(path.removeprefix(f"{store_directory}/") for path in failed_paths)

    rows, failed_names = run_as_user("du")
    assert failed_names == ["tree/closed", "tree/empty", "tree/unsearchable"]
    assert (rows[-1]["file_count"], rows[-1]["logical_bytes"]) == (5, 20)
    _, failed_names = run_as_user("rm", "-r")
    assert failed_names == ["tree", "tree/closed", "tree/read-only", "tree/read-only/file", "tree/sticky",
                            "tree/sticky/file", "tree/unsearchable"]
    assert sorted(path.relative_to(root).as_posix() for path in (root / "tree").rglob("*")) == sorted(
        f"tree/{name}{suffix}" for name in ("closed", "read-only", "sticky", "unsearchable")
        for suffix in ("", "/file"))


@pytest.mark.parametrize("has_quota", [False, True])
def test_du_counts_each_file_once(shared_cluster, shared_mounts, store_directory, tmp_path, has_quota):
    tree = f"{store_directory}/tree"
    size = sum(len(data) for name in ("a", "a/b", "c") for data in write_files(tmp_path / name, 20).values())
    (tmp_path / "a/symlink").symlink_to("file-0")
    shared_cluster.run("cp", "-rT", tmp_path, f"ridge:{tree}")
    shared_cluster.write_file(f"{store_directory}/outside", b"12345")
    if has_quota:
        shared_cluster.run("quota", "set", f"ridge:{tree}")
    shared_cluster.run("resync", "wait", f"ridge:{store_directory}")
    root = shared_mounts[0] / tree[1:]
    (root / "a/same-directory").hardlink_to(root / "a/file-0")
    (root / "c/file-1").rename(root / "a/b/moved")
    assert get_totals(shared_cluster, tree) == (60, size, 0, 0)
    (root / "c/other-directory").hardlink_to(root / "a/file-0")
    (root / "c/from-outside").hardlink_to(root.parent / "outside")
    assert get_totals(shared_cluster, tree) == (61, size + 5, 0, 0)
    assert get_totals(shared_cluster, f"{store_directory}/outside") == (1, 5, 0, 0)
    assert get_totals(shared_cluster, f"{tree}/a/symlink") == (0, 0, 0, 0)
    assert shared_cluster.run("du", root).stdout.startswith(os.fsencode(f"{root}: 61 files"))
    shared_cluster.run("du", f"ridge:{tree}/missing", exit_code=3)
    shared_cluster.run("rm", "-r", f"ridge:{tree}")
    assert shared_cluster.read_file(f"{store_directory}/outside") == b"12345"


def test_du_follows_resync_and_losses(start_cluster, tmp_path: Path):
    cluster = start_cluster(storage_count=2)
    size = sum(map(len, write_files(tmp_path / "source", 10).values()))
    cluster.run("mkdir", "-p", "ridge:/outer/quota")
    cluster.run("quota", "set", "ridge:/outer/quota")

    def check_totals(*expected_counts):
        for path in ("/outer/quota", "/outer", "/"):
            assert get_totals(cluster, path) == (10, size, *expected_counts)

    cluster.run("resync", "pause")
    cluster.run("cp", "-r", tmp_path / "source", "ridge:/outer/quota")
    check_totals(10, 0)
    cluster.run("resync", "resume")
    cluster.wait_for_resync()
    check_totals(0, 0)
    cluster.run("fsck")
    cluster.run_local("kill", "storage-0", "storage-1")
    cluster.run("server", "fail", "storage-0", "storage-1")
    wait_until(lambda: cluster.get_status()["lost_file_count"] == 10, "the files are lost")
    check_totals(10, 10)


@pytest.mark.slow
def test_du_counts_all_lost_files_right_after_a_server_fails(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=3)
    cluster.run("policy", "set", "ridge:/", "-N", 1)
    for index in range(4000):
        (tmp_path / str(index)).write_bytes(b"x")
    for index in range(10):
        cluster.run("cp", "-r", tmp_path, f"ridge:/{index}")
    cluster.run("quota", "set", "ridge:/")
    cluster.run_local("kill", "storage-0")
    cluster.run("server", "fail", "storage-0")
    totals = get_totals(cluster, "/")
    cluster.run("repair", "wait", "--timeout", "60s", exit_code=None)
    assert totals == get_totals(cluster, "/")
    assert totals[-1] > 0
