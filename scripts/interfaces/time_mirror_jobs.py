#!/usr/bin/python3
"""Measures a bulk split's effect on writers, and the resync after a small change of a huge file."""

import argparse
import collections
import json
import multiprocessing
import os
import random
import subprocess
import time
from pathlib import Path
from typing import Any

from cluster import BUILD_DIRECTORY, run_ridge, start_cluster
from python_interface import connect_file_system

FILE_SIZE = 32 << 10
WRITER_COUNT = 16
WRITE_BATCH_SIZE = 8
BASELINE_TIME_S = 3
CHUNK_SIZE = 8 << 20
CHANGE_SIZE = 4096

should_stop = multiprocessing.Event()


def rewrite_files(paths: list[str]) -> list[float]:
    """Returns the completion time of each batch, after checking the files' final contents."""
    file_system = connect_file_system()
    completion_times = []
    files: dict[str, bytes] = {}
    while not should_stop.is_set():
        batch = dict.fromkeys(random.sample(paths, WRITE_BATCH_SIZE), os.urandom(FILE_SIZE))
        file_system.pipe(batch)
        completion_times.append(time.monotonic())
        files.update(batch)
    if file_system.cat(list(files)) != files:
        raise ValueError(f"a file beside {paths[0]} does not have its last contents")
    return completion_times


def measure_split(file_count: int) -> dict[str, Any]:
    path_lists = [[f"/split/{writer_index}/{index}" for index in range(file_count // WRITER_COUNT)]
                  for writer_index in range(WRITER_COUNT)]
    for paths in path_lists:
        connect_file_system().pipe(dict.fromkeys(paths, os.urandom(FILE_SIZE)))
    run_ridge("resync", "wait")
    with multiprocessing.get_context("fork").Pool(WRITER_COUNT) as pool:
        rewrites = pool.map_async(rewrite_files, path_lists, 1)
        time.sleep(1 + BASELINE_TIME_S)
        start_time = time.monotonic()
        split = subprocess.run([BUILD_DIRECTORY / "ridge", "mirror", "split", "--json", "-r",
                                "--mirror-id", "2", "ridge:/split"], stdout=subprocess.PIPE)
        end_time = time.monotonic()
        should_stop.set()
        completion_times = [value for values in rewrites.get() for value in values]

    def get_write_rate(begin: float, end: float) -> int:
        batch_count = sum(begin <= value < end for value in completion_times)
        return round(WRITE_BATCH_SIZE * batch_count / (end - begin))

    return {"split_time_s": round(end_time - start_time, 2),
            "results": collections.Counter(json.loads(line)["result"] for line in split.stdout.splitlines()),
            "writes_per_s_before": get_write_rate(start_time - BASELINE_TIME_S, start_time),
            "writes_per_s_during": get_write_rate(start_time, end_time)}


def count_disk_bytes(mount_point: Path) -> collections.Counter[str]:
    """Returns the sums of the storage servers' /proc/PID/io."""
    counts: collections.Counter[str] = collections.Counter()
    lines = run_ridge("local", "list", "--json", mount_point.parent / "cluster").splitlines()
    for node in map(json.loads, lines):
        if node["role"] == "storage":
            fields = (line.split(": ") for line in Path(f"/proc/{node['pid']}/io").read_text().splitlines())
            counts.update({name: int(value) for name, value in fields})
    return counts


def measure_small_change(mount_point: Path, size: int) -> dict[str, Any]:
    block = os.urandom(CHUNK_SIZE)
    with (mount_point / "huge").open("w+b", buffering=0) as file:
        for offset in range(0, size, CHUNK_SIZE):
            file.write(block[:size - offset])
        os.fsync(file)
        run_ridge("resync", "wait")
        initial_counts = count_disk_bytes(mount_point)
        offset, change = random.randrange(size // CHANGE_SIZE) * CHANGE_SIZE, os.urandom(CHANGE_SIZE)
        start_time = time.monotonic()
        os.pwrite(file.fileno(), change, offset)
        os.fsync(file)
        run_ridge("resync", "wait")
        elapsed_s = time.monotonic() - start_time
        counts = count_disk_bytes(mount_point) - initial_counts
        if os.pread(file.fileno(), CHANGE_SIZE, offset) != change:
            raise ValueError(f"the change at offset {offset} was not read back")
    run_ridge("mirror", "verify", "ridge:/huge")
    return {"time_to_protected_s": round(elapsed_s, 3), "disk_read_bytes": counts["read_bytes"],
            "disk_write_bytes": counts["write_bytes"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the cluster")
    parser.add_argument("job", choices=["split", "small-change"])
    parser.add_argument("--policy", default="-N 2", help="the options of `ridge policy set`")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the 40,000 files or the 10 GB")
    arguments = parser.parse_args()
    with start_cluster(arguments.directory, storage_count=24) as mount_point:
        run_ridge("policy", "set", "ridge:/", *arguments.policy.split())
        print(json.dumps(measure_split(round(40_000 * arguments.scale)) if arguments.job == "split"
                         else measure_small_change(mount_point, round(10e9 * arguments.scale))))


if __name__ == "__main__":
    main()
