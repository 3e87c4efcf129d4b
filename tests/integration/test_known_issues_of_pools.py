"""Known issues of a cluster with several pools."""

import contextlib
import os
import random
import signal
import subprocess
import time

import pytest
from file_trees import MIB
from harness import manage_cluster, repeat_in_background
from known_issues import check_outcome, mark_known_issue

RETRY_PERIOD_S = 60


@pytest.mark.slow
@mark_known_issue("a write to a full pool waits for the rebalancing of another pool", is_deterministic=False)
def test_full_pool_refuses_a_write_while_another_pool_rebalances(tmp_path) -> None:
    source_path = tmp_path / "source"
    source_path.write_bytes(os.urandom(64 * MIB))
    with manage_cluster(tmp_path / "cluster") as cluster:
        cluster.run_local("up", "--pool", "full:6", "--pool", "growing:2", "--meta", 1, "--meta-threads", 1,
                          "--shards", 2, "--capacity", "64M")
        for pool_name in ("full", "growing"):
            cluster.run("mkdir", f"ridge:/{pool_name}")
            cluster.run("policy", "set", f"ridge:/{pool_name}", "-N", 1, "--pool", pool_name)
        root = cluster.mount()
        for index in range(8000):
            (root / f"growing/{index}").write_bytes(os.urandom(8000))
        for index in range(200):
            result = cluster.run("cp", "-", f"ridge:/full/{index}", stdin=os.urandom(4 * MIB), exit_code=None)
            if result.returncode != 0:
                break
        assert b"space" in result.stderr
        cluster.run_local("up", "--pool", "full:6", "--pool", "growing:3")
        new_server_pid = cluster.list_nodes()["storage-8"]["pid"]

        def pause_new_server() -> None:
            os.kill(new_server_pid, signal.SIGSTOP)
            time.sleep(1)
            os.kill(new_server_pid, signal.SIGCONT)

        def overwrite_small_file() -> None:
            # The pool may have no space for it.
            with contextlib.suppress(OSError), open(root / f"full/small-{random.randrange(6)}", "wb") as file:
                file.write(os.urandom(random.randrange(1, 900_000)))
                file.flush()
                os.fsync(file.fileno())

        with repeat_in_background(pause_new_server, 0.001), repeat_in_background(overwrite_small_file, 0.1):
            cluster.spawn("rebalance", stdout=subprocess.DEVNULL)
            time.sleep(2)
            copy = cluster.spawn("cp", source_path, "ridge:/full/large", stderr=subprocess.PIPE)
            with contextlib.suppress(subprocess.TimeoutExpired):
                assert b"space" in copy.communicate(timeout=2.5 * RETRY_PERIOD_S)[1]
            exit_code = copy.poll()
            copy.kill()
        check_outcome(exit_code, 3)
