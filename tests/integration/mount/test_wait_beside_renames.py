"""`resync wait DIRECTORY` while entries of that directory are renamed."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import run_ridge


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
