"""A rename whose source the kernel has cached, and whose target's lookup arrives during a metadata outage."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

QUEUE_COUNT = 12
PAUSE_TIME_S = 2


def try_rename(directory_descriptor):
    try:
        os.rename("new", "claimed", src_dir_fd=directory_descriptor, dst_dir_fd=directory_descriptor)
        return 1
    except FileNotFoundError:
        return 0


def race_renames(first_mount, second_mount, name, meta_pid):
    """Returns the number of successful renames of each of QUEUE_COUNT files, which both mounts rename."""
    queues = [f"{name}/1/2/3/4/5/6/7/8/{index}" for index in range(QUEUE_COUNT)]
    for queue in queues:
        (second_mount / queue).mkdir(parents=True)
        # A mount assumes that a target is absent unless it has used the name.
        (first_mount / queue / "claimed").touch()
        (first_mount / queue / "claimed").unlink()
        (second_mount / queue / "new").touch()
    first_descriptors, second_descriptors = ([os.open(mount / queue, os.O_PATH) for queue in queues]
                                             for mount in (first_mount, second_mount))
    time.sleep(2.5)  # A changed directory gets no leased names for 2 s.
    is_stopping = Event()

    def poll_source(queue):
        while not is_stopping.wait(0.005):
            os.access(first_mount / queue / "new", os.F_OK)

    with ThreadPoolExecutor(3 * QUEUE_COUNT) as executor:
        for queue in queues:
            executor.submit(poll_source, queue)
        time.sleep(1.5)
        first_renames = []
        try:
            os.kill(meta_pid, signal.SIGSTOP)
            # The mount's leases end 250 to 400 ms later, and the kernel uses a name for up to 100 ms longer.
            time.sleep(0.22)
            for descriptor in first_descriptors:
                first_renames.append(executor.submit(try_rename, descriptor))
                time.sleep(0.02)
            is_stopping.set()
            second_renames = [executor.submit(try_rename, descriptor) for descriptor in second_descriptors]
            time.sleep(PAUSE_TIME_S)
        finally:
            is_stopping.set()
            os.kill(meta_pid, signal.SIGCONT)
        success_counts = [first.result() + second.result()
                          for first, second in zip(first_renames, second_renames)]
    for descriptor in first_descriptors + second_descriptors:
        os.close(descriptor)
    return success_counts


@pytest.mark.slow
@pytest.mark.parametrize("option", ["leases", "noleases"])
def test_rename_during_an_outage_succeeds_once(start_cluster, option):
    cluster = start_cluster(storage_count=3)
    first_mount, second_mount = cluster.mount("-o", option), cluster.mount("-o", "noleases")
    meta_pid = cluster.list_nodes()["meta-0"]["pid"]
    success_counts = [count for index in range(16)
                      for count in race_renames(first_mount, second_mount, f"round-{index}", meta_pid)]
    assert set(success_counts) == {1}
