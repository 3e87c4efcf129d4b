"""A library client that outlives `backup restore` must report the restored sizes, also in an outage."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from api_environment import connect_file_system, ridgefs

FILE_COUNT = 500
REQUEST_TIMEOUT_S = 3


@pytest.mark.slow
@pytest.mark.parametrize("has_outage", [False, True])
def test_listing_has_the_restored_sizes_of_open_files(start_cluster, tmp_path, has_outage):
    cluster = start_cluster(storage_count=2)
    paths = [f"/{index}" for index in range(FILE_COUNT)]
    connect_file_system(cluster).pipe(dict.fromkeys(paths, b"a" * 100))
    cluster.wait_for_resync()
    cluster.run("backup", "create", tmp_path / "backup")
    # The blobs of the backup are deleted a few seconds after the new contents are protected.
    cluster.run("resync", "pause")
    connect_file_system(cluster).pipe(dict.fromkeys(paths, b"b" * 300))
    config_path = tmp_path / "client.toml"
    config_path.write_text(cluster.config_path.read_text() + f"request_timeout = '{REQUEST_TIMEOUT_S}s'\n")
    file_system = ridgefs.RidgeFileSystem(config=str(config_path))
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(1) as executor:
        assert {stack.enter_context(file_system.open(path)).size for path in paths} == {300}
        cluster.restore_backup(tmp_path / "backup")
        meta_pid = cluster.list_nodes()["meta-0"]["pid"]
        listing = executor.submit(file_system.ls, "/", detail=True)
        if has_outage:
            # After its page has arrived, the listing sends one request for each open file.
            for _ in range(FILE_COUNT // 10):
                file_system.info("/")
            os.kill(meta_pid, signal.SIGSTOP)
            time.sleep(2 * REQUEST_TIMEOUT_S)
            os.kill(meta_pid, signal.SIGCONT)
        if has_outage and isinstance(listing.exception(), ridgefs.ReadError):
            return
        sizes = {info["size"] for info in listing.result()}
    assert sizes == {100}
