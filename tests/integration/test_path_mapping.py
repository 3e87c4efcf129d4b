"""Commands act on the file that the kernel would reach, and never replace a file with a link to itself."""

import os
import subprocess

import pytest

from harness import RIDGE, run_ridge


@pytest.fixture
def directory(shared_mounts, store_directory):
    path = shared_mounts[0] / store_directory[1:]
    for name in ("first", "second"):
        (path / name).mkdir()
        for file_name in ("a", "b"):
            (path / name / file_name).write_text(name)
    return path


@pytest.mark.parametrize("operand",
                         [".", "..", "./", "../second/.", "ridge:{}/first/./", "ridge:{}/first/../"])
def test_dot_operands_are_refused(shared_cluster, store_directory, directory, operand):
    operand = operand.format(store_directory)
    for command in (["rm", "-r", operand], ["mv", operand, f"ridge:{store_directory}-moved"]):
        result = shared_cluster.run(*command, cwd=directory / "first", exit_code=3)
        assert b"'.' or '..'" in result.stderr
    assert len(list(directory.glob("*/*"))) == 4


@pytest.mark.parametrize("has_user_key", [False, True])
def test_relative_path_after_rename_of_working_directory(start_cluster, tmp_path, monkeypatch, has_user_key):
    cluster = start_cluster(storage_count=2)
    config_path = tmp_path / "user.toml"
    cluster.run("key", "create", config_path, "--role", "user", "--uid", 1001, "--gid", 1001,
                "--config", cluster.directory / "node.toml")
    mount_point = cluster.mount(*["--config", config_path] * has_user_key)
    cluster.run("mkdir", "ridge:/current")
    cluster.write_file("/current/file", b"old")
    monkeypatch.chdir(mount_point / "current")
    cluster.run("mv", "ridge:/current", "ridge:/previous")
    cluster.run("mkdir", "ridge:/current")
    cluster.run("cp", "-", "ridge:/current/file", stdin=b"new", cwd="/")
    if has_user_key:
        assert b"was moved" in cluster.run("rm", "-f", "file", exit_code=3).stderr
    else:
        assert cluster.run_json("rm", "file")[0]["path"] == "/previous/file"
    assert cluster.read_file("/current/file") == b"new"


@pytest.mark.parametrize("should_rename", [False, True])
def test_path_in_bind_mount_of_a_user_key(start_cluster, tmp_path, should_rename):
    cluster = start_cluster(storage_count=2)
    config_path = tmp_path / "user.toml"
    cluster.run("key", "create", config_path, "--role", "user", "--uid", 1001, "--gid", 1001,
                "--config", cluster.directory / "node.toml")
    for name in ("current", "next"):
        cluster.run("mkdir", f"ridge:/{name}")
        cluster.write_file(f"/{name}/file", name.encode())
    (tmp_path / "bound").mkdir()
    rename = '"$0" mv ridge:/current ridge:/previous; "$0" mv ridge:/next ridge:/current;' * should_rename
    result = subprocess.run(
        ["unshare", "--map-root-user", "--mount", "sh", "-ec",
         f'mount --bind "$1" "$2"; {rename} "$0" rm "$2/file"', RIDGE,
         cluster.mount("--config", config_path) / "current", tmp_path / "bound"],
        env={**os.environ, "RIDGE_CONFIG": cluster.config_path}, capture_output=True)
    assert (result.returncode, b"was moved" in result.stderr) == (3 * should_rename, should_rename)
    assert cluster.run("cat", "ridge:/current/file", exit_code=None).stdout == b"next" * should_rename


@pytest.mark.parametrize("covered_name,removed_name", [("first", ""), ("first/a", "first/a")])
def test_files_that_a_mount_covers_are_not_removed(shared_cluster, directory, tmp_path, covered_name,
                                                   removed_name):
    (tmp_path / "first").mkdir()
    (tmp_path / "first/a").touch()
    result = subprocess.run(
        ["unshare", "--map-root-user", "--mount", "sh", "-ec", 'mount --bind "$1" "$2"; "$0" rm -r "$3"',
         RIDGE, tmp_path / covered_name, directory / covered_name, directory / removed_name],
        env=shared_cluster.environment)
    assert (result.returncode, (directory / "first/a").exists()) == (3, True)


@pytest.mark.parametrize("has_store_prefix", [False, True])
def test_file_list_follows_changed_link(shared_cluster, store_directory, directory, has_store_prefix):
    remover = shared_cluster.spawn("rm", "-v", "--files-from", "-", stdin=subprocess.PIPE,
                                   stdout=subprocess.PIPE, bufsize=0)
    prefix = f"ridge:{store_directory}" if has_store_prefix else directory
    for target, name in (("first", "a"), ("second", "b")):
        (directory / "latest").unlink(missing_ok=True)
        (directory / "latest").symlink_to(target)
        remover.stdin.write(f"{prefix}/latest/{name}\n".encode())
        assert b"removed" in remover.stdout.readline()
    remover.communicate()
    assert (os.listdir(directory / "first"), os.listdir(directory / "second")) == (["b"], ["a"])


def test_other_cluster_is_refused_without_its_configuration(start_cluster, shared_cluster, store_directory,
                                                            tmp_path):
    cluster = start_cluster(storage_count=1)
    config_path = tmp_path / "mount.toml"
    run_ridge("key", "create", config_path, "--role", "mount", "--config", cluster.directory / "node.toml")
    mount_point = cluster.mount("--config", config_path)
    config_path.unlink()
    result = shared_cluster.run("rm", "-r", mount_point / store_directory[1:], exit_code=3)
    assert b"another cluster" in result.stderr
    shared_cluster.run("stat", f"ridge:{store_directory}")


@pytest.mark.parametrize("is_absolute", [False, True])
def test_file_is_not_replaced_with_link_to_it(shared_cluster, store_directory, directory, is_absolute):
    (directory / "a").symlink_to(directory / "first/a" if is_absolute else "first/a")
    for source in (f"ridge:{store_directory}", directory):
        for destination in (f"ridge:{store_directory}", directory):
            for command in (["cp", "-r"], ["mv"]):
                result = shared_cluster.run(*command, f"{source}/a", f"{destination}/first", exit_code=3)
                assert b"same file" in result.stderr
    assert (directory / "first/a").read_text() == "first"
    shared_cluster.run("mv", directory / "a", directory / "second")


def test_local_file_is_not_replaced_with_link_to_it(shared_cluster, tmp_path):
    (tmp_path / "file").write_text("contents")
    (tmp_path / "link").symlink_to("file")
    shared_cluster.run("cp", "-r", tmp_path / "link", tmp_path / "file", exit_code=3)
    assert (tmp_path / "file").read_text() == "contents"


def test_copy_onto_itself_through_mount_is_refused(shared_cluster, store_directory, directory):
    paths = [f"ridge:{store_directory}/first/a", directory / "first/a"]
    for operands in (paths, paths[::-1]):
        assert b"same file" in shared_cluster.run("cp", *operands, exit_code=3).stderr
