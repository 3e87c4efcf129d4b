"""A power cut after which one of five metadata nodes stays dead."""

import concurrent.futures
import itertools
import os
import re
import shutil
import subprocess
import threading

import pytest
from harness import BUILD_DIRECTORY, COMMAND_TIMEOUT_S, SOURCE_DIRECTORY, wait_until

pytestmark = pytest.mark.slow


def follow_runbook(cluster, heading, block_index, server_names=("storage-3",)):
    section = (SOURCE_DIRECTORY / "docs/runbook.md").read_text().split(f"## {heading}\n")[1].split("\n## ")[0]
    block = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)[block_index]
    block = block.replace("storage-3", " ".join(server_names))
    subprocess.run(["bash", "-euxo", "pipefail", "-c", block], check=True, timeout=COMMAND_TIMEOUT_S,
                   env={**cluster.environment, "PATH": f"{BUILD_DIRECTORY}:{os.environ['PATH']}"})


def write_files(directory, saved_files, stop_event):
    """Fails if any call fails."""
    directory.mkdir()
    for index in itertools.takewhile(lambda _: not stop_event.wait(0.02), itertools.count()):
        contents = os.urandom(20_000)
        (directory / f"file-{index}").write_bytes(contents)
        saved_files[directory / f"file-{index}"] = contents


def read_log(cluster, name):
    return (cluster.directory / f"logs/{name}.log").read_text()


def test_jobs_continue_without_one_metadata_node_and_two_storage_servers(start_cluster):
    cluster = start_cluster(storage_count=14, meta_count=5)
    cluster.run("mkdir", "ridge:/run")
    cluster.run("policy", "set", "ridge:/run", "--ec", "8+2", "--sync", "immediate")
    mount_point = cluster.mount()
    node_names = list(cluster.list_nodes())
    dead_names = ["meta-0", "storage-3", "storage-7"]
    saved_files = {}
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        jobs = [executor.submit(write_files, mount_point / f"run/job-{index}", saved_files, stop_event)
                for index in range(4)]

        def wait_for_saves():
            count = len(saved_files) + 100
            wait_until(lambda: len(saved_files) >= count or any(job.done() for job in jobs), "files exist")

        try:
            wait_for_saves()
            cluster.run_local("kill", *node_names)
            cluster.run_local("wipe", *dead_names)
            cluster.run_local("start", *(name for name in node_names if name not in dead_names))
            wait_for_saves()
        finally:
            stop_event.set()
        for job in jobs:
            job.result()

    other_mount_point = cluster.mount()
    for path, contents in saved_files.items():
        assert (other_mount_point / path.relative_to(mount_point)).read_bytes() == contents
    follow_runbook(cluster, "The power has failed", 0)
    cluster.run_local("start", *dead_names)
    follow_runbook(cluster, "The power has failed", 1)
    assert cluster.run_json("lost", "list") == []


def test_two_old_disks_wait_for_the_node_that_has_the_change(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=3, meta_count=5)
    cluster.write_file("/file", b"old contents")
    old_names = ["meta-1", "meta-2"]
    cluster.run_local("kill", *old_names)
    for name in old_names:
        shutil.copytree(cluster.directory / name, tmp_path / name)
    cluster.run_local("start", *old_names)
    cluster.run("metadata", "wait")
    cluster.run_local("kill", "meta-3", "meta-4")
    cluster.write_file("/file", b"new contents")
    for _ in range(3):
        witness_paths = list(cluster.directory.glob("storage-*/**/witness"))
        old_contents = [path.read_bytes() for path in witness_paths]
        assert len(witness_paths) == 3
        wait_until(lambda: all(path.read_bytes() != old for path, old in zip(witness_paths, old_contents)),
                   "the witnesses store later sequences")

    node_names = list(cluster.list_nodes())
    cluster.run_local("kill", *(name for name in node_names if name not in ("meta-3", "meta-4")))
    for name in old_names:
        shutil.rmtree(cluster.directory / name)
        shutil.move(tmp_path / name, cluster.directory / name)
    cluster.run_local("start", *(name for name in node_names if name != "meta-0"))
    wait_until(lambda: all("its disk is old" in read_log(cluster, name) for name in old_names),
               "both old disks are reported")
    result = cluster.run("cat", "ridge:/file", exit_code=None)
    assert (result.returncode != 0, result.stdout) == (True, b"")
    cluster.run_local("start", "meta-0")
    cluster.run("metadata", "wait")
    assert cluster.read_file("/file") == b"new contents"
