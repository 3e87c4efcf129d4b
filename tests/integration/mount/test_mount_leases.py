"""Mounts and the library hold leases on values that another mount changes during a fault."""

import contextlib
import functools
import multiprocessing
import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from harness import RIDGE, Cluster
from lease_registers import REGISTERS, MountReader, connect_library, read_register, read_register_with_library
from mount_support import mount_in_foreground, open_descriptor, pause_processes

# A recalled lease is not granted again for 2 s.
LEASE_ACQUISITION_S = 2.5


class RegisterWorkload:
    """A read must return a version between the last that was saved or read, and the last that was sent."""

    def __init__(self, writer_root: Path, read_functions: dict[str, Callable[[str], int]]) -> None:
        self._writer_root = writer_root
        self._read_functions = read_functions
        self._lock = threading.Lock()
        self._sent_versions = dict.fromkeys(REGISTERS, -1)
        self._visible_versions = dict.fromkeys(REGISTERS, -1)
        for name in REGISTERS:
            (writer_root / name / "other").mkdir(parents=True)
            self.write_next_version(name)

    def _record_visible_version(self, name: str, version: int) -> None:
        with self._lock:
            self._visible_versions[name] = max(self._visible_versions[name], version)

    def write_next_version(self, name: str) -> None:
        self._sent_versions[name] += 1
        REGISTERS[name].write_version(self._writer_root / name / "value", self._sent_versions[name])
        self._record_visible_version(name, self._sent_versions[name])

    def check_read(self, client_name: str, name: str) -> None:
        min_version = self._visible_versions[name]
        value = self._read_functions[client_name](name)
        versions = range(min_version, self._sent_versions[name] + 1)
        matches = [version for version in versions if version % REGISTERS[name].value_count == value]
        assert matches, f"{client_name} read {value} from register {name}, expected a version in {versions}"
        self._record_visible_version(name, matches[0])

    def _poll_registers(self, client_name: str, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.01):
            for name in REGISTERS:
                self.check_read(client_name, name)

    def change_registers_during(self, fault: contextlib.AbstractContextManager[None]) -> None:
        """The reads that follow a change are queued at a paused client before it receives the recall."""
        stop_event = threading.Event()
        with ThreadPoolExecutor((len(REGISTERS) + 1) * (len(self._read_functions) + 1)) as pool:
            reads = [pool.submit(self._poll_registers, client, stop_event) for client in self._read_functions]

            def write_and_start_reads(name: str) -> None:
                self.write_next_version(name)
                reads.extend([pool.submit(self.check_read, client, name) for client in self._read_functions])

            try:
                time.sleep(LEASE_ACQUISITION_S)
                with fault:
                    list(pool.map(write_and_start_reads, REGISTERS))
            finally:
                stop_event.set()
            for read in reads:
                read.result()


@contextlib.contextmanager
def kill_node(cluster: Cluster, name: str) -> Iterator[None]:
    cluster.run_local("kill", name)
    yield
    cluster.run_local("start", name)


def find_busiest_leader(cluster: Cluster) -> str:
    """Returns the metadata node that leads the most shards, once every replica can vote."""
    cluster.run("metadata", "wait", "--timeout", "2m")
    names = [row["node"] for row in cluster.run_json("metadata", "replicas") if row["role"] == "leader"]
    return max(names, key=names.count)


def test_leased_reads_are_current_during_faults(start_cluster: Callable[..., Cluster],
                                                mount_point: Path) -> None:
    cluster = start_cluster(storage_count=3, meta_count=3)
    mount_pid = mount_in_foreground(cluster, mount_point, "-o", "leases").pid
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as library_process:
        library_pid = library_process.submit(os.getpid).result()

        def read_with_library(name: str) -> int:
            return library_process.submit(read_register_with_library, cluster.config_path, name).result()

        workload = RegisterWorkload(cluster.mount("-o", "leases"), {
            "mount": functools.partial(read_register, MountReader(mount_point)),
            "second mount": functools.partial(read_register, MountReader(cluster.mount("-o", "leases"))),
            "library": read_with_library,
        })
        # The names are removed in odd rounds and created in even rounds.
        for pids in [(), (), (mount_pid, library_pid), (mount_pid, library_pid)]:
            workload.change_registers_during(pause_processes(*pids))
        leader_pid = cluster.list_nodes()[find_busiest_leader(cluster)]["pid"]
        workload.change_registers_during(pause_processes(leader_pid))
        workload.change_registers_during(kill_node(cluster, find_busiest_leader(cluster)))


def test_save_is_newer_than_a_leased_stat_of_the_old_state(directories):
    path, other_path = (directory / "file" for directory in directories)
    with open(path, "wb", buffering=0) as file:
        other_path.stat()
        file.write(b"new")
        read_time_ns = time.time_ns()
        is_saved = other_path.stat().st_size > 0
    status = other_path.stat()
    assert is_saved or min(status.st_mtime_ns, status.st_ctime_ns) > read_time_ns


@pytest.mark.parametrize("interface", ["mount", "library"])
def test_default_client_answers_no_read_without_the_metadata_service(
    start_cluster: Callable[..., Cluster], mount_point: Path, interface: str
) -> None:
    """A client that was frozen with its clocks has the same view, and may have missed any change."""
    cluster = start_cluster(storage_count=1)
    cluster.write_file("/file", b"saved")
    meta_pid = cluster.list_nodes()["meta-0"]["pid"]
    # The harness would add MOUNT_MODE.
    subprocess.run([RIDGE, "mount", mount_point], env=cluster.environment, check=True)
    with open_descriptor(mount_point / "file", os.O_RDONLY) as descriptor:
        read_size = {"mount": lambda: os.fstat(descriptor).st_size,
                     "library": lambda: connect_library(cluster.config_path).get_attributes("file")["size"]}
        deadline = time.monotonic() + LEASE_ACQUISITION_S
        while time.monotonic() < deadline:
            read_size[interface]()
        with ThreadPoolExecutor(1) as pool, pause_processes(meta_pid):
            read = pool.submit(read_size[interface])
            assert not wait([read], timeout=1).done
        assert read.result() == len(b"saved")


def test_option_deferred_creates_defers_no_create(shared_cluster: Cluster, directories: tuple[Path, Path],
                                                  mount_point: Path) -> None:
    """The option of 0.5.0 is still accepted. A create changes its directory's time when the shard has it."""
    shared_cluster.run("mount", "-o", "leases,deferred_creates", mount_point)
    directory = mount_point / directories[0].name
    for index in range(100):
        modification_time_ns = directory.stat().st_mtime_ns
        with open_descriptor(directory / str(index), os.O_WRONLY | os.O_CREAT):
            assert directory.stat().st_mtime_ns != modification_time_ns
