"""What a batch job does without a key, how its load is shown, and what a refusal tells its user."""

import os
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from harness import COMMAND_TIMEOUT_S, RIDGE, Argument, Cluster, parse_json_lines, wait_until

USER_ID = 65534

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")


@pytest.fixture
def public_directory() -> Iterator[Path]:
    """Has the program and a mount point, and any user may search it."""
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        directory.chmod(0o755)
        (directory / "mount").mkdir()
        shutil.copy(RIDGE, directory / "ridge")
        yield directory
        subprocess.run(["fusermount3", "-u", "-z", directory / "mount"], capture_output=True)


@requires_root
def test_job_waits_for_its_checkpoint_without_a_key(start_cluster: Callable[..., Cluster],
                                                    public_directory: Path) -> None:
    cluster = start_cluster(storage_count=2)
    root = public_directory / "mount"
    cluster.run("mount", root)

    def run_as_user(*arguments: Argument, exit_code: int = 0) -> subprocess.CompletedProcess[bytes]:
        result = subprocess.run([public_directory / "ridge", *map(str, arguments)], user=USER_ID,
                                group=USER_ID, extra_groups=[], env={}, cwd=root, capture_output=True,
                                timeout=COMMAND_TIMEOUT_S)
        assert result.returncode == exit_code, result.stderr
        return result

    cluster.run("resync", "pause")
    (root / "run/step").mkdir(parents=True)
    for name in ("run/step/a.nc", "run/b.nc", "private"):
        (root / name).write_bytes(b"x" * 100_000)
    (root / "private").chmod(0o600)
    result = run_as_user("resync", "wait", "run", "--timeout", "2s", exit_code=1)
    assert b"not yet protected" in result.stderr
    cluster.run("resync", "resume")
    rows = parse_json_lines(run_as_user("--json", "resync", "wait", "run").stdout)
    assert [(row["path"], row["result"]) for row in rows] == [("/run", "ok")]
    assert all(cluster.get_layout(path)["fault_tolerance"] == 1 for path in ("/run/b.nc", "/run/step/a.nc"))
    layouts = parse_json_lines(run_as_user("--json", "layout", "run/b.nc").stdout)
    assert layouts == [cluster.get_layout("/run/b.nc")]
    assert parse_json_lines(run_as_user("--json", "quota", "get", "run").stdout)[0]["used_bytes"] == 200_000
    assert b"lacks read permission" in run_as_user("layout", "private", exit_code=3).stderr
    # As with a user key, a wait needs only search permission.
    rows = parse_json_lines(run_as_user("--json", "resync", "wait", "private").stdout)
    assert [(row["path"], row["result"]) for row in rows] == [("/private", "ok")]
    run_as_user("resync", "wait", "missing", exit_code=3)
    for name in ("single", "closed/single"):
        cluster.run("mkdir", "-p", "ridge:/scratch/closed")
        cluster.run("mirror", "create", "-N", 1, f"ridge:/scratch/{name}")
        (root / "scratch" / name).write_bytes(b"x")
    (root / "scratch/closed").chmod(0o700)
    rows = parse_json_lines(run_as_user("--json", "resync", "wait", "scratch", exit_code=3).stdout)
    assert sorted(row["path"] for row in rows) == ["/scratch/closed", "/scratch/single"]
    cluster.run_local("kill", "storage-0")
    run_as_user("resync", "wait", "run", "--timeout", "2s", exit_code=1)


def test_permission_errors_name_the_path_and_the_permission(
    shared_cluster: Cluster, shared_mounts: tuple[Path, Path], store_directory: str, tmp_path: Path
) -> None:
    directory = shared_mounts[0] / store_directory[1:]
    (directory / "closed/inner").mkdir(parents=True)
    (directory / "closed").chmod(0o700)
    (directory / "private").touch(0o600)
    shared_cluster.run("key", "create", "--config", shared_cluster.directory / "node.toml", "--role", "user",
                       "--uid", 4321, "--gid", 4321, tmp_path / "user.toml")
    for command, name, expected in (
        ("cat", "private", "uid 4321 lacks read permission on the file"),
        ("mkdir", "new", "uid 4321 lacks write permission on the directory"),
        ("rm", "private", "uid 4321 lacks write permission on the directory"),
        ("stat", "closed/inner/file", f"cannot search {store_directory}/closed: "),
    ):
        path = f"ridge:{store_directory}/{name}"
        result = shared_cluster.run("--config", tmp_path / "user.toml", command, path, exit_code=3)
        error = result.stderr.decode()
        assert path in error and expected in error and "inode" not in error


def test_top_attributes_load_to_client_user_and_job(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=1)
    path = cluster.mount() / "output"
    # The shell outlives its request, as a job's process does.
    with subprocess.Popen(["sh", "-c", 'printf 12345 > "$0"; read line', path], stdin=subprocess.PIPE,
                          env={"SLURM_JOB_ID": "71"}):
        wait_until(lambda: any(row["written_bytes"] == 5 for row in cluster.run_json("top")[0]["jobs"]),
                   "the mount has reported")
    subprocess.run([RIDGE, "cat", "ridge:/output"], env=cluster.environment | {"SLURM_JOB_ID": '7"2'},
                   check=True)
    [load] = cluster.run_json("top")
    jobs = {row["job"]: (row["read_bytes"], row["written_bytes"]) for row in load["jobs"]}
    assert jobs == {"71": (0, 5), '7"2': (5, 0)}
    assert [row["client"] for row in load["clients"]] == [socket.gethostname()]
    assert [(row["uid"], row["mean_latency_ms"] > 0) for row in load["users"]] == [(os.geteuid(), True)]
    assert b"\n71 " in cluster.run("top").stdout
