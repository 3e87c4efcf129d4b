#!/usr/bin/python3
"""Times each job through the mount, the command line, C and Python, and checks every result.

It starts a local cluster, and prints a row of rates for each job and size.
"""

import argparse
import math
import os
import random
from collections.abc import Callable, Iterator
from pathlib import Path

from c_interface import CInterface
from cluster import run_ridge, start_cluster
from command_interface import CommandInterface
from interface import RECORD_SIZE, STREAM_BLOCK_SIZE, Files, Interface
from mount_interface import MountInterface
from python_interface import PythonInterface, connect_file_system

BURST_DIRECTORY_COUNT = 64
TREE_DIRECTORY_SIZE = 100
LARGE_FILE_SIZE = 3_750_000
RANDOM_READ_COUNT = 1000
STAT_COUNT = 50
RANDOM_POOL = os.urandom(64 << 20)

# A job takes an interface, an empty directory and a size. After each timed call it yields the call's
# description and its amount of work.
Steps = Iterator[tuple[str, float]]
Job = Callable[[Interface, str, int], Steps]


def make_contents(size: int) -> bytes:
    offset = random.randrange(len(RANDOM_POOL) - size)
    return RANDOM_POOL[offset:offset + size]


def check_result(actual: object, expected: object = True) -> None:
    if actual != expected:
        raise ValueError(f"the result is {str(actual)[:100]}, expected {str(expected)[:100]}")


def prepare_burst(directory: str, policy: str, sizes: list[int]) -> Files:
    run_ridge("policy", "set", f"ridge:{directory}", *policy.split())
    run_ridge("mkdir", *(f"ridge:{directory}/{index}" for index in range(BURST_DIRECTORY_COUNT)))
    return {f"{directory}/{index % BURST_DIRECTORY_COUNT}/{index}": make_contents(size)
            for index, size in enumerate(sizes)}


def run_burst(interface: Interface, directory: str, files: Files, unit: str, amount: float) -> Steps:
    interface.write_files(directory, files)
    yield f"write {unit}/s", amount
    run_ridge("resync", "wait")
    check_result(interface.verify_files(directory, files))
    yield f"read {unit}/s", amount


def run_small_files(interface: Interface, directory: str, file_count: int) -> Steps:
    sizes = [math.ceil(random.lognormvariate(math.log(32768) - 0.5, 1)) for _ in range(file_count)]
    return run_burst(interface, directory, prepare_burst(directory, "-N 2", sizes), "files", file_count)


def run_large_files(interface: Interface, directory: str, file_count: int) -> Steps:
    files = prepare_burst(directory, "--ec 4+2", [LARGE_FILE_SIZE] * file_count)
    return run_burst(interface, directory, files, "MB", file_count * LARGE_FILE_SIZE / 1e6)


def run_one_file(interface: Interface, directory: str, size_mib: int) -> Steps:
    blocks = [make_contents(STREAM_BLOCK_SIZE) for _ in range(0, size_mib << 20, STREAM_BLOCK_SIZE)]
    path, size = f"{directory}/file", len(blocks) * STREAM_BLOCK_SIZE
    interface.write_stream(path, blocks)
    yield "write MB/s", size / 1e6
    run_ridge("resync", "wait")
    check_result(interface.verify_stream(path, blocks))
    yield "read MB/s", size / 1e6
    offsets = [random.randrange(0, size, RECORD_SIZE) for _ in range(RANDOM_READ_COUNT)]
    positions = [divmod(offset, STREAM_BLOCK_SIZE) for offset in offsets]
    check_result(interface.read_records(path, offsets),
                 [blocks[index][offset:offset + RECORD_SIZE] for index, offset in positions])
    yield "random reads/s", len(offsets)


def run_appends(interface: Interface, directory: str, record_count: int) -> Steps:
    records = [make_contents(RECORD_SIZE) for _ in range(record_count)]
    interface.append_records(f"{directory}/log", records)
    check_result(run_ridge("cat", f"ridge:{directory}/log"), b"".join(records))
    yield "syncs/s", record_count


def run_listing(interface: Interface, directory: str, file_count: int) -> Steps:
    connect_file_system().pipe({f"{directory}/{index}": b"x" for index in range(file_count)})
    run_ridge("resync", "wait")
    check_result(interface.sum_listed_sizes(directory), file_count)
    yield "entries/s", file_count


def run_tree(interface: Interface, directory: str, file_count: int) -> Steps:
    file_system = connect_file_system()
    file_system.pipe({f"{directory}/tree/{index // TREE_DIRECTORY_SIZE}/{index}": b"x"
                      for index in range(file_count)})
    run_ridge("resync", "wait")
    check_result(interface.count_files_recursively(f"{directory}/tree"), file_count)
    yield "find files/s", file_count
    interface.remove_tree(f"{directory}/tree")
    check_result(file_system.ls(directory), [])
    yield "rm files/s", file_count


def run_deep_path(interface: Interface, directory: str, depth: int) -> Steps:
    files = {f"{directory}{'/level' * (depth - 2)}/{size}": bytes(size) for size in range(STAT_COUNT)}
    connect_file_system().pipe(files)
    check_result(interface.read_sizes(list(files)), list(range(STAT_COUNT)))
    yield "stats/s", STAT_COUNT


# Each job has a small and a large size.
JOBS: dict[str, tuple[Job, int, int]] = {
    "listing": (run_listing, 100, 20_000),
    "tree": (run_tree, 100, 5_000),
    "deep-path": (run_deep_path, 3, 64),
    "appends": (run_appends, 20, 1_000),
    "small-files": (run_small_files, 200, 20_000),
    "large-files": (run_large_files, 4, 200),
    "one-file": (run_one_file, 16, 1024),
}


def measure_job(job: Job, size: int, interfaces: dict[str, Interface]) -> dict[str, dict[str, float]]:
    """Returns the rates by step and interface."""
    rates: dict[str, dict[str, float]] = {}
    for name, interface in interfaces.items():
        run_ridge("mkdir", "ridge:/job")
        try:
            for step, amount in job(interface, "/job", size):
                rates.setdefault(step, {})[name] = amount / interface.elapsed_s
        except NotImplementedError:
            pass
        run_ridge("resync", "wait")
        # Reclaiming the space of deleted files would compete with the next measurement.
        run_ridge("mv", "ridge:/job", f"ridge:/finished-{os.urandom(8).hex()}")
    return rates


def main() -> None:
    interface_names = ["mount", "cli", "c", "python"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the cluster: about 18 GB for all jobs")
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS))
    parser.add_argument("--interfaces", nargs="+", choices=interface_names, default=interface_names)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the large size of each job")
    parser.add_argument("--storage", type=int, default=16, help="the number of storage servers")
    arguments = parser.parse_args()
    with start_cluster(arguments.directory, arguments.storage) as mount_point:
        instances = [MountInterface(mount_point), CommandInterface(), CInterface(), PythonInterface()]
        interfaces = {name: instances[interface_names.index(name)] for name in arguments.interfaces}
        print("job", "size", "rate", *interfaces, sep="\t")
        for job_name in arguments.jobs:
            job, small_size, large_size = JOBS[job_name]
            for size in (small_size, max(small_size, round(large_size * arguments.scale))):
                for step, rates in measure_job(job, size, interfaces).items():
                    cells = [f"{rates[name]:.0f}" if name in rates else "-" for name in interfaces]
                    print(job_name, size, step, *cells, sep="\t", flush=True)


if __name__ == "__main__":
    main()
