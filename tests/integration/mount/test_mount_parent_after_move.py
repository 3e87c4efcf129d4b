"""`getcwd` and `..` of a working directory that another client has moved, after a use of its new path."""

import contextlib
import os
import time
from pathlib import Path
from typing import Iterator

import pytest
from harness import repeat_in_background
from known_issues import check_outcome, mark_known_issue
from mount_support import mount_without_caller_access, start_python

# Argument: the working directory. After the end of stdin it creates ../output and prints getcwd's result.
WORKER_SCRIPT = """
import os, sys
os.chdir(sys.argv[1])
print("ready")
sys.stdin.read()
open("../output", "w").close()
print(os.getcwd())
"""
OPENER_SCRIPT = """
import os, sys
os.open(sys.argv[1], os.O_PATH)
print("opened")
"""
FIRST_CALLS = {
    "stat": os.stat,
    "access": lambda path: os.access(path, os.R_OK),
    "mkdir": lambda path: os.mkdir(path / "logs"),
    "makedirs": lambda path: path.mkdir(exist_ok=True),
    "chmod": lambda path: path.chmod(0o755),
    "create": lambda path: open(path / "log", "w").close(),
    "failed_open": lambda path: pytest.raises(IsADirectoryError, os.open, path, os.O_WRONLY),
    "failed_create": lambda path: pytest.raises(FileExistsError, open, path, "x"),
    "o_path": lambda path: os.close(os.open(path, os.O_PATH)),
}


@contextlib.contextmanager
def check_parent_after_move(root: Path, other_root: Path) -> Iterator[None]:
    """Starts a worker in staging/run. The body must move that directory to archive/run."""
    (other_root / "staging/run").mkdir(parents=True)
    (other_root / "archive").mkdir()
    with start_python(WORKER_SCRIPT, root / "staging/run") as worker:
        assert worker.stdout.readline() == "ready\n"
        yield
        (root / "archive/run").stat()
        working_directory = Path(worker.communicate("")[0].strip())
        assert worker.returncode == 0
    output_paths = [str(path.relative_to(other_root)) for path in other_root.rglob("output")]
    check_outcome((output_paths, working_directory), (["archive/output"], root / "archive/run"))


@pytest.mark.parametrize(("mode", "first_call", "is_name_cached"), [
    ("noleases", "stat", True),
    ("noleases", "create", False),
    ("noleases", "create", True),
    ("leases", "create", True),
    ("noleases", "mkdir", True),
    ("noleases", "failed_open", False),
    ("noleases", "failed_create", False),
    ("noleases", "o_path", False),
    ("noleases", "o_path", True),
    ("leases", "o_path", False),
    ("leases", "o_path", True),
    ("noleases", "access", False),
    ("noleases", "mkdir", False),
    ("leases", "mkdir", False),
    ("noleases", "makedirs", False),
    ("noleases", "chmod", False),
])
def test_parent_follows_a_move_after_any_first_call(start_cluster, mode: str, first_call: str,
                                                    is_name_cached: bool) -> None:
    cluster = start_cluster(storage_count=2)
    root, other_root = cluster.mount("-o", mode), cluster.mount()
    with check_parent_after_move(root, other_root):
        if is_name_cached:
            (other_root / "archive/run").mkdir()
            (root / "archive/run").stat()
            (other_root / "archive/run").rename(other_root / "archive/previous")
        (other_root / "staging/run").rename(other_root / "archive/run")
        FIRST_CALLS[first_call](root / "archive/run")


@pytest.mark.parametrize("first_call", ["stat", "o_path"])
def test_parent_follows_a_second_move(start_cluster, first_call: str) -> None:
    cluster = start_cluster(storage_count=2)
    root, other_root = cluster.mount("-o", "noleases"), cluster.mount()
    with check_parent_after_move(root, other_root):
        (other_root / "staging/run").rename(other_root / "run")
        if first_call == "stat":
            (root / "run").stat()
        else:
            with start_python(OPENER_SCRIPT, root / "run") as opener:
                assert opener.stdout.readline() == "opened\n"
        (other_root / "run").rename(other_root / "archive/run")


@mark_known_issue("an O_PATH open through a symbolic link or .. detaches a moved directory")
@pytest.mark.parametrize("relative_path", ["archive/link", "staging/../archive/run"])
def test_working_directory_stays_attached_after_an_indirect_o_path_open(start_cluster, relative_path) -> None:
    cluster = start_cluster(storage_count=2)
    root, other_root = cluster.mount(), cluster.mount()
    (other_root / "staging/run").mkdir(parents=True)
    (other_root / "archive").mkdir()
    (other_root / "archive/link").symlink_to("run")
    with contextlib.chdir(root / "staging/run"):
        (other_root / "staging/run").rename(other_root / "archive/run")
        FIRST_CALLS["o_path"](root / relative_path)
        (root / "archive/run").stat()
        check_outcome(os.readlink("/proc/self/cwd"), str(root / "archive/run"))


@mark_known_issue("repeated moves beside a rename detach a working directory", is_deterministic=False)
def test_getcwd_succeeds_in_a_moving_directory(start_cluster) -> None:
    cluster = start_cluster(storage_count=2)
    root, other_root = cluster.mount(), cluster.mount()
    for name in ("first/run", "second", "third/local"):
        (other_root / name).mkdir(parents=True)
    paths = [root / "first/run", root / "second/run"]

    def move_and_restore(source: Path, destination: Path) -> None:
        for arguments in ((source, destination), (destination, source)):
            with contextlib.suppress(OSError):
                os.rename(*arguments)
            time.sleep(0.003)

    errors = set()
    deadline = time.monotonic() + 10
    with (repeat_in_background(lambda: move_and_restore(other_root / "first/run", other_root / "second/run")),
          repeat_in_background(lambda: move_and_restore(root / "third/local", root / "first/local")),
          repeat_in_background(lambda: [os.path.exists(path) for path in paths], 0.001)):
        while not errors and time.monotonic() < deadline:
            for path in paths:
                with contextlib.suppress(OSError), contextlib.chdir(path):
                    time.sleep(0.05)
                    try:
                        os.getcwd()
                    except OSError as error:
                        errors.add(error.strerror)
    check_outcome(errors, set())


@mark_known_issue("an unknown call may not survive a failed move of the directory's node")
def test_parent_follows_a_move_without_caller_access(start_cluster, tmp_path: Path) -> None:
    cluster = start_cluster(storage_count=2)
    other_root = cluster.mount()
    with mount_without_caller_access(cluster, tmp_path / "mount") as root:
        with check_parent_after_move(root, other_root):
            (other_root / "staging/run").rename(other_root / "archive/run")
