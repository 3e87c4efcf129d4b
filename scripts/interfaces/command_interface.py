"""The jobs through `ridge` commands. Each time includes starting the process and connecting."""

import json
import os
import tempfile
from pathlib import Path

from cluster import run_ridge
from interface import Files, Interface
from mount_interface import verify_blocks, write_blocks

# The local side of a copy is in memory, so that it does not compete for the cluster's disk.
MEMORY_DIRECTORY = "/dev/shm"


class CommandInterface(Interface):
    def write_files(self, directory: str, files: Files) -> None:
        with tempfile.TemporaryDirectory(dir=MEMORY_DIRECTORY) as local_root:
            for path, contents in files.items():
                Path(local_root + path).parent.mkdir(parents=True, exist_ok=True)
                write_blocks(local_root + path, [contents])
            with self.measure_time():
                run_ridge("cp", "-r", local_root + directory, f"ridge:{os.path.dirname(directory)}")

    def verify_files(self, directory: str, files: Files) -> bool:
        with tempfile.TemporaryDirectory(dir=MEMORY_DIRECTORY) as local_root:
            with self.measure_time():
                run_ridge("cp", "-r", f"ridge:{directory}", f"{local_root}/copy")
            return all(verify_blocks(f"{local_root}/copy{path.removeprefix(directory)}", [contents])
                       for path, contents in files.items())

    def sum_listed_sizes(self, directory: str) -> int:
        with self.measure_time():
            output = run_ridge("ls", "--json", f"ridge:{directory}")
        return sum(json.loads(line)["size"] for line in output.splitlines())

    def count_files_recursively(self, directory: str) -> int:
        with self.measure_time():
            return run_ridge("find", f"ridge:{directory}").count(b"\n")

    def remove_tree(self, directory: str) -> None:
        with self.measure_time():
            run_ridge("rm", "-r", f"ridge:{directory}")

    def write_stream(self, path: str, blocks: list[bytes]) -> None:
        with tempfile.TemporaryDirectory(dir=MEMORY_DIRECTORY) as local_root:
            write_blocks(f"{local_root}/file", blocks)
            with self.measure_time():
                run_ridge("cp", f"{local_root}/file", f"ridge:{path}")

    def verify_stream(self, path: str, blocks: list[bytes]) -> bool:
        with tempfile.TemporaryDirectory(dir=MEMORY_DIRECTORY) as local_root:
            with self.measure_time():
                run_ridge("cp", f"ridge:{path}", f"{local_root}/file")
            return verify_blocks(f"{local_root}/file", blocks)

    def read_sizes(self, paths: list[str]) -> list[int]:
        with self.measure_time():
            return [json.loads(run_ridge("stat", "--json", f"ridge:{path}"))["size"] for path in paths]
