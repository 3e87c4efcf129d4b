"""Runs the client processes of one host, and kills, pauses, cuts off and restarts them."""

import functools
import multiprocessing
import os
import random
import signal
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from administrator import MirrorAdministrator, list_lost_files, wait_for_work
from burst_worker import BurstWorker
from client_network import ClientNetwork
from deployment import Deployment
from history import Recorder
from library_client import LibraryClient
from mount_client import MountClient, unmount
from namespace_worker import NamespaceWorker
from worker import Worker

# How long a client may take to finish its last request once faults have stopped.
STOP_TIMEOUT_S = 180
# Longer than a session (30 s) and a grant (25 s), so that both expire.
LONG_PAUSE_S = 35
NAMESPACE_INTERVAL_S = 0.03
BURST_INTERVAL_S = 1
BURST_READ_INTERVAL_S = 0.1
MOUNTING_ROLES = ("mount", "burst-mount")

Connected = TypeVar("Connected")


@dataclass(frozen=True)
class PoolOptions:
    name: str
    library_count: int
    mount_count: int
    burst_writer_count: int
    administrator_count: int
    mount_options: list[str]
    requests_per_second: float
    # The mean time between two faults of clients.
    fault_interval_s: float
    seed: int
    cuts_off_clients: bool


class ClientPool:
    def __init__(self, deployment: Deployment, options: PoolOptions) -> None:
        self._deployment = deployment
        self._options = options
        self._recorder = Recorder(deployment.output_directory, f"{options.name}-pool")
        self._mount_directory = Path(tempfile.mkdtemp(prefix="mounts-"))
        # Shared memory without a lock, which a killed client could leave held.
        self._is_stopping = multiprocessing.RawValue("b", False)
        self._processes: dict[str, multiprocessing.Process] = {}
        self._generator = random.Random(f"{options.seed} {options.name}")
        # For each paused or cut-off client: when to resume it, and the request id of its fault.
        self._pauses: dict[str, tuple[float, int]] = {}
        self._networks: dict[str, ClientNetwork] = {}

    def run(self, stop_event: threading.Event) -> None:
        """Runs the clients until `stop_event` is set."""
        options = self._options
        counts = {"library": options.library_count, "mount": options.mount_count}
        workers = [f"{role}-{index}" for role, count in counts.items() for index in range(count)]
        administrators = [f"administrator-{index}" for index in range(options.administrator_count)]
        burst_writers = [f"burst-mount-{index}" for index in range(options.burst_writer_count)]
        writers = workers + burst_writers
        if options.cuts_off_clients:
            self._networks = {client: ClientNetwork(index) for index, client in enumerate(writers)}
        try:
            for client in writers + administrators + (["monitor-0"] if administrators else []):
                self._start_client(client)
            start = time.monotonic()
            while not stop_event.wait(self._generator.uniform(0.5, 1.5) * options.fault_interval_s):
                self._resume_clients(time.monotonic())
                # Pauses are long only in a run that is longer.
                max_pause_s = min(LONG_PAUSE_S, (time.monotonic() - start) / 4)
                self._inject_fault(workers, max_pause_s)
                # Each burst writer has the fault rate of a worker.
                if burst_writers and self._generator.random() < len(burst_writers) / len(workers):
                    self._inject_fault(burst_writers, max_pause_s)
        finally:
            self._stop_clients()

    def _inject_fault(self, workers: list[str], max_pause_s: float) -> None:
        client = self._generator.choice(workers)
        if client in self._pauses:
            return
        faults = ["kill client", "pause client"] + (["cut off client"] if self._networks else [])
        fault = self._generator.choice(faults)
        request_id = self._recorder.record_request("fault", fault=fault, clients=[self._get_name(client)])
        if fault == "kill client":
            self._kill_client(client)
            self._recorder.record_reply(request_id)
            self._start_client(client)
            return
        if fault == "pause client":
            self._signal_client(client, signal.SIGSTOP)
        else:
            directions = self._generator.choice([(True, True), (True, False), (False, True)])
            self._networks[client].set_packet_loss(*directions)
        pause_s = self._generator.choice([0.05, 0.3, 1]) * max_pause_s
        self._pauses[client] = (time.monotonic() + pause_s, request_id)

    def _resume_clients(self, now: float) -> None:
        for client in [client for client, (resume_time, _) in self._pauses.items() if resume_time <= now]:
            self._signal_client(client, signal.SIGCONT)
            if client in self._networks:
                self._networks[client].set_packet_loss(drops_sent=False, drops_received=False)
            self._recorder.record_reply(self._pauses.pop(client)[1])

    def _stop_clients(self) -> None:
        self._is_stopping.value = True
        self._resume_clients(float("inf"))
        deadline = time.monotonic() + STOP_TIMEOUT_S
        for client, process in self._processes.items():
            while process.is_alive() and time.monotonic() < deadline:
                time.sleep(0.01)
            with self._recorder.record("requirement", name=f"{self._get_name(client)} exits") as reply:
                if process.exitcode != 0:
                    reply["error"] = f"the exit code is {process.exitcode}"
            self._kill_client(client)
        self._mount_directory.rmdir()

    def _get_name(self, client: str) -> str:
        return f"{self._options.name}-{client}"

    def _start_client(self, client: str) -> None:
        seed = self._generator.getrandbits(64)
        process = multiprocessing.Process(target=self._run_client, args=(client, seed))
        process.start()
        self._processes[client] = process
        os.setpgid(process.pid or 0, 0)

    def _signal_client(self, client: str, signal_number: int) -> None:
        try:
            os.killpg(self._processes[client].pid or 0, signal_number)
        except ProcessLookupError:
            pass  # It has exited, which _kill_client() or _stop_clients() reports.

    def _kill_client(self, client: str) -> None:
        self._signal_client(client, signal.SIGKILL)
        process = self._processes[client]
        process.join()
        if process.exitcode not in (0, -signal.SIGKILL):
            error = f"{self._get_name(client)} exited with {process.exitcode}"
            self._recorder.record_operation("requirement", "", time.time(), name="no crash", error=error)
        mount_point = self._mount_directory / client
        if client.startswith(MOUNTING_ROLES):
            unmount(mount_point)
            if mount_point.exists():
                mount_point.rmdir()

    def _run_client(self, client: str, seed: int) -> None:
        os.setpgid(0, 0)
        if client in self._networks:
            self._networks[client].enter_namespace()
        name = self._get_name(client)
        recorder = Recorder(self._deployment.output_directory, name)
        log_path = self._deployment.output_directory / f"{name}.log"
        os.dup2(os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644), 2)
        generator = random.Random(seed)
        worker = self._retry_connection(recorder, lambda: Worker(self._connect(client), recorder))
        if worker is None:
            return
        if client.startswith("burst"):
            self._run_bursts(client, worker, recorder, seed)
            return
        # A second thread, so that the kernel sees these calls during the worker's own renames.
        with ThreadPoolExecutor(1) as executor:
            namespace_steps = executor.submit(self._run_namespace_steps, client, recorder, seed + 1)
            self._repeat_step(*self._make_step(client, worker, recorder, generator), generator)
            namespace_steps.result()

    def _retry_connection(self, recorder: Recorder, connect: Callable[[], Connected]) -> Connected | None:
        """Returns None if the pool stops first."""
        while not self._is_stopping.value:
            with recorder.record("connect"):
                return connect()
        return None

    def _run_bursts(self, client: str, reader: Worker, recorder: Recorder, seed: int) -> None:
        arguments = (self._deployment, str(self._mount_directory / client), reader, recorder)
        worker = self._retry_connection(recorder, lambda: BurstWorker(*arguments))
        if worker is None:
            return
        write_generator, read_generator = random.Random(seed), random.Random(seed + 1)
        read_files = functools.partial(worker.read_files, read_generator)
        with ThreadPoolExecutor(1) as executor:
            reads = executor.submit(self._repeat_step, read_files, BURST_READ_INTERVAL_S, read_generator)
            self._repeat_step(lambda: worker.run_burst(write_generator), BURST_INTERVAL_S, write_generator)
            reads.result()

    def _run_namespace_steps(self, client: str, recorder: Recorder, seed: int) -> None:
        if client.startswith("mount"):
            worker = NamespaceWorker(str(self._mount_directory / client), recorder)
            generator = random.Random(seed)
            self._repeat_step(lambda: worker.run_random_operation(generator), NAMESPACE_INTERVAL_S, generator)

    def _repeat_step(self, run_step: Callable[[], None], interval_s: float, generator: random.Random) -> None:
        while not self._is_stopping.value:
            next_start = time.monotonic() + generator.uniform(0, 2 * interval_s)
            run_step()
            time.sleep(max(0, next_start - time.monotonic()))

    def _connect(self, client: str) -> LibraryClient | MountClient:
        # Clients with an odd index have no leases. For mounts, --mount-options overrides this.
        uses_leases = int(client.rpartition("-")[2]) % 2 == 0
        if not client.startswith(MOUNTING_ROLES):
            return LibraryClient(self._deployment, uses_leases=uses_leases)
        (self._mount_directory / client).mkdir(exist_ok=True)
        lease_options = ["leases" if uses_leases else "noleases"]
        options = (f"-o{option}" for option in lease_options + self._options.mount_options)
        return MountClient(self._deployment, self._mount_directory / client, *options)

    def _make_step(
        self, client: str, worker: Worker, recorder: Recorder, generator: random.Random
    ) -> tuple[Callable[[], None], float]:
        """Returns what `client` does repeatedly, and the mean time between two starts."""
        deployment, options = self._deployment, self._options

        def monitor_cluster() -> None:
            wait_for_work(deployment, recorder, "resync", timeout="20s")
            list_lost_files(deployment, recorder)

        if client.startswith("monitor"):
            return monitor_cluster, 3 * options.fault_interval_s
        if client.startswith("administrator"):
            administrator = MirrorAdministrator(deployment, recorder, worker)
            return lambda: administrator.run_random_batch(generator), options.fault_interval_s
        interval_s = (options.library_count + options.mount_count) / options.requests_per_second
        return lambda: worker.run_random_operation(deployment.workload, generator), interval_s
