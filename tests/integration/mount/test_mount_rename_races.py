"""Several mounts claim files by renaming them."""

import contextlib
import errno
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from mount_support import expect_error, mount_without_caller_access, open_descriptor, requires_root

JOB_COUNT = 100
parametrize_job_type = pytest.mark.parametrize(
    ("create_job", "new_name"), [(Path.touch, "running/{}"), (Path.mkdir, "queue/{}.running")],
    ids=["file", "directory"])


@pytest.fixture
def uninspectable_directories(shared_cluster, store_directory, tmp_path):
    """`store_directory` on three mounts that have no access to this process."""
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(mount_without_caller_access(shared_cluster, tmp_path / name))
               / store_directory[1:] for name in "abc"]


@pytest.mark.parametrize("options", ["defaults", "noallow_other"])
@parametrize_job_type
def test_one_of_several_equal_renames_succeeds(shared_cluster, store_directory, options, create_job,
                                               new_name):
    directories = [shared_cluster.mount("-o", options) / store_directory[1:] for _ in range(3)]
    check_equal_renames(directories, create_job, new_name)


@requires_root
@parametrize_job_type
def test_one_of_several_equal_uninspectable_renames_succeeds(uninspectable_directories, create_job, new_name):
    check_equal_renames(uninspectable_directories, create_job, new_name)


def check_equal_renames(directories, create_job, new_name):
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


@pytest.mark.parametrize("create_job", [Path.touch, os.mkfifo])
def test_one_rename_onto_a_cached_name_succeeds(shared_cluster, store_directory, create_job):
    check_renames_onto_a_cached_name(
        [shared_cluster.mount("-o", "noallow_other") / store_directory[1:] for _ in range(3)], create_job)


def test_renamed_fifo_stays_connected(directories):
    with contextlib.chdir(directories[1]):
        for _ in range(2):  # The second time, the kernel has cached the new name.
            os.mkfifo("old")
            with open_descriptor(Path("old"), os.O_RDONLY | os.O_NONBLOCK) as reader:
                (directories[0] / "old").rename(directories[0] / "new")
                with open_descriptor(Path("new"), os.O_WRONLY | os.O_NONBLOCK) as writer:
                    os.write(writer, b"x")
                assert os.read(reader, 1) == b"x"


def test_mkfifo_on_a_renamed_fifo_gives_eexist(directories):
    for name in ("new", "old"):
        os.mkfifo(directories[1] / name)
        (directories[1] / name).stat()
    (directories[0] / "old").rename(directories[0] / "new")
    with expect_error(errno.EEXIST):
        os.mkfifo(directories[1] / "new")


@requires_root
@pytest.mark.parametrize("create_job", [Path.touch, os.mkfifo])
def test_one_uninspectable_rename_succeeds(uninspectable_directories, create_job):
    check_renames_onto_a_cached_name(uninspectable_directories, create_job)


def check_renames_onto_a_cached_name(parents, create_job):
    """The new name is also that of a directory in its path, so the call's paths decide nothing."""
    directories = [parent / "job" for parent in parents]
    directories[0].mkdir()
    (directories[0] / "job").touch()

    def claim_job(directory):
        time.sleep(random.random() * 0.003)
        try:
            os.rename(directory / "queued", directory / "job")
        except OSError as error:
            assert error.errno == errno.ENOENT
            return 0
        return 1

    with ThreadPoolExecutor(len(directories)) as pool:
        for _ in range(JOB_COUNT):
            create_job(directories[0] / "queued")
            assert all((directory / "job").exists() for directory in directories)
            assert sum(pool.map(claim_job, directories)) == 1
