"""One command splits mirrors off many files with mixed layouts while clients rewrite them.

RIDGE_SPLIT_FILE_COUNT overrides the number of files.
"""

import concurrent.futures
import os
import random
import re
import threading
import time
from collections.abc import Callable
from pathlib import Path

from file_trees import make_bytes
from harness import Cluster, JsonObject, parse_json_lines

FILE_COUNT = int(os.environ.get("RIDGE_SPLIT_FILE_COUNT", 2000))
POLICIES = {
    "single": ["-N", "1"],
    "parity": ["--ec", "4+2"],
    "double": ["-N", "2"],
    "triple": ["-N", "3"],
    "both": ["-N", "2", "--ec", "2+1"],
    "immediate": ["-N", "2", "--sync", "immediate"],
    "nosync": ["-N", "2"],
    "preferred": ["-N", "2"],
}
NAMES = [str(index) for index in range(FILE_COUNT // len(POLICIES))]


def make_contents(path: str, generation: int) -> bytes:
    return f"{generation} {path} ".encode() + make_bytes(1000, f"{path} {generation}")


class Writer:
    """The only writer of one directory, so it knows the generation of each acknowledged write."""

    def __init__(self, cluster: Cluster, local_directory: Path) -> None:
        self._cluster = cluster
        self._local_directory = local_directory
        self.directory = f"/tree/{local_directory.name}"
        self.generations = dict.fromkeys(NAMES, -1)
        self.has_rewritten = threading.Event()
        local_directory.mkdir()

    def write_files(self, names: list[str]) -> None:
        for name in names:
            self.generations[name] += 2  # An overwrite is a truncation and a write.
            (self._local_directory / name).write_bytes(
                make_contents(f"{self.directory}/{name}", self.generations[name])
            )
        self._cluster.run(
            "cp",
            "--files-from",
            "-",
            f"ridge:{self.directory}",
            stdin="\n".join(names).encode(),
            cwd=self._local_directory,
        )

    def rewrite_until(self, should_stop: threading.Event) -> None:
        generator = random.Random(self.directory)
        try:
            while not should_stop.is_set():
                self.write_files(generator.sample(NAMES, min(len(NAMES) // 2, 250)))
                self.has_rewritten.set()
        finally:
            self.has_rewritten.set()


def check_refusal(result: JsonObject, final_generation: int) -> None:
    """Checks the generations that a refusal gives against the file's policy and its acknowledged writes."""
    policy_name = Path(result["path"]).parent.name
    assert result["result"] == "refused" and policy_name != "preferred", result
    [generation] = map(int, re.findall(r"generation (\d+)", result["reason"]))
    stale_generations = [int(text) for text in re.findall(r"mirror \d+ holds (\d+)", result["reason"])]
    assert len(stale_generations) == {"single": 0, "parity": 0, "nosync": 0, "triple": 2}.get(
        policy_name, 1
    ), result
    assert max(stale_generations, default=0) < generation <= final_generation, result


def check_split(result: JsonObject, final_generation: int) -> int:
    """Checks a split against the layout at its commit, and returns the generation of the new file."""
    assert Path(result["path"]).parent.name not in ("single", "parity", "nosync"), result
    layout = result["previous_layout"]
    generations = {
        mirror["id"]: mirror["generation"] for mirror in layout["mirrors"] if mirror["kind"] == "data"
    }
    split_generation: int = generations.pop(1)
    assert max(generations.values()) == layout["data_generation"] <= final_generation, result
    return split_generation


def test_each_split_is_right_for_its_file_at_its_commit(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(meta_count=3)
    writers = [Writer(cluster, tmp_path / name) for name in POLICIES]
    for writer, policy in zip(writers, POLICIES.values()):
        cluster.run("mkdir", "-p", f"ridge:{writer.directory}")
        cluster.run("policy", "set", f"ridge:{writer.directory}", *policy)
        writer.write_files(NAMES)
    cluster.wait_for_resync()
    cluster.run("mirror", "set", "-r", "--mirror-id", 2, "--flags", "nosync", "ridge:/tree/nosync")
    cluster.run("mirror", "set", "-r", "--mirror-id", 2, "--flags", "prefer", "ridge:/tree/preferred")

    should_stop = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(len(writers)) as executor:
        rewrites = [executor.submit(writer.rewrite_until, should_stop) for writer in writers]
        try:
            for writer in writers:
                writer.has_rewritten.wait()
            start_time = time.monotonic()
            with (tmp_path / "history").open("wb") as history:
                exit_code = cluster.spawn(
                    "mirror", "split", "--json", "-r", "--mirror-id", 1, "ridge:/tree", stdout=history
                ).wait(240)
            print(f"split of {FILE_COUNT} files: {time.monotonic() - start_time:.2f} s")
        finally:
            should_stop.set()
        for rewrite in rewrites:
            rewrite.result()

    results = parse_json_lines((tmp_path / "history").read_bytes())
    generations = {
        f"{writer.directory}/{name}": value
        for writer in writers
        for name, value in writer.generations.items()
    }
    expected_contents = {path: make_contents(path, generation) for path, generation in generations.items()}
    assert exit_code == 3 and sorted(result["path"] for result in results) == sorted(generations)
    for result in results:
        path = result["path"]
        if result["result"] == "ok":
            expected_contents[result["new_path"]] = make_contents(
                path, check_split(result, generations[path])
            )
        else:
            check_refusal(result, generations[path])

    cluster.run("cp", "-r", "ridge:/tree", tmp_path / "tree")
    assert {
        f"/{path.relative_to(tmp_path)}": path.read_bytes() for path in tmp_path.glob("tree/*/*")
    } == expected_contents
    cluster.wait_for_resync()
    cluster.run("mirror", "verify", "-r", "ridge:/tree")
    cluster.run("fsck")
