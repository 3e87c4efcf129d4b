"""Several mounts claim files by renaming them."""

import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

JOB_COUNT = 100


@pytest.mark.parametrize("options", ["defaults", "noallow_other"])
@pytest.mark.parametrize(("create_job", "new_name"),
                         [(Path.touch, "running/{}"), (Path.mkdir, "queue/{}.running")],
                         ids=["file", "directory"])
def test_one_of_several_equal_renames_succeeds(shared_cluster, store_directory, options, create_job,
                                               new_name):
    directories = [shared_cluster.mount("-o", options) / store_directory[1:] for _ in range(3)]
    for name in ("queue", "running"):
        (directories[0] / name).mkdir()
    for job in range(JOB_COUNT):
        create_job(directories[0] / f"queue/{job}")
    barrier = threading.Barrier(len(directories), timeout=120)

    def claim_jobs(directory):
        claimed_jobs = []
        for job in range(JOB_COUNT):
            barrier.wait()
            time.sleep(random.random() * 0.003)
            try:
                os.rename(directory / f"queue/{job}", directory / new_name.format(job))
            except FileNotFoundError:
                continue
            claimed_jobs.append(job)
        return claimed_jobs

    with ThreadPoolExecutor(len(directories)) as pool:
        assert sorted(sum(pool.map(claim_jobs, directories), [])) == list(range(JOB_COUNT))


@pytest.mark.parametrize("options", ["defaults", "noallow_other"])
def test_consecutive_lookups_of_one_file_succeed(shared_cluster, directories, monkeypatch, options):
    monkeypatch.chdir(shared_cluster.mount("-o", options) / directories[0].name)
    Path("first").touch()
    inode_number = os.stat("first").st_ino
    for use_name in (os.stat, lambda name: os.rename(name, name)):
        os.close(os.open("first", os.O_PATH))
        (directories[0] / "first").rename(directories[0] / "second")
        use_name("second")
        os.rename("second", "first")
    os.link("first", "second")
    os.rename("first", "second")
    assert os.stat("first").st_ino == os.stat("second").st_ino == inode_number
