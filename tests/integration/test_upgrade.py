"""Rolling upgrades from `ridge` to `ridge-next`, a test build with one more feature."""

import json
import os
import re
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest
from file_trees import make_bytes
from harness import BUILD_DIRECTORY, RIDGE, SOURCE_DIRECTORY, repeat_in_background, run_ridge, wait_until
from known_issues import check_outcome, mark_known_issue

NEXT_RIDGE = BUILD_DIRECTORY / "ridge-next"


def run_program(program, cluster, *arguments, **options):
    return run_ridge(*arguments, config_path=cluster.config_path, program=program, **options)


def get_upgrade_status(program, cluster):
    return json.loads(run_program(program, cluster, "--json", "upgrade", "status").stdout)


def restart_node(program, cluster, name):
    run_program(program, cluster, "wait-to-stop", name, "--timeout", "2m")
    run_program(program, cluster, "local", "kill", cluster.directory, name)
    run_program(program, cluster, "local", "start", cluster.directory, name)


def run_load(write_file, read_file, files):
    """Adds files to `files` and reads them back in a loop, in which no call may fail."""
    def write_and_read():
        name = os.urandom(8).hex()
        files[name] = make_bytes(100_000, name)
        write_file(name, files[name])
        assert read_file(name) == files[name]

    return repeat_in_background(write_and_read, 0.05)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(storage_count=4, meta_count=3)
    cluster.run("policy", "set", "ridge:/", "-N", 2, "--sync", "immediate")
    return cluster


def test_runbook_upgrades_under_the_load_of_both_programs(cluster):
    entry = (SOURCE_DIRECTORY / "docs/runbook.md").read_text().split("## A new release is to be installed")[1]
    steps = re.search(r"```sh\n(.*?)```", entry, re.DOTALL)[1].splitlines()
    mount_point = cluster.mount()
    files = {}

    def write_with_new_program(name, contents):
        run_program(NEXT_RIDGE, cluster, "cp", "-", f"ridge:/{name}", stdin=contents)

    def read_with_new_program(name):
        return run_program(NEXT_RIDGE, cluster, "cat", f"ridge:/{name}").stdout

    def restart_nodes():
        names = sorted(cluster.list_nodes())
        for index, name in enumerate(names, 1):
            restart_node(NEXT_RIDGE, cluster, name)
            cluster.run("metadata", "wait", "--timeout", "2m")
            for program in (RIDGE, NEXT_RIDGE):
                wait_until(lambda: get_upgrade_status(program, cluster)["older_nodes"] == names[index:],
                           f"{name} has registered")
        refusal = run_program(NEXT_RIDGE, cluster, "upgrade", "finalize", exit_code=None)
        assert refusal.returncode != 0 and b"clients do not support format version" in refusal.stderr

    with run_load(write_with_new_program, read_with_new_program, files):
        for step in steps:
            if step.startswith("# Restart each node"):
                with run_load(lambda name, contents: (mount_point / name).write_bytes(contents),
                              lambda name: cluster.read_file(f"/{name}"), files):
                    restart_nodes()
            elif step.startswith("# Restart each client"):
                subprocess.run(["fusermount3", "-u", mount_point], check=True)
                wait_until(lambda: not get_upgrade_status(NEXT_RIDGE, cluster)["older_clients"],
                           "the mount has disconnected")
            else:
                result = run_program(NEXT_RIDGE, cluster, *shlex.split(step)[1:])
                assert b"a new" not in result.stderr

    def get_feature_output():
        return run_program(NEXT_RIDGE, cluster, "upgrade", "status").stderr

    assert b"call 1 of a new method" in get_feature_output()
    wait_until(lambda: b"a new field" in get_feature_output(), "a node uses the new field")
    wait_until(lambda: b"upgrade the program" in cluster.run("ls", "ridge:/", exit_code=None).stderr,
               "the older program is refused")
    assert len(files) > 2
    for name, contents in files.items():
        assert read_with_new_program(name) == contents
    run_program(NEXT_RIDGE, cluster, "fsck")

    for name in ("meta-0", "storage-0"):
        wait_until(lambda: list((cluster.directory / name).rglob("format-*")), f"{name} has the new version")
    cluster.run_local("kill", *cluster.list_nodes())
    for name in ("meta-0", "storage-0"):
        result = cluster.run("local", "start", cluster.directory, name, exit_code=None)
        assert result.returncode != 0
        assert re.search(f"{name}.* has format version", (cluster.directory / f"logs/{name}.log").read_text())


def test_rollback_of_all_nodes_before_the_finalization(cluster):
    format_version = get_upgrade_status(RIDGE, cluster)["format_version"]
    names = list(cluster.list_nodes())
    cluster.run_local("kill", *names)
    run_program(NEXT_RIDGE, cluster, "local", "start", cluster.directory, *names)
    run_program(NEXT_RIDGE, cluster, "cp", "-", "ridge:/file", stdin=b"from the newer program")
    run_program(NEXT_RIDGE, cluster, "backup", "create", cluster.directory / "backup")
    assert get_upgrade_status(RIDGE, cluster)["newest_format_version"] == format_version + 1
    for name in names:
        restart_node(RIDGE, cluster, name)
    wait_until(lambda: get_upgrade_status(RIDGE, cluster)["newest_format_version"] == format_version,
               "all nodes have registered")
    assert cluster.read_file("/file") == b"from the newer program"
    cluster.run("backup", "verify", cluster.directory / "backup")
    cluster.run("fsck")


@pytest.mark.parametrize("old_text, new_text, is_compatible", [
    ("  uint64_t index = 0;\n", "  uint64_t index = 0;\n  bool is_new = false;\n", True),
    ("struct Position {", "struct NewStruct {\n  int value = 0;\n};\nstruct Position {", True),
    ("struct Position {", "struct Position {\n  bool is_new = false;", False),
    ("  uint64_t index = 0;\n", "", False),
    ("  uint64_t index = 0;\n", "  std::string index;\n", False),
    ("  kPreVote,\n", "  kNew,\n  kPreVote,\n", False),
])
def test_schema_may_only_grow(tmp_path, old_text, new_text, is_compatible):
    shutil.copytree(SOURCE_DIRECTORY / "src", tmp_path / "src")
    path = tmp_path / "src/raft/types.h"
    assert old_text in path.read_text()
    path.write_text(path.read_text().replace(old_text, new_text))
    result = subprocess.run([SOURCE_DIRECTORY / "scripts/schema", "check", "--sources", tmp_path / "src"],
                            capture_output=True, text=True)
    assert (result.returncode == 0) == is_compatible, result.stderr
    assert is_compatible or "raft::" in result.stderr


def upgrade_and_back_up(cluster, backup_path):
    for name in cluster.list_nodes():
        cluster.run_local("kill", name)
        run_program(NEXT_RIDGE, cluster, "local", "start", cluster.directory, name)
    cluster.run("backup", "create", backup_path)


def restore_beside_running_servers(cluster, backup_path):
    cluster.run_local("wipe", "meta-0")
    run_ridge("backup", "restore", backup_path, "--config", cluster.directory / "node.toml",
              "--name", "meta-0", "--data", cluster.directory / "meta-0", program=NEXT_RIDGE)
    run_program(NEXT_RIDGE, cluster, "local", "start", cluster.directory, "meta-0")
    cluster.run("repair", "wait", "--timeout", "2m")


def test_finalize_after_a_restore_knows_the_programs_of_running_servers(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2, has_trash=True)
    upgrade_and_back_up(cluster, tmp_path / "backup")
    cluster.run_local("kill", "storage-0")
    cluster.run_local("start", "storage-0")
    restore_beside_running_servers(cluster, tmp_path / "backup")
    wait_until(lambda: "storage-1" not in get_upgrade_status(NEXT_RIDGE, cluster)["older_nodes"],
               "storage-1 has reported its version")
    result = run_program(NEXT_RIDGE, cluster, "upgrade", "finalize", "--disconnect-clients", exit_code=1)
    assert b"storage-0" in result.stderr


@mark_known_issue("running servers report their versions some seconds after a restore",
                  is_deterministic=False)
def test_finalize_succeeds_immediately_after_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2, has_trash=True)
    upgrade_and_back_up(cluster, tmp_path / "backup")
    restore_beside_running_servers(cluster, tmp_path / "backup")
    result = run_program(NEXT_RIDGE, cluster, "upgrade", "finalize", "--disconnect-clients", exit_code=None)
    check_outcome(result.stderr if result.returncode else None, None)


def test_mount_refuses_an_older_command_without_a_key(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1, has_trash=True)
    cluster.run_local("down")
    run_program(NEXT_RIDGE, cluster, "local", "up", cluster.directory)
    mount_point = tmp_path / "mount"
    mount_point.mkdir()
    config_path = Path(shutil.copy(cluster.config_path, tmp_path))
    run_ridge("mount", "--config", config_path, mount_point, program=NEXT_RIDGE)
    try:
        config_path.unlink()
        run_ridge("mkdir", mount_point / "before")
        run_program(NEXT_RIDGE, cluster, "upgrade", "finalize", "--disconnect-clients")
        wait_until(lambda: b"upgrade the program" in run_ridge("ls", mount_point, exit_code=None).stderr,
                   "the mount refuses the older program", timeout_s=60)
        assert run_ridge("ls", mount_point, program=NEXT_RIDGE).stdout == b"before\n"
    finally:
        subprocess.run(["fusermount3", "-u", "-z", mount_point], check=True)
