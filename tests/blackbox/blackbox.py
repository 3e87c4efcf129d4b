#!/usr/bin/python3
"""The black-box fault test. docs/promises.md describes it.

`run` does everything on a local cluster. For any other cluster, run `prepare`, then `work` on any number of
hosts while faults are injected and described with `record-fault`, then `audit`. Copy all output directories
below one directory, and run `check` on that.
"""

import argparse
import functools
import json
import multiprocessing
import signal
import sys
import threading
import time
from pathlib import Path

from audit import Audit, prepare_files
from checker import check_history, summarize_history
from client_network import enter_cluster_namespace
from client_pool import ClientPool, PoolOptions
from deployment import Deployment
from history import Recorder, load_history
from local_faults import LocalFaultInjector
from namespace_worker import count_changing_clients
from restore_audit import audit_restore, create_backup, read_files
from supervisor import run_supervised
from workload import Workload

_PRINTED_VIOLATION_COUNT = 20
_NAMESPACE_CHANGE_TIMEOUT_S = 300


def make_deployment(arguments: argparse.Namespace) -> Deployment:
    paths = (
        arguments.build,
        arguments.config or arguments.output / "cluster" / "ridge.toml",
        arguments.output,
    )
    build_directory, config_path, output_directory = (path.resolve() for path in paths)
    return Deployment(build_directory, config_path, output_directory, Workload(arguments.files))


def run_clients(arguments: argparse.Namespace, duration_s: float | None) -> None:
    """Runs for `duration_s`, or until SIGTERM or SIGINT."""
    stop_event = threading.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGALRM):
        signal.signal(signal_number, lambda *_: stop_event.set())
    signal.setitimer(signal.ITIMER_REAL, duration_s or 0)
    options = PoolOptions(
        name=arguments.name,
        library_count=arguments.libraries,
        mount_count=arguments.mounts,
        burst_writer_count=arguments.burst_writers,
        administrator_count=arguments.administrators,
        mount_options=arguments.mount_options,
        requests_per_second=arguments.rate,
        fault_interval_s=arguments.client_fault_interval,
        seed=arguments.seed,
        cuts_off_clients=arguments.cut_off_clients,
    )
    ClientPool(make_deployment(arguments), options).run(stop_event)


def record_fault(arguments: argparse.Namespace) -> None:
    Recorder(arguments.output, "injector").record_operation(
        "fault",
        "",
        arguments.start,
        end=arguments.end,
        fault=arguments.fault,
        storage=arguments.storage,
        clients=arguments.clients,
        is_destructive=arguments.destructive,
        is_outage=arguments.outage,
    )


def check_output(directory: Path, clock_skew_s: float) -> int:
    history = load_history(directory)
    violations = check_history(history, clock_skew_s)
    (directory / "violations.txt").write_text("".join(f"{violation}\n" for violation in violations))
    summary = json.dumps(summarize_history(history, violations))
    (directory / "summary.json").write_text(f"{summary}\n")
    print(*violations[:_PRINTED_VIOLATION_COUNT], summary, sep="\n")
    print(f"{len(violations)} violations; see {directory}/violations.txt" if violations else "no violations")
    return 1 if violations else 0


def wait_for_namespace_changes(directory: Path, client_count: int) -> None:
    """Waits until `client_count` mounts have made each kind of change, or until the timeout.

    A mount can spend all of a short run waiting for the session of a killed client to expire.
    """
    deadline = time.monotonic() + _NAMESPACE_CHANGE_TIMEOUT_S
    while count_changing_clients(load_history(directory)) < client_count and time.monotonic() < deadline:
        time.sleep(1)


def run_local_test(arguments: argparse.Namespace) -> int:
    if arguments.cut_off_clients:
        enter_cluster_namespace()
    arguments.output.mkdir(parents=True)
    deployment = make_deployment(arguments)
    directory = deployment.config_path.parent
    backup_path = deployment.output_directory / "metadata.backup"
    up_options = (
        "--storage",
        arguments.storage,
        "--meta",
        arguments.meta,
        "--capacity",
        arguments.capacity,
        *(["--tls"] if arguments.tls else []),
    )
    # The library's thread does not survive a fork, so only children of a new interpreter load it.
    pool = multiprocessing.get_context("spawn").Process(target=_run_forking_clients, args=(arguments,))
    try:
        deployment.run_checked("local", "up", directory, *up_options, "--meta-threads", 2, "--shards", 8)
        prepare_files(deployment)
        injector = LocalFaultInjector(deployment, arguments.hold, arguments.seed)
        pool.start()
        try:
            back_up = functools.partial(create_backup, deployment, backup_path)
            injector.run(arguments.duration, back_up if arguments.restore else None)
            wait_for_namespace_changes(arguments.output, min(2, arguments.mounts))
        finally:
            pool.terminate()
            pool.join()
        audit = Audit(deployment)
        audit.run()
        # This is within the stated fault tolerance of some files, and beyond that of others.
        with audit.freeze_layouts():
            injector.destroy_servers(max(2, arguments.storage // 20))
        audit.run()
        if arguments.restore:
            files = read_files(deployment)
            injector.restore_metadata(backup_path)
            audit_restore(deployment, backup_path, files)
    finally:
        deployment.run("local", "down", directory)
    return check_output(arguments.output, 0) or pool.exitcode or 0


def _run_forking_clients(arguments: argparse.Namespace) -> None:
    multiprocessing.set_start_method("fork", force=True)
    run_clients(arguments, None)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    parsers = {
        name: commands.add_parser(name, help=text, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        for name, text in {
            "run": "run the whole test on a new local cluster",
            "prepare": "create the directories and the shared files",
            "work": "run clients, and kill and pause them",
            "inject": "inject faults into a cluster of 'ridge local up'",
            "record-fault": "describe a fault that was injected by other means",
            "audit": "wait for convergence and read every file",
            "check": "check the histories below the output directory",
        }.items()
    }

    def add_option(command_names: str, option: str, text: str, **settings: object) -> None:
        for name in command_names.split():
            parsers[name].add_argument(option, help=text, **settings)  # type: ignore[arg-type]

    online = "run prepare work inject audit"
    default_build = Path(__file__).resolve().parents[2] / "build"
    add_option(" ".join(parsers), "--output", "directory of the histories", type=Path, required=True)
    add_option(
        "prepare work inject audit", "--config", "ridge.toml with an admin key", type=Path, required=True
    )
    add_option(
        online, "--build", "directory with ridge and lib/libridge.so", type=Path, default=default_build
    )
    add_option(online, "--files", "whole files of each policy; equal in all commands", type=int, default=100)
    add_option("run work inject", "--duration", "seconds of load and faults", type=float, default=15)
    add_option("run work inject", "--seed", "seed of the requests and the faults", type=int, default=1)
    add_option("run work", "--name", "prefix of the clients' names; unique for each host", default="local")
    add_option("run work", "--libraries", "clients of the C API", type=int, default=6)
    add_option("run work", "--mounts", "clients with a mount each", type=int, default=2)
    add_option("run work", "--mount-options", "values of 'ridge mount -o'", nargs="+", default=[])
    add_option("run work", "--burst-writers", "clients that write checkpoints", type=int, default=0)
    add_option("run work", "--administrators", "clients that change mirrors", type=int, default=2)
    add_option("run work", "--rate", "most requests a second, of all clients", type=float, default=400)
    add_option("run work", "--client-fault-interval", "mean seconds between faults", type=float, default=1)
    add_option("run inject", "--hold", "mean seconds of a node's fault", type=float, default=0.5)
    add_option("run", "--storage", "storage servers; at least 12", type=int, default=12)
    add_option("run", "--meta", "metadata nodes; at least 3", type=int, default=3)
    add_option("run", "--capacity", "capacity of each storage server", default="1G")
    add_option("run", "--tls", "use TLS between all processes", action="store_true")
    add_option("run", "--cut-off-clients", "also drop clients' packets; needs root", action="store_true")
    add_option("run", "--restore", "back up under load, and restore at the end", action="store_true")
    add_option("check", "--clock-skew", "most seconds between two hosts' clocks", type=float, default=0)
    add_option("record-fault", "--fault", "name of the fault", required=True)
    add_option("record-fault", "--start", "Unix time", type=float, required=True)
    add_option(
        "record-fault", "--end", "Unix time by which the cluster had recovered", type=float, required=True
    )
    add_option("record-fault", "--storage", "storage servers that were unreachable", nargs="+", default=[])
    add_option("record-fault", "--clients", "--name of the clients that were cut off", nargs="+", default=[])
    add_option("record-fault", "--destructive", "the servers' disks were damaged", action="store_true")
    add_option("record-fault", "--outage", "the metadata had no quorum", action="store_true")
    parsers["run"].set_defaults(config=None)
    parsers["work"].set_defaults(cut_off_clients=False)
    return parser.parse_args()


def run_command(arguments: argparse.Namespace) -> int:
    match arguments.command:
        case "run":
            return run_local_test(arguments)
        case "check":
            return check_output(arguments.output, arguments.clock_skew)
        case "prepare":
            prepare_files(make_deployment(arguments))
        case "work":
            run_clients(arguments, arguments.duration)
        case "inject":
            LocalFaultInjector(make_deployment(arguments), arguments.hold, arguments.seed).run(
                arguments.duration
            )
        case "record-fault":
            record_fault(arguments)
        case "audit":
            Audit(make_deployment(arguments)).run()
    return 0


if __name__ == "__main__":
    sys.exit(run_supervised(functools.partial(run_command, parse_arguments())))
