"""Injects faults into a cluster of `ridge local up`, and records them.

A fault is recorded with the `storage` servers that it affects. It is `is_destructive` if it damages their
disks, and `is_outage` if it takes the metadata quorum away. Each round faults storage servers and a minority
of the metadata nodes at once, and ends when the cluster reports that it has recovered.
"""

import contextlib
import dataclasses
import os
import random
import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from administrator import require_recovery
from deployment import WAIT_TIMEOUT, Deployment
from history import Recorder

STORAGE_FAULTS = ("kill", "pause", "restart", "fail", "wipe", "old disk", "bit rot", "kill everything")
META_FAULTS = ("kill", "pause", "restart", "wipe", "old disk")
DESTRUCTIVE_FAULTS = ("wipe", "old disk", "bit rot")
_FLIPS_PER_SEGMENT = 12


def flip_bits(directory: Path, generator: random.Random) -> None:
    """Flips bits in each segment file below `directory`, outside its preallocated end."""
    for path in sorted(directory.rglob("*.segment")):
        # A running server may delete or shorten the file.
        with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
            data = file.readall().rstrip(b"\0")
            for offset in generator.sample(range(len(data)), min(len(data), _FLIPS_PER_SEGMENT)):
                os.pwrite(file.fileno(), bytes([data[offset] ^ (1 << generator.randrange(8))]), offset)
            os.fsync(file.fileno())


class LocalFaultInjector:
    def __init__(self, deployment: Deployment, hold_s: float, seed: int) -> None:
        """`hold_s` is the mean duration of a fault."""
        self._deployment = deployment
        self._directory = deployment.config_path.parent
        self._recorder = Recorder(deployment.output_directory, "injector")
        self._hold_s = hold_s
        self._generator = random.Random(seed)
        nodes = deployment.run_checked("local", "list", self._directory)
        self._storage_nodes = [node["name"] for node in nodes if node["role"] == "storage"]
        self._meta_nodes = [node["name"] for node in nodes if node["role"] == "meta"]

    def run(self, duration_s: float, midpoint_action: Callable[[], None] | None = None) -> None:
        """Runs for at least `duration_s`, and until every kind of fault was injected."""
        deadline = time.monotonic() + duration_s
        meta_faults = self._cycle_shuffled(META_FAULTS)
        for round_index, storage_fault in enumerate(self._cycle_shuffled(STORAGE_FAULTS)):
            if round_index >= len(STORAGE_FAULTS) and time.monotonic() >= deadline:
                break
            is_past_midpoint = time.monotonic() >= deadline - duration_s / 2
            if midpoint_action and is_past_midpoint and round_index >= len(STORAGE_FAULTS) // 2:
                midpoint_action()
                midpoint_action = None
            time.sleep(self._hold_s)
            with self._recorder.record("requirement", name=f"recovery from {storage_fault}") as reply:
                self._run_round(storage_fault, meta_faults)
                self._require_running_nodes()
            if reply:
                break  # Further faults could exceed what the cluster tolerates.

    def destroy_servers(self, server_count: int) -> None:
        """Wipes servers at once, and starts them empty."""
        nodes = self._choose_used_servers(server_count)
        with self._record_fault("wipe storage", storage=nodes, is_destructive=True):
            self._run_local("wipe", nodes)
            self._run_local("start", nodes)

    def restore_metadata(self, backup_path: Path) -> None:
        """Wipes every metadata node, and restarts the cluster from `backup_path`."""
        self._run_local("wipe", self._meta_nodes)
        self._run_local("down", [])
        nodes = dataclasses.replace(self._deployment, config_path=self._directory / "node.toml")
        for name in self._meta_nodes:
            options = ("--name", name, "--data", self._directory / name)
            nodes.run_checked("backup", "restore", backup_path, *options)
        self._run_local("up", [])

    def _cycle_shuffled(self, faults: tuple[str, ...]) -> Iterator[str]:
        while True:
            yield from self._generator.sample(faults, len(faults))

    def _run_round(self, storage_fault: str, meta_faults: Iterator[str]) -> None:
        hold_s = self._generator.uniform(0.2, 1.8) * self._hold_s
        if storage_fault == "kill everything":
            self._kill_everything(hold_s)
            return
        generator, meta_fault = self._generator, next(meta_faults)
        # The smallest fault tolerance of the policies is 1, so only transient faults hit more servers.
        server_count = 1 if storage_fault in DESTRUCTIVE_FAULTS else generator.choice([1, 1, 2])
        minority_count = (len(self._meta_nodes) - 1) // 2
        meta_count = 1 if meta_fault in DESTRUCTIVE_FAULTS else generator.randint(1, minority_count)
        servers = self._choose_used_servers(server_count)
        meta_nodes = generator.sample(self._meta_nodes, meta_count)
        with ThreadPoolExecutor(1) as executor:
            meta_result = executor.submit(self._fault_meta_nodes, meta_fault, meta_nodes, hold_s)
            self._fault_servers(storage_fault, servers, hold_s)
            meta_result.result()

    def _choose_used_servers(self, count: int) -> list[str]:
        """Chooses among the fuller half, because a fault of an empty server tests little."""
        servers = self._deployment.run_checked("server", "list")
        servers.sort(key=lambda server: -int(server["blob_count"]))
        return [server["name"] for server in self._generator.sample(servers[: len(servers) // 2], count)]

    def _fault_meta_nodes(self, fault: str, nodes: list[str], hold_s: float) -> None:
        with self._record_fault(f"{fault} meta", meta=nodes):
            self._apply_fault(fault, nodes, hold_s, self._wait_for_metadata)
            self._wait_for_metadata()

    def _fault_servers(self, fault: str, nodes: list[str], hold_s: float) -> None:
        is_destructive = fault in DESTRUCTIVE_FAULTS
        with self._record_fault(f"{fault} storage", storage=nodes, is_destructive=is_destructive):
            self._apply_fault(fault, nodes, hold_s, lambda: None)
        with self._record_fault("recovery", storage=nodes):
            if fault == "bit rot":
                self._deployment.run_checked("scrub", "start")
                result = self._deployment.run("scrub", "wait", "--timeout", WAIT_TIMEOUT)
                if result.exit_code not in (0, 3):
                    raise OSError(f"scrub wait exited with {result.exit_code}: {result.stderr}")
            require_recovery(self._deployment, self._recorder)

    def _apply_fault(self, fault: str, nodes: list[str], hold_s: float, wait: Callable[[], None]) -> None:
        """Returns with `nodes` running. `wait` returns once a restarted node may be killed again."""
        if fault == "pause":
            self._run_local("pause", nodes)
            time.sleep(hold_s)
            self._run_local("resume", nodes)
            return
        directory = self._directory / nodes[0]
        copy_directory = self._directory / f"old-{nodes[0]}"
        if fault == "bit rot":
            flip_bits(directory, self._generator)
            time.sleep(hold_s)
        self._run_local("wipe" if fault == "wipe" else "kill", nodes)
        if fault == "old disk":
            shutil.copytree(directory, copy_directory)
            self._run_local("start", nodes)
            wait()
            time.sleep(hold_s)
            self._run_local("kill", nodes)
            shutil.rmtree(directory)
            copy_directory.rename(directory)
        if fault == "fail":
            self._deployment.run_checked("server", "fail", *nodes)
        if fault in ("kill", "fail", "wipe"):
            time.sleep(hold_s)
        self._run_local("start", nodes)

    def _kill_everything(self, hold_s: float) -> None:
        nodes = self._meta_nodes + self._storage_nodes
        with self._record_fault("kill everything", is_outage=True):
            self._run_local("kill", nodes)
            time.sleep(hold_s)
            self._run_local("start", nodes)
            self._wait_for_metadata()
            require_recovery(self._deployment, self._recorder)

    def _wait_for_metadata(self) -> None:
        self._deployment.run_checked("metadata", "wait", "--timeout", WAIT_TIMEOUT)

    def _require_running_nodes(self) -> None:
        nodes = self._deployment.run_checked("local", "list", self._directory)
        if stopped_nodes := [node["name"] for node in nodes if node["state"] != "running"]:
            raise OSError(f"{stopped_nodes} stopped without a fault")

    def _run_local(self, action: str, nodes: list[str]) -> None:
        self._deployment.run_checked("local", action, self._directory, *nodes)

    @contextlib.contextmanager
    def _record_fault(self, fault: str, **fields: object) -> Iterator[None]:
        request_id = self._recorder.record_request("fault", "", fault=fault, **fields)
        try:
            yield
        finally:
            self._recorder.record_reply(request_id)
