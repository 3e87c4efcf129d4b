"""Calls of the library on a directory that another client keeps removing and creating."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from api_environment import connect_file_system, ridgefs

USER_ID = 54321
CALLS = {
    "makedirs": lambda file_system, path: file_system.makedirs(path, exist_ok=True),
    "info of dot": lambda file_system, path: file_system.info(f"{path}/."),
    "info of child": lambda file_system, path: file_system.info(f"{path}/child"),
    "ls": lambda file_system, path: file_system.ls(path),
    "rmdir of child": lambda file_system, path: file_system.rmdir(f"{path}/child"),
}


@pytest.mark.parametrize("name", CALLS)
def test_call_beside_a_removal_succeeds_or_finds_no_name(shared_cluster, shared_mounts, store_directory,
                                                         tmp_path, name):
    key_path = tmp_path / "user.toml"
    shared_cluster.run("key", "create", "--config", shared_cluster.directory / "node.toml", "--role", "user",
                       "--uid", USER_ID, "--gid", USER_ID, key_path)
    (shared_mounts[0] / store_directory[1:]).chmod(0o777)
    file_system = ridgefs.RidgeFileSystem(config=str(key_path))
    other_file_system = connect_file_system(shared_cluster)
    path = f"{store_directory}/lock"
    should_stop = threading.Event()

    def replace_directory():
        while not should_stop.is_set():
            other_file_system.makedirs(path, exist_ok=True)
            other_file_system.rmdir(path)

    with ThreadPoolExecutor(1) as pool:
        replacer = pool.submit(replace_directory)
        try:
            for _ in range(500):
                with contextlib.suppress(FileNotFoundError):
                    CALLS[name](file_system, path)
        finally:
            should_stop.set()
        replacer.result()
