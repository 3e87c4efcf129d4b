"""`resync wait DIRECTORY` while entries of that directory are renamed or removed."""

import itertools
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from file_trees import write_files
from harness import make_command, make_environment, run_ridge, wait_until
from user_host import WITHOUT_CHANNEL


@pytest.mark.parametrize("has_key", [True, False])
def test_wait_does_not_miss_a_renamed_stale_file(start_cluster, tmp_path, has_key):
    cluster = start_cluster(storage_count=3)
    for index in range(10_000):
        (tmp_path / str(index)).symlink_to("target")
    cluster.run("cp", "-r", tmp_path, "ridge:/run")
    cluster.run("resync", "pause")
    cluster.write_file("/run/checkpoint-0", b"one copy")
    waited_directory, renamed_directory = (cluster.mount() / "run" for _ in range(2))
    config_path = cluster.config_path if has_key else tmp_path / "absent.toml"
    stop_event = threading.Event()

    def rename_file():
        for index in itertools.count():
            if stop_event.is_set():
                return
            (renamed_directory / f"checkpoint-{index}").rename(renamed_directory / f"checkpoint-{index + 1}")

    def run_wait(timeout):
        arguments = ("resync", "wait", waited_directory, "--timeout", timeout)
        return run_ridge(*arguments, config_path=config_path, exit_code=None).returncode

    with ThreadPoolExecutor() as executor:
        renames = executor.submit(rename_file)
        try:
            assert 0 not in [run_wait("0.2s") for _ in range(20)]
        finally:
            stop_event.set()
        renames.result()
    cluster.run("resync", "resume")
    assert run_wait("4m") == 0


@pytest.mark.parametrize("has_key", [True, False])
def test_wait_succeeds_while_entries_are_removed(start_cluster, tmp_path, has_key):
    cluster = start_cluster(storage_count=3)
    cluster.run("mkdir", "ridge:/run")
    cluster.write_file("/run/checkpoint", b"contents")
    waited_directory, changed_directory = (cluster.mount() / "run" for _ in range(2))
    config_path = cluster.config_path if has_key else tmp_path / "absent.toml"
    stop_event = threading.Event()

    def create_and_remove_entries(directory):
        while not stop_event.is_set():
            directory.mkdir()
            (directory / "file").touch()
            (directory / "file").unlink()
            directory.rmdir()

    with ThreadPoolExecutor(8) as executor:
        changes = [executor.submit(create_and_remove_entries, changed_directory / str(index))
                   for index in range(8)]
        try:
            for _ in range(30):
                run_ridge("resync", "wait", waited_directory, config_path=config_path)
        finally:
            stop_event.set()
        for change in changes:
            change.result()


def test_wait_without_a_key_keeps_the_directory_that_its_path_named(start_cluster, tmp_path):
    write_files(tmp_path / "source", 200)
    assert any(check_wait_for_replaced_directory(start_cluster(storage_count=3), tmp_path, timeout)
               for timeout in ("10s", "40s", "160s")), "each wait timed out before the directory was replaced"


def check_wait_for_replaced_directory(cluster, tmp_path, timeout):
    """Returns False if the wait timed out before the directory was replaced."""
    cluster.run("resync", "pause")
    cluster.run("cp", "-r", tmp_path / "source", "ridge:/run")
    directory = cluster.mount() / "run"
    last_name = [path.name for path in directory.iterdir() if path.stat().st_size > 0][-1]
    command = [*WITHOUT_CHANNEL, *make_command("resync", "wait", directory, "--timeout", timeout)]
    with subprocess.Popen(command, env=make_environment(tmp_path / "absent.toml")) as process:
        links = Path(f"/proc/{process.pid}/fd")
        wait_until(lambda: process.poll() is not None or directory in map(Path.resolve, links.iterdir()),
                   "the wait has opened the directory")
        cluster.run("mv", f"ridge:/run/{last_name}", "ridge:/run/unprotected")
        cluster.run("mv", "ridge:/run", "ridge:/previous")
        cluster.run("mkdir", "ridge:/run")
        if process.poll() is not None:
            assert process.returncode == 1
            return False
        cluster.run("mirror", "resync", *directory.with_name("previous").glob("file-*"))
    assert process.returncode == 1
    return True
