"""A day of hourly checkpoints under one lifecycle rule. scripts/compressed-day runs all 24 cycles."""

import os
import shutil
import time

from file_trees import write_files
from harness import manage_cluster, repeat_in_background, wait_until

CYCLE_COUNT = int(os.environ.get("RIDGE_DAY_CYCLE_COUNT", 4))
FILE_COUNT = int(os.environ.get("RIDGE_DAY_FILE_COUNT", 60))
MAX_FILE_SIZE = int(os.environ.get("RIDGE_DAY_MAX_FILE_SIZE", 100_000))
EXPIRY_DELAY_S = int(os.environ.get("RIDGE_DAY_EXPIRY_S", 10))
ANALYZED_FILE_COUNT = 20


def measure_seconds(action):
    start_time = time.monotonic()
    action()
    return time.monotonic() - start_time


def check_contents(cluster, directory, contents):
    paths = "".join(f"ridge:{directory}/{name}\n" for name in contents).encode()
    is_equal = cluster.run("cat", "--files-from", "-", stdin=paths).stdout == b"".join(contents.values())
    assert is_equal, f"{directory} has wrong bytes"


def get_rule(cluster):
    return cluster.run_json("lifecycle", "get", "ridge:/runs")[0]


def wait_for_migration(cluster, run):
    """Files that expire first, as they may on a slow machine, need no conversion."""
    def is_migrated():
        rows = cluster.run_json("layout", "-r", f"ridge:{run}", exit_code=None)
        return all(mirror["pool"] == "disk" for row in rows for mirror in row.get("mirrors", []))

    wait_until(is_migrated, "the run is on disks", timeout_s=600, interval_s=0.3)


def inject_event(cluster, hour, run, contents):
    """Returns its description. The run's migration is about to start."""
    if hour == CYCLE_COUNT // 4:
        cluster.run_local("wipe", "storage-6")
        cluster.run_local("start", "storage-6")
        return "(lost disk)"
    if hour == CYCLE_COUNT // 2:
        cluster.run_local("kill", "meta-0")
        cluster.run("stat", f"ridge:{run}")
        cluster.run_local("start", "meta-0")
        return "(metadata failover)"
    if hour == 3 * CYCLE_COUNT // 4:
        cluster.run("rm", "-r", f"ridge:{run}")
        cluster.run("trash", "restore", f"ridge:{run}")
        check_contents(cluster, run, contents)
        return "(undelete)"
    return ""


def test_compressed_day(tmp_path):
    with manage_cluster(tmp_path / "cluster") as cluster:
        cluster.run_local("up", "--pool", "flash:4", "--pool", "disk:7", "--meta", 3, "--meta-threads", 2,
                          "--shards", 8, "--capacity", "2G")
        cluster.run("policy", "set", "ridge:/", "-N", 2, "--pool", "flash")
        cluster.run("mkdir", "ridge:/runs")
        cluster.run("lifecycle", "set", "ridge:/runs", "--convert-after", "2s", "--ec", "4+2",
                    "--pool", "disk", "--expire-after", f"{EXPIRY_DELAY_S}s")
        analyzed = write_files(tmp_path / "analyzed", ANALYZED_FILE_COUNT, MAX_FILE_SIZE, seed=-1)
        cluster.run("cp", "-r", tmp_path / "analyzed", "ridge:/runs/analyzed")
        burst_times_s = []
        with repeat_in_background(lambda: check_contents(cluster, "/runs/analyzed", analyzed), 0.5):
            for hour in range(CYCLE_COUNT):
                run = f"/runs/hour-{hour}"
                contents = write_files(tmp_path / "source", FILE_COUNT, MAX_FILE_SIZE, seed=hour)
                burst_times_s.append(
                    measure_seconds(lambda: cluster.run("cp", "-r", tmp_path / "source", f"ridge:{run}")))
                restart_time_s = measure_seconds(lambda: check_contents(cluster, run, contents))
                event = inject_event(cluster, hour, run, contents)
                migration_time_s = measure_seconds(lambda: wait_for_migration(cluster, run))
                rule = get_rule(cluster)
                print(f"hour {hour:2}: burst {burst_times_s[-1]:.2f} s, restart read {restart_time_s:.2f} s,"
                      f" migration {migration_time_s:.1f} s; {rule['converted_file_count']} converted, "
                      f"{rule['expired_file_count']} expired {event}", flush=True)
            wait_until(lambda: get_rule(cluster)["expired_file_count"] == CYCLE_COUNT * FILE_COUNT,
                       "each file but the analyzed ones has expired", 120 + 3 * EXPIRY_DELAY_S, 0.5)
        assert cluster.run_json("du", "ridge:/runs")[0]["file_count"] == ANALYZED_FILE_COUNT
        cluster.run("lifecycle", "remove", "ridge:/runs")
        cluster.run("trash", "restore", f"ridge:{run}")
        check_contents(cluster, run, contents)
        cluster.run("repair", "wait", "--timeout", "4m")
        cluster.run("fsck")
        shutil.rmtree(tmp_path / "source")
        print(f"last burst / first burst: {burst_times_s[-1] / burst_times_s[0]:.2f}")
