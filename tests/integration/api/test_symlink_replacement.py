"""`ridge cp -r`, `ridge mv` and `fs.mv` never replace a file with a symbolic link that resolves to it."""

import os
import subprocess

import pytest

from api_environment import connect_file_system
from harness import RIDGE

# The links in the directory "source", of which "a" resolves to "destination/a".
LINK_SETS = {
    "relative": {"a": "../destination/a"},
    "store": {"a": "{store}/destination/a"},
    "mount": {"a": "{mount}/destination/a"},
    "relative_chain": {"a": "b", "b": "./c", "c": "../destination/a"},
    "store_chain": {"a": "b", "b": "{store}/source/c", "c": "{store}/destination/a"},
    "mount_chain": {"a": "b", "b": "{mount}/source/c", "c": "{mount}/destination/a"},
    "store_directory": {"a": "b/a", "b": "{store}/destination"},
    "mount_directory": {"a": "b/a", "b": "{mount}/destination/"},
    "above_mount": {"a": "../" * 30 + "{mount}/destination/a"},
    "above_mount_chain": {"a": "b/a", "b": "../" * 30 + "{mount}/source/c", "c": "../destination"},
    "from_destination": {"a": "a"},
}


@pytest.fixture
def directory(shared_mounts, store_directory):
    path = shared_mounts[0] / store_directory[1:]
    for name in ("source", "destination"):
        (path / name).mkdir()
    (path / "destination/a").write_text("contents")
    return path


def create_links(directory, targets, **prefixes):
    for name, target in targets.items():
        (directory / name).symlink_to(target.format(**prefixes))


@pytest.mark.parametrize("link_set", LINK_SETS)
def test_commands_keep_referent(shared_cluster, store_directory, directory, link_set):
    create_links(directory / "source", LINK_SETS[link_set], store=store_directory, mount=directory)
    for source in (f"ridge:{store_directory}", directory):
        for destination in (f"ridge:{store_directory}", directory):
            for command in (["cp", "-r"], ["mv"]):
                result = shared_cluster.run(*command, f"{source}/source/a", f"{destination}/destination",
                                            exit_code=3)
                assert b"same file" in result.stderr
    assert (directory / "destination/a").read_text() == "contents"


@pytest.mark.parametrize("link_set", LINK_SETS)
def test_python_move_keeps_referent(shared_cluster, store_directory, directory, link_set):
    create_links(directory / "source", LINK_SETS[link_set], store=store_directory, mount=directory)
    with pytest.raises(OSError, match="same file"):
        connect_file_system(shared_cluster).mv(f"{store_directory}/source/a",
                                               f"{store_directory}/destination/a")
    assert (directory / "destination/a").read_text() == "contents"


def test_move_of_whole_chain_keeps_referent(shared_cluster, store_directory, directory):
    create_links(directory / "source", {"a": "b", "b": "../destination/a"})
    for name, exit_code in (("b", 0), ("a", 3)):
        shared_cluster.run("mv", directory / "source" / name, directory / "destination", exit_code=exit_code)
    assert (directory / "destination/a").read_text() == "contents"


def test_upload_keeps_referent(shared_cluster, store_directory, directory, tmp_path):
    create_links(tmp_path, LINK_SETS["store_chain"], store=store_directory)
    create_links(directory / "source", {"c": "../destination/a"})
    shared_cluster.run("cp", "-r", tmp_path / "a", f"ridge:{store_directory}/destination", exit_code=3)
    assert (directory / "destination/a").read_text() == "contents"


def test_download_keeps_referent(shared_cluster, store_directory, directory, tmp_path):
    (tmp_path / "a").write_text("contents")
    create_links(directory / "source", {"a": "b", "b": "{local}/a"}, local=tmp_path)
    shared_cluster.run("cp", "-r", f"ridge:{store_directory}/source/a", tmp_path, exit_code=3)
    assert (tmp_path / "a").read_text() == "contents"


def test_copy_keeps_file_that_the_new_link_resolves_to(shared_cluster, store_directory, directory, tmp_path):
    for parent in (tmp_path, directory / "source"):
        create_links(parent, {"link": "../destination/a"})
    (tmp_path / "destination").mkdir()
    (tmp_path / "destination/a").write_text("contents")
    for source, destination in ((tmp_path / "link", f"ridge:{store_directory}/destination/a"),
                                (f"ridge:{store_directory}/source/link", tmp_path / "destination/a")):
        assert b"same file" in shared_cluster.run("cp", "-r", source, destination, exit_code=3).stderr
    assert (directory / "destination/a").read_text() == (tmp_path / "destination/a").read_text() == "contents"


def test_link_above_bind_mount_keeps_referent(shared_cluster, store_directory, directory, tmp_path):
    (tmp_path / "bound").mkdir()
    create_links(directory / "source", {"a": "../../bound/destination/a"})
    script = 'mount --bind "$1" "$2" && shift 2 && exec "$@"'
    result = subprocess.run(
        ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh", directory, tmp_path / "bound",
         RIDGE, "mv", "--config", shared_cluster.config_path, f"ridge:{store_directory}/source/a",
         f"ridge:{store_directory}/destination"], capture_output=True)
    assert b"same file" in result.stderr
    assert (directory / "destination/a").read_text() == "contents"


@pytest.mark.parametrize("target", ["../other", "missing", "loop", "../other/file", "/missing", "/", ".."])
def test_other_links_replace_file(shared_cluster, store_directory, directory, target):
    (directory / "other").write_text("other")
    source, destination = f"{store_directory}/source/a", f"{store_directory}/destination/a"
    create_links(directory / "source", {"loop": "loop"})
    for replace in (lambda: shared_cluster.run("cp", "-r", f"ridge:{source}", f"ridge:{destination}"),
                    lambda: shared_cluster.run("mv", f"ridge:{source}", f"ridge:{destination}"),
                    lambda: connect_file_system(shared_cluster).mv(source, destination)):
        for name in ("source/a", "destination/a"):
            (directory / name).unlink(missing_ok=True)
        (directory / "destination/a").write_text("contents")
        (directory / "source/a").symlink_to(target)
        replace()
        assert os.readlink(directory / "destination/a") == target
