"""What every part of the test needs to know about the cluster, and how it runs `ridge`."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

from history import JsonObject
from workload import Workload

# Only detects hangs. It is above the timeout of the wait commands.
COMMAND_TIMEOUT_S = 420
WAIT_TIMEOUT = "5m"


@dataclass(frozen=True)
class CommandResult:
    exit_code: int
    objects: list[JsonObject]
    stderr: str


@dataclass(frozen=True)
class Deployment:
    build_directory: Path
    config_path: Path
    output_directory: Path
    workload: Workload

    def make_command(self, *arguments: str | int | Path) -> list[str]:
        return [str(self.build_directory / "ridge"), "--config", str(self.config_path), *map(str, arguments)]

    def run(self, *arguments: str | int | Path, paths: list[str] | None = None) -> CommandResult:
        """Runs `ridge --json ARGUMENTS`, on the files `paths` if they are given."""
        file_options = () if paths is None else ("--files-from", "-")
        result = subprocess.run(
            self.make_command("--json", *arguments, *file_options),
            input="".join(f"ridge:{path}\n" for path in paths or []),
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_S,
        )
        objects = [json.loads(line) for line in result.stdout.splitlines()]
        return CommandResult(result.returncode, objects, result.stderr[-2000:].strip())

    def run_checked(self, *arguments: str | int | Path, paths: list[str] | None = None) -> list[JsonObject]:
        result = self.run(*arguments, paths=paths)
        if result.exit_code != 0:
            raise OSError(f"ridge {arguments[:8]} exited with {result.exit_code}: {result.stderr}")
        return result.objects
