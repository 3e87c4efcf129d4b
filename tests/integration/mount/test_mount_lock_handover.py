"""A lock is free on other mounts once the close of its last descriptor has returned."""

import fcntl
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import repeat_in_background
from known_issues import check_outcome, mark_known_issue

THREAD_COUNT = 12
PAUSE_COUNT = 2


def count_refusals(holder_path: Path, successor_path: Path, stop: threading.Event) -> int:
    refusal_count = 0
    with open(successor_path, "wb") as successor:
        while not stop.is_set():
            with open(holder_path, "rb") as holder:
                fcntl.flock(holder, fcntl.LOCK_EX)
            try:
                fcntl.flock(successor, fcntl.LOCK_SH | fcntl.LOCK_NB)
                fcntl.flock(successor, fcntl.LOCK_UN)
            except BlockingIOError:
                refusal_count += 1
    return refusal_count


@mark_known_issue("the release waits for later writes, and outlasts its announcement", is_deterministic=False)
def test_closed_lock_is_free_beside_a_stalled_save(start_cluster) -> None:
    cluster = start_cluster(storage_count=2)
    first, second = cluster.mount(), cluster.mount()
    # A child process would inherit the locks, so the test sends the signals itself.
    pids = [node["pid"] for name, node in cluster.list_nodes().items() if name.startswith("storage")]
    stop = threading.Event()
    with (open(first / "log", "wb", buffering=0) as log,
          repeat_in_background(lambda: log.write(b"x"), interval_s=0.001),
          ThreadPoolExecutor(THREAD_COUNT) as pool):
        counts = [pool.submit(count_refusals, first / str(index), second / str(index), stop)
                  for index in range(THREAD_COUNT)]
        # Each pause is longer than AnnounceCloseRequest::kMaxDuration.
        for delay_s, number in [(1, signal.SIGSTOP), (3, signal.SIGCONT)] * PAUSE_COUNT:
            time.sleep(delay_s)
            for pid in pids:
                os.kill(pid, number)
        stop.set()
    check_outcome(sum(count.result() for count in counts), 0)
