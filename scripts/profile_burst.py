#!/usr/bin/env python3
"""Shows where the time of a burst on several hosts goes. The hosts' clocks must agree.

Each host writes to its own directory: `sample` runs throughout, and `run` wraps the command of each phase.
`report` reads the directories of all hosts.
"""

import argparse
import bisect
import contextlib
import json
import os
import random
import statistics
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
PROGRAMS = ("ridge", "posix_burst")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
Record = dict[str, Any]


def append_record(path: Path, record: Record) -> None:
    with path.open("a") as stream:
        print(json.dumps(record), file=stream)


def read_records(path: Path) -> list[Record]:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def get_percentile(values: list[float], fraction: float) -> float:
    """Returns the smallest of `values` that at least `fraction` of them do not exceed."""
    return sorted(values)[max(0, int(len(values) * fraction + 0.999) - 1)]


def read_process_seconds() -> dict[tuple[str, str], float]:
    """Returns the CPU time by process id and program. Programs outside PROGRAMS are named "other"."""
    seconds = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            head, _, tail = path.read_text().rpartition(")")
            name, fields = head.partition("(")[2], tail.split()
            key = (path.parent.name, name if name in PROGRAMS else "other")
            seconds[key] = (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
    return seconds


def read_host_counters(interface: str) -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {state: int(count) / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks)}
    for name in ("tx_bytes", "tx_packets"):
        counters[name] = int(Path("/sys/class/net", interface, "statistics", name).read_text())
    for disk in Path("/sys/block").iterdir():
        counters[f"disk:{disk.name}"] = int((disk / "stat").read_text().split()[9]) / 1000
    return counters


def sample_host(options: argparse.Namespace) -> None:
    """Appends the host's cumulative counters each second, until the process is ended."""
    previous = read_process_seconds()
    program_seconds: defaultdict[str, float] = defaultdict(float)
    while True:
        current = read_process_seconds()
        for key, seconds in current.items():
            program_seconds[key[1]] += seconds - previous.get(key, 0)
        previous = current
        counters = read_host_counters(options.interface) | program_seconds
        if options.role == "meta":
            for process_id in (process_id for process_id, program in current if program == "ridge"):
                with contextlib.suppress(OSError):
                    for task in Path("/proc", process_id, "task").iterdir():
                        nanoseconds = int((task / "schedstat").read_text().split()[0])
                        counters[f"thread:{task.name}"] = nanoseconds / 1e9
        record = {"time": time.time(), "role": options.role, "counters": counters}
        append_record(options.directory / "samples.jsonl", record)
        time.sleep(1)


def run_phase(options: argparse.Namespace) -> None:
    """Runs the command, and records its times and the JSON object on its last line, if it has one."""
    time.sleep(max(0, options.start - time.time()))
    start = time.time()
    result = subprocess.run(options.command, stdout=subprocess.PIPE, text=True, check=False)
    record = {"phase": options.phase, "start": start, "end": time.time(), "exit_code": result.returncode}
    with contextlib.suppress(ValueError, IndexError):
        record["result"] = json.loads(result.stdout.splitlines()[-1])
    append_record(options.directory / "phases.jsonl", record)
    sys.exit(result.returncode)


def read_as_analyst(options: argparse.Namespace) -> None:
    """Reads files open loop, by Zipf's law. A latency counts from the time at which its read was due."""
    file_paths = [Path(parent, name) for parent, _, names in os.walk(options.tree) for name in names]
    with ThreadPoolExecutor(256) as executor:
        contents = dict(zip(file_paths, executor.map(Path.read_bytes, file_paths)))
    weights = [1 / rank for rank in range(1, len(contents) + 1)]

    def read_file(path: Path, due_time: float) -> float:
        if path.read_bytes() != contents[path]:
            raise SystemExit(f"{path} has changed")
        return (time.monotonic() - due_time) * 1000

    with ThreadPoolExecutor(256) as executor:
        paths = random.choices(list(contents), weights, k=options.rate * options.duration)
        start, reads = time.monotonic(), []
        for index, path in enumerate(paths):
            due_time = start + index / options.rate
            time.sleep(max(0, due_time - time.monotonic()))
            reads.append(executor.submit(read_file, path, due_time))
    latencies = [read.result() for read in reads]
    fractions = {"read_p50_ms": 0.5, "read_p99_ms": 0.99, "read_max_ms": 1}
    print(json.dumps({name: get_percentile(latencies, fraction) for name, fraction in fractions.items()}))


def get_rates(samples: list[Record], start: float, end: float) -> Counter[str]:
    """Returns each counter's increase per second, with CPU times as shares of the host's cores."""
    times = [sample["time"] for sample in samples]
    first, last = (samples[min(bisect.bisect(times, bound), len(times) - 1)] for bound in (start, end - 1))
    duration = last["time"] - first["time"]
    if duration == 0:
        return Counter()
    rates = {name: (value - first["counters"].get(name, 0)) / duration
             for name, value in last["counters"].items()}
    core_count = sum(rates[state] for state in CPU_STATES)
    for name in (*CPU_STATES, *PROGRAMS, "other"):
        rates[name] = rates.get(name, 0) / core_count
    for prefix in ("disk", "thread"):
        rates[prefix] = max([0, *(rate for name, rate in rates.items() if name.startswith(f"{prefix}:"))])
    return Counter(rates)


def format_rates(label: str, hosts: list[Counter[str]]) -> str:
    shares = ("ridge", "posix_burst", "other", "softirq", "steal", "iowait", "idle", "disk", "thread")
    cells = [f"{statistics.fmean(host[name] for host in hosts):.0%}" for name in shares]
    cells.append(f"{statistics.fmean(host['tx_bytes'] for host in hosts) / 1e6:.1f}")
    cells.append(f"{statistics.fmean(host['tx_packets'] for host in hosts):,.0f}")
    return f"| {label} | {' | '.join(cells)} |"


def report_phase(phase: str, runs: dict[str, Record], samples: dict[str, list[Record]]) -> None:
    start = min(run["start"] for run in runs.values())
    ends = [run["end"] - start for run in runs.values()]
    half, most, last = (get_percentile(ends, fraction) for fraction in (0.5, 0.9, 1))
    failure_count = sum(run["exit_code"] != 0 for run in runs.values())
    print(f"\n## {phase}\n\nHosts: {len(runs)}, of which {failure_count} failed. "
          f"Half had finished after {half:.1f} s, 90% after {most:.1f} s, and the last after {last:.1f} s.\n")
    results = [run.get("result", {}) for run in runs.values()]
    if file_count := sum(result.get("files", 0) for result in results):
        print(f"- files: {file_count:,}, or {file_count / last:,.0f} a second")
    for name in (name for name in results[0] if name.endswith("_ms")):
        values = [result[name] for result in results if name in result]
        print(f"- {name}: {statistics.median(values):.1f} on the median host, {max(values):.1f} on the worst")
    rates = {host: get_rates(records, start, start + most) for host, records in samples.items()}
    print("\n| Until 90% | ridge | Generator | Other programs | Network interrupts | Taken by the hypervisor "
          "| Idle for a disk | Idle | Disk busy | Busiest thread | MB/s sent | Packets/s sent |")
    print("| --- " * 12 + "|")
    roles = {host: records[0]["role"] for host, records in samples.items()}
    for role in sorted(set(roles.values())):
        hosts = [rates[host] for host in rates if roles[host] == role]
        print(format_rates(f"{len(hosts)} {role} hosts", hosts))
    for end, host in sorted(zip(ends, runs)):
        if end > most:
            print(format_rates(f"{host}, finished after {end:.1f} s", [rates[host]]))


def print_report(options: argparse.Namespace) -> None:
    samples = {}
    phases: defaultdict[str, dict[str, Record]] = defaultdict(dict)
    for directory in options.directories:
        samples[directory.name] = read_records(directory / "samples.jsonl")
        for record in read_records(directory / "phases.jsonl"):
            phases[record["phase"]][directory.name] = record
    for phase, runs in phases.items():
        report_phase(phase, runs, samples)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    sample = commands.add_parser("sample", help=sample_host.__doc__)
    sample.add_argument("directory", type=Path)
    sample.add_argument("--role", required=True, help='such as "meta", whose threads are sampled too')
    sample.add_argument("--interface", required=True, help="the network interface")
    sample.set_defaults(function=sample_host)
    run = commands.add_parser("run", help=run_phase.__doc__)
    run.add_argument("--start", type=float, default=0, help="the Unix time at which all hosts begin")
    run.add_argument("directory", type=Path)
    run.add_argument("phase")
    run.add_argument("command", nargs=argparse.REMAINDER)
    run.set_defaults(function=run_phase)
    analyst = commands.add_parser("analyst", help=read_as_analyst.__doc__)
    analyst.add_argument("tree", type=Path, help="a directory with the files")
    analyst.add_argument("--rate", type=int, default=200, help="files a second")
    analyst.add_argument("--duration", type=int, default=30, help="in seconds")
    analyst.set_defaults(function=read_as_analyst)
    report = commands.add_parser("report", help="Prints a table for each phase.")
    report.add_argument("directories", type=Path, nargs="+")
    report.set_defaults(function=print_report)
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
