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
from known_issues import check_outcome, mark_known_issue
from mount_support import mount_in_pid_namespace, open_descriptor, requires_root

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


@requires_root
@pytest.mark.parametrize("create_job", [Path.touch, Path.mkdir])
def test_one_rename_succeeds_outside_the_pid_namespace(shared_cluster, directories, tmp_path, create_job):
    job_count = 200
    for job in range(job_count):
        create_job(directories[0] / f"{job}.queued")
    barrier = threading.Barrier(2, timeout=120)
    is_finished = threading.Event()

    def claim_jobs(directory):
        claim_count = 0
        for job in range(job_count):
            barrier.wait()
            time.sleep(random.random() * 0.003)
            with contextlib.suppress(FileNotFoundError):
                os.rename(directory / f"{job}.queued", directory / f"{job}.running")
                claim_count += 1
        return claim_count

    def look_up_repeatedly(path):
        while not is_finished.wait(0.0002):
            path.exists()

    other_directory = tmp_path / "mount" / directories[0].name
    with mount_in_pid_namespace(shared_cluster, tmp_path / "mount"), ThreadPoolExecutor(3) as pool:
        lookups = pool.submit(look_up_repeatedly, other_directory)
        try:
            claim_count = sum(pool.map(claim_jobs, [directories[0], other_directory]))
        finally:
            is_finished.set()
        lookups.result()
    assert claim_count == job_count


@requires_root
@pytest.mark.parametrize("options", ["defaults", "noallow_other"])
def test_renamed_file_is_usable_outside_the_pid_namespace(shared_cluster, directories, tmp_path, options):
    directory = tmp_path / "mount" / directories[0].name
    (directories[0] / "first").write_bytes(b"contents")
    with (mount_in_pid_namespace(shared_cluster, tmp_path / "mount", "-o", options),
          open_descriptor(directory / "first", os.O_RDONLY) as reader):
        (directories[0] / "first").rename(directories[0] / "second")
        assert (directory / "second").stat().st_ino == os.fstat(reader).st_ino
        assert (directory / "second").read_bytes() == b"contents"
        (directories[0] / "second").rename(directories[0] / "third")
        os.truncate(directory / "third", 3)
        assert os.pread(reader, 10, 0) == b"con"


@pytest.mark.parametrize("create_job", [Path.touch, os.mkfifo])
def test_one_rename_onto_a_cached_name_succeeds(shared_cluster, store_directory, create_job):
    check_renames_onto_a_cached_name(
        [shared_cluster.mount("-o", "noallow_other") / store_directory[1:] for _ in range(3)], create_job)


@requires_root
@pytest.mark.parametrize("options", [
    "defaults",
    pytest.param("noallow_other", marks=mark_known_issue("a FIFO that may be opened cannot have an alias",
                                                         is_deterministic=False)),
])
def test_one_rename_of_a_fifo_succeeds_outside_the_pid_namespace(shared_cluster, directories, tmp_path,
                                                                 options):
    with mount_in_pid_namespace(shared_cluster, tmp_path / "mount", "-o", options):
        check_renames_onto_a_cached_name([*directories, tmp_path / "mount" / directories[0].name], os.mkfifo)


@requires_root
@pytest.mark.parametrize("options", ["defaults", "noallow_other"])
def test_renamed_fifo_stays_connected_outside_the_pid_namespace(shared_cluster, directories, tmp_path,
                                                                options):
    with (mount_in_pid_namespace(shared_cluster, tmp_path / "mount", "-o", options),
          contextlib.chdir(tmp_path / "mount" / directories[0].name)):
        for _ in range(2):  # The second time, the kernel has cached the new name.
            os.mkfifo("old")
            with open_descriptor(Path("old"), os.O_RDONLY | os.O_NONBLOCK) as reader:
                (directories[0] / "old").rename(directories[0] / "new")
                with open_descriptor(Path("new"), os.O_WRONLY | os.O_NONBLOCK) as writer:
                    os.write(writer, b"x")
                assert os.read(reader, 1) == b"x"


@requires_root
@mark_known_issue("the lookup of a mknod looks like that of a rename", is_deterministic=False)
def test_mkfifo_on_a_renamed_fifo_gives_eexist(shared_cluster, directories, tmp_path):
    with mount_in_pid_namespace(shared_cluster, tmp_path / "mount"):
        directory = tmp_path / "mount" / directories[0].name
        for name in ("new", "old"):
            os.mkfifo(directory / name)
            (directory / name).stat()
        (directories[0] / "old").rename(directories[0] / "new")
        with pytest.raises(OSError) as failure:
            os.mkfifo(directory / "new")
    check_outcome(failure.value.errno, errno.EEXIST)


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
            check_outcome(sum(pool.map(claim_job, directories)), 1)


@requires_root
def test_file_replaced_twice_opens_outside_the_pid_namespace(shared_cluster, directories, tmp_path):
    directory = tmp_path / "mount" / directories[0].name

    def replace_file(contents):
        (directories[0] / "state.tmp").write_bytes(contents)
        (directory / "state.tmp").stat()
        (directories[0] / "state.tmp").rename(directories[0] / "state")

    with mount_in_pid_namespace(shared_cluster, tmp_path / "mount"), ThreadPoolExecutor(1) as pool:
        replace_file(b"first")
        read = pool.submit((directory / "state").read_bytes)
        time.sleep(1)  # The open waits for 2 s.
        replace_file(b"second")
        assert read.result() in (b"first", b"second")
