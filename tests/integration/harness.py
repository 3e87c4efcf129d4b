"""Runs the `ridge` executable, local clusters and mounts for the integration tests."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("RIDGE_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build")).resolve()
RIDGE = BUILD_DIRECTORY / "ridge"
IS_SANITIZED = Path(sys.executable).name == "sanitized_python"
# "leases" or "noleases": the option of each mount whose test states no mode.
MOUNT_MODE = os.environ.get("RIDGE_TEST_MOUNT_MODE", "noleases")
# Only detects hangs, so it is far above the duration of any command.
COMMAND_TIMEOUT_S = 300
# The prefix of a command that runs `ridge` under strace. LeakSanitizer fails under ptrace.
STRACE = ("strace", "-E", "LSAN_OPTIONS=detect_leaks=0")
CRASH_PATTERN = re.compile(r"assertion.* failed|Sanitizer|runtime error:|terminate called", re.IGNORECASE)

Argument = str | bytes | int | os.PathLike[str]
JsonObject = dict[str, Any]


def make_command(*arguments: Argument, program: Path = RIDGE) -> list[bytes]:
    if arguments[:1] == ("mount",):
        options = {option for value in arguments if isinstance(value, str) for option in value.split(",")}
        if options.isdisjoint({"leases", "noleases"}):
            arguments = ("mount", "-o", MOUNT_MODE, *arguments[1:])
    return [os.fsencode(str(value) if isinstance(value, int) else value) for value in (program, *arguments)]


def make_environment(config_path: Path | None) -> dict[str, str]:
    environment = {name: value for name, value in os.environ.items() if name != "RIDGE_CONFIG"}
    if config_path is not None:
        environment["RIDGE_CONFIG"] = str(config_path)
    return environment


def run_ridge(
    *arguments: Argument,
    config_path: Path | None = None,
    exit_code: int | None = 0,
    stdin: bytes = b"",
    cwd: Path | None = None,
    program: Path = RIDGE,
) -> subprocess.CompletedProcess[bytes]:
    """Runs `ridge` and asserts its exit code, unless `exit_code` is None."""
    result = subprocess.run(
        make_command(*arguments, program=program),
        input=stdin,
        capture_output=True,
        cwd=cwd,
        env=make_environment(config_path),
        timeout=COMMAND_TIMEOUT_S,
    )
    assert exit_code in (None, result.returncode), (
        f"ridge {arguments[:20]} exited with {result.returncode}, expected {exit_code}\n"
        f"stderr: {result.stderr[-4000:].decode(errors='replace')}\n"
        f"stdout: {result.stdout[-2000:].decode(errors='replace')}"
    )
    return result


def parse_json_lines(output: bytes) -> list[JsonObject]:
    return [json.loads(line) for line in output.decode().splitlines()]


def wait_until(
    predicate: Callable[[], object], description: str, timeout_s: float = 120, interval_s: float = 0.05
) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s waiting until {description}"
        time.sleep(interval_s)


@contextlib.contextmanager
def repeat_in_background(action: Callable[[], None], interval_s: float = 0) -> Iterator[None]:
    """Calls `action` in a loop on another thread, and raises its exception at the end."""
    is_stopping = threading.Event()

    def repeat_action() -> None:
        while not is_stopping.wait(interval_s):
            action()

    with ThreadPoolExecutor() as executor:
        future = executor.submit(repeat_action)
        try:
            yield
        finally:
            is_stopping.set()
        future.result()


class Cluster:
    """A local cluster in `directory`. `close` ends its mounts, background commands and nodes."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config_path = directory / "ridge.toml"
        self.environment = make_environment(self.config_path)
        self._mount_points: list[Path] = []
        self._processes: list[subprocess.Popen[bytes]] = []

    def run(
        self, *arguments: Argument, exit_code: int | None = 0, stdin: bytes = b"", cwd: Path | None = None
    ) -> subprocess.CompletedProcess[bytes]:
        return run_ridge(*arguments, config_path=self.config_path, exit_code=exit_code, stdin=stdin, cwd=cwd)

    def run_json(
        self, *arguments: Argument, exit_code: int | None = 0, stdin: bytes = b""
    ) -> list[JsonObject]:
        return parse_json_lines(self.run("--json", *arguments, exit_code=exit_code, stdin=stdin).stdout)

    def spawn(self, *arguments: Argument, **popen_options: Any) -> subprocess.Popen[bytes]:
        """Starts `ridge` in the background."""
        process = subprocess.Popen(make_command(*arguments), env=self.environment, **popen_options)
        self._processes.append(process)
        return process

    def run_local(self, action: str, *arguments: Argument) -> None:
        """Runs `ridge local ACTION DIR ARGUMENTS`, such as run_local("kill", "storage-0")."""
        self.run("local", action, self.directory, *arguments)

    def list_nodes(self) -> dict[str, JsonObject]:
        return {node["name"]: node for node in self.run_json("local", "list", self.directory)}

    def get_status(self) -> JsonObject:
        return self.run_json("status")[0]

    def get_layout(self, path: str) -> JsonObject:
        return self.run_json("layout", f"ridge:{path}")[0]

    def write_file(self, path: str, contents: bytes) -> None:
        self.run("cp", "-", f"ridge:{path}", stdin=contents)

    def read_file(self, path: str) -> bytes:
        return self.run("cat", f"ridge:{path}").stdout

    def wait_for_resync(self) -> None:
        self.run("resync", "wait", "--timeout", "4m")

    def restore_backup(self, backup_path: Path) -> None:
        """Replaces the data of meta-0, which must be the only metadata node, and restarts all nodes."""
        self.run_local("wipe", "meta-0")
        self.run_local("down")
        run_ridge("backup", "restore", backup_path, "--config", self.directory / "node.toml",
                  "--name", "meta-0", "--data", self.directory / "meta-0")
        self.run_local("up")
        self.run("repair", "wait", "--timeout", "2m")

    def mount(self, *options: Argument) -> Path:
        """Mounts the store on a new directory, and returns that directory."""
        mount_point = self.directory.with_name(f"{self.directory.name}-mount-{len(self._mount_points)}")
        mount_point.mkdir()
        self._mount_points.append(mount_point)
        self.run("mount", *options, mount_point)
        return mount_point

    def read_log_tails(self, line_count: int = 15) -> str:
        tails = []
        for log_path in sorted(self.directory.glob("logs/*.log")):
            lines = log_path.read_text(errors="replace").splitlines()[-line_count:]
            tails += [f"{log_path.stem}: {line}" for line in lines]
        return "\n".join(tails)

    def close(self) -> None:
        for process in self._processes:
            process.kill()
            process.wait()
        for mount_point in self._mount_points:
            # It fails for a directory that the test has already unmounted.
            subprocess.run(
                ["fusermount3", "-u", "-z", mount_point], capture_output=True, timeout=COMMAND_TIMEOUT_S
            )
        if (self.directory / "local.toml").exists():
            self.run_local("down")


@contextlib.contextmanager
def manage_cluster(directory: Path) -> Iterator[Cluster]:
    """Stops the cluster at the end, deletes its data, and fails if one of its nodes crashed."""
    cluster = Cluster(directory)
    try:
        yield cluster
    finally:
        cluster.close()
        print(cluster.read_log_tails())  # pytest shows it only for a failed test.
        for pattern in ("meta-*", "storage-*"):
            for data_directory in directory.glob(pattern):
                shutil.rmtree(data_directory, ignore_errors=True)
    for log_path in directory.glob("logs/*.log"):
        log_text = log_path.read_text(errors="replace")
        assert not CRASH_PATTERN.search(log_text), f"a node crashed; see {log_path}"
