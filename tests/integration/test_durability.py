"""Data survives server losses and crashes, and a read never returns overwritten bytes."""

import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from file_trees import MIB, describe_tree, hash_file, make_bytes, read_files, write_files, write_large_file
from harness import Cluster, parse_json_lines, wait_until

SYSTEM_HEADERS = Path("/usr/include")
SHARD_SHIFT = 54  # An inode number begins with its shard.


def copy_header_tree(destination: Path) -> None:
    """Copies the C headers, without the C++ libraries that make the size of /usr/include vary so much."""
    ignored = shutil.ignore_patterns("boost", "c++", "llvm*", "clang*", "node*", "*.hpp")
    shutil.copytree(SYSTEM_HEADERS, destination, symlinks=True, ignore=ignored)
    (destination / "header-link").symlink_to("stdio.h")


@pytest.mark.parametrize(
    "policy, loss_count", [(["--ec", "8+2"], 2), (["-N", "2"], 1)], ids=["8+2", "mirrored"]
)
def test_tree_and_large_file_survive_server_loss(
    start_cluster: Callable[..., Cluster], tmp_path: Path, policy: list[str], loss_count: int
) -> None:
    cluster = start_cluster(storage_count=16)
    copy_header_tree(tmp_path / "include")
    write_large_file(tmp_path / "large", 150 * MIB + 17)
    cluster.run("policy", "set", "ridge:/", *policy)
    cluster.run("cp", "-r", tmp_path / "include", tmp_path / "large", "ridge:/")
    cluster.wait_for_resync()
    status = cluster.get_status()
    assert (status["stale_file_count"], status["unprotected_file_count"]) == (0, 0)
    layout = cluster.get_layout("/large")
    assert layout["fault_tolerance"] == loss_count

    cluster.run_local("wipe", *layout["mirrors"][0]["servers"][:loss_count])
    (tmp_path / "result").mkdir()
    cluster.run("cp", "-r", "ridge:/include", "ridge:/large", tmp_path / "result")
    assert describe_tree(tmp_path / "result/include") == describe_tree(tmp_path / "include")
    assert hash_file(tmp_path / "result/large") == hash_file(tmp_path / "large")
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("policy", [["--ec", "4+2"], ["-N", "2"]], ids=["4+2", "mirrored"])
def test_read_fails_instead_of_returning_overwritten_bytes(
    start_cluster: Callable[..., Cluster], policy: list[str]
) -> None:
    cluster = start_cluster(storage_count=8)
    cluster.run("policy", "set", "ridge:/", *policy)
    old_contents, new_contents = make_bytes(MIB, "old"), make_bytes(MIB, "new")
    cluster.write_file("/file", old_contents)
    cluster.wait_for_resync()
    cluster.run("resync", "pause")
    cluster.write_file("/file", new_contents)
    primary, other = cluster.get_layout("/file")["mirrors"]
    assert (primary["state"], other["state"]) == ("in-sync", "stale")
    for paths in ([], ["ridge:/"]):
        assert b"timeout" in cluster.run("resync", "wait", "--timeout", "300ms", *paths, exit_code=1).stderr

    cluster.run_local("kill", *primary["servers"])
    result = cluster.run("cat", "ridge:/file", exit_code=3)
    assert result.stdout == b""
    assert any(name.encode() in result.stderr for name in primary["servers"])
    assert [(file["path"], file["state"]) for file in cluster.run_json("lost", "list")] == [
        ("/file", "unavailable")
    ]

    cluster.run_local("start", *primary["servers"])
    assert cluster.read_file("/file") == new_contents
    cluster.run("resync", "resume")
    cluster.run("resync", "wait", "ridge:/file")
    assert {mirror["state"] for mirror in cluster.get_layout("/file")["mirrors"]} == {"in-sync"}


class Burst:
    """Uploads files whose names come in two halves, so that a fault always hits an unfinished burst."""

    def __init__(self, cluster: Cluster, directory: Path, file_count: int) -> None:
        self.contents = write_files(directory, file_count)
        names = [f"{name}\n".encode() for name in self.contents]
        half_count = file_count // 2
        self._second_half = b"".join(names[half_count:])
        cluster.run("mkdir", "ridge:/burst")
        self._output_path = directory.with_name("output")
        with self._output_path.open("wb") as output:
            self.process = cluster.spawn(
                "cp",
                "--json",
                "--files-from",
                "-",
                "ridge:/burst",
                cwd=directory,
                stdin=subprocess.PIPE,
                stdout=output,
                bufsize=0,
            )
        assert self.process.stdin is not None
        self.process.stdin.write(b"".join(names[:half_count]))
        wait_until(lambda: self._output_path.stat().st_size > 0, "a file is acknowledged", interval_s=0.001)

    def finish(self) -> int:
        self.process.communicate(self._second_half, timeout=240)
        return self.process.returncode

    def list_acknowledged_names(self) -> set[str]:
        output = self._output_path.read_bytes()
        results = parse_json_lines(output[: output.rfind(b"\n") + 1])
        return {result["source"] for result in results if result["result"] == "ok"}


def test_acknowledged_files_survive_sigkill_of_every_process(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(storage_count=12, meta_count=3)
    burst = Burst(cluster, tmp_path / "source", 10000)
    cluster.run_local("kill", *cluster.list_nodes())
    burst.process.kill()
    burst.process.wait()
    cluster.run_local("up")
    wait_until(lambda: cluster.get_status()["unprotected_file_count"] == 0, "resync has finished unprompted")
    cluster.run("cp", "-r", "ridge:/burst", tmp_path / "result")
    stored_contents = read_files(tmp_path / "result")
    assert set() < burst.list_acknowledged_names() <= stored_contents.keys()
    assert stored_contents.items() <= burst.contents.items()
    cluster.run("fsck")


@pytest.mark.parametrize(
    "action, role", [("kill", "meta"), ("pause", "meta"), ("kill", "storage"), ("pause", "storage")]
)
def test_writers_see_no_error_when_one_node_fails(
    start_cluster: Callable[..., Cluster], tmp_path: Path, action: str, role: str
) -> None:
    cluster = start_cluster(storage_count=4, meta_count=3)
    burst = Burst(cluster, tmp_path / "source", 6000)
    if role == "meta":
        shard = cluster.run_json("stat", "ridge:/burst")[0]["inode"] >> SHARD_SHIFT
        [node] = [
            replica["node"]
            for replica in cluster.run_json("metadata", "replicas")
            if (replica["shard"], replica["role"]) == (shard, "leader")
        ]
    else:
        node = cluster.get_layout(f"/burst/{burst.list_acknowledged_names().pop()}")["mirrors"][0]["servers"][
            0
        ]
    cluster.run_local(action, node)
    assert burst.finish() == 0
    if role == "storage":
        cluster.run_local("start", node)
    cluster.wait_for_resync()
    cluster.run("cp", "-r", "ridge:/burst", tmp_path / "result")
    assert read_files(tmp_path / "result") == burst.contents
