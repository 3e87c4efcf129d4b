"""Writes one local cluster for each scenario, killed at a moment when it has the scenario's kinds of record.

test_record_kinds.py checks that this archive and that of write-archive together have every kind.
Run it as root in the foreground, with RIDGE_BUILD_DIRECTORY set to the build of the release.
The scenario purged_sessions takes over 10 minutes, because sessions are purged at that interval.
"""

import argparse
import contextlib
import fcntl
import itertools
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from file_trees import corrupt_stored_bytes  # noqa: E402
from harness import Cluster, wait_until  # noqa: E402
from metadata_log import LogReader  # noqa: E402
from stored_files import describe_tree  # noqa: E402

# The root group stores the directory of each target, so this name is in the archive.
DIRECTORY = Path("/tmp/ridgefs-stored-format-crashes")
CHUNK_SIZE = 8 << 20


class Scenario:
    """The manifest describes the directory `stable`. Other files may be in the middle of a change."""

    def __init__(self, name: str) -> None:
        self.cluster = Cluster(DIRECTORY / name)
        self._process_ids: list[int] = []

    def start_cluster(self, storage_count: int = 3, meta_count: int = 1, pools: tuple[str, ...] = (),
                      capacity: str = "256M") -> None:
        servers = [f"--pool={pool}" for pool in pools] or [f"--storage={storage_count}"]
        self.cluster.run_local("up", *servers, "--meta", meta_count, "--meta-threads", 1,
                               "--shards", 2, "--capacity", capacity, "--failure-delay", "1h")
        self.root = self.mount()
        self.stable = self.root / "stable"
        self.stable.mkdir()
        (self.stable / "file").write_text("file\n" * 1000)

    def mount(self, *options: str) -> Path:
        mount_point = DIRECTORY / f"{self.cluster.directory.name}-mount-{len(self._process_ids)}"
        mount_point.mkdir()
        self._process_ids.append(self.cluster.spawn("mount", "--foreground", *options, mount_point,
                                                    stderr=subprocess.DEVNULL).pid)
        wait_until(mount_point.is_mount, "the store is mounted")
        return mount_point

    def open_and_pause_mount(self, name: str, should_lock: bool = False) -> None:
        path = self.mount() / name
        mount_process_id = self._process_ids[-1]
        # A child of this process would hang when it closes an inherited descriptor of the paused mount.
        with path.open() as file:
            if should_lock:
                fcntl.flock(file, fcntl.LOCK_EX)
            self._process_ids.append(subprocess.Popen(["sleep", "infinity"], stdin=file).pid)
        os.kill(mount_process_id, signal.SIGSTOP)

    def start_loop(self, step: Callable[[int], object]) -> None:
        process_id = os.fork()
        if process_id == 0:
            for index in itertools.count():
                with contextlib.suppress(OSError, AssertionError):
                    step(index)
        self._process_ids.append(process_id)

    def write_manifest(self) -> None:
        (self.cluster.directory / "manifest.json").write_text(json.dumps(describe_tree(self.stable)))

    def wait_for_keys(self, kinds: str, trigger: Callable[[], object] = lambda: None) -> LogReader:
        """Returns a reader that has stopped at the first batch from now on that leaves all of the keys.

        `kinds` has results of `get_key_kind`, separated by spaces.
        """
        reader = LogReader(self.cluster.directory)
        reader.read_all_batches()
        trigger()
        deadline = time.monotonic() + (900 if kinds == "m" else 120)
        while missing_kinds := set(kinds.split()) - reader.list_key_kinds():
            assert time.monotonic() < deadline, f"the log lacks the keys {sorted(missing_kinds)}"
            if not reader.read_batch():
                time.sleep(0.01)
        return reader

    def crash_with_keys(self, kinds: str, trigger: Callable[[], object] = lambda: None) -> None:
        """Some keys exist for less time than a kill takes, so this also drops the later batches."""
        reader = self.wait_for_keys(kinds, trigger)
        self.cluster.run_local("kill", *self.cluster.list_nodes())
        reader.drop_unread_batches()

    def close(self) -> None:
        for process_id in self._process_ids:
            os.kill(process_id, signal.SIGKILL)
        for mount_point in DIRECTORY.glob(f"{self.cluster.directory.name}-mount-*"):
            subprocess.run(["fusermount3", "-uqz", mount_point])
        self.cluster.close()


def write_sparse_file(path: Path, chunk_count: int) -> None:
    with path.open("wb", buffering=0) as file:
        for index in range(chunk_count):
            os.pwrite(file.fileno(), b"chunk", index * CHUNK_SIZE)


def write_sessions(scenario: Scenario) -> None:
    """Open, locked, leased and unlinked files of running and expired clients."""
    scenario.start_cluster()
    root, stable = scenario.root, scenario.stable
    os.setxattr(stable / "file", "user.units", b"kelvin")
    scenario.cluster.run("quota", "set", "ridge:/stable", "--files", 100)
    for name in ("expired", "locked", "unlinked", "truncated"):
        (root / name).write_text(name)
    leasing_root = scenario.mount("-o", "leases")
    scenario.start_loop(lambda _: (os.stat(leasing_root / "stable/file"), time.sleep(0.1)))
    scenario.open_and_pause_mount("expired")
    scenario.open_and_pause_mount("locked", should_lock=True)
    scenario.wait_for_keys("k")
    subprocess.run(["flock", root / "locked", "true"], check=True)
    os.open(stable, os.O_RDONLY)
    os.open(root / "unlinked", os.O_RDONLY)
    (root / "unlinked").unlink()
    fcntl.flock(os.open(stable / "file", os.O_RDONLY), fcntl.LOCK_EX)
    (stable / "shared").write_text("shared")
    os.open(leasing_root / "stable/shared", os.O_RDWR)
    for _ in range(2):
        with (stable / "shared").open("a") as file:
            file.write("more")
    scenario.cluster.wait_for_resync()
    os.open(root / "truncated", os.O_WRONLY | os.O_TRUNC)
    scenario.write_manifest()
    scenario.crash_with_keys("a e g h i j k l n nt o q r s tl tl:inode tm u w x B G I K M O S T")


def write_backlog(scenario: Scenario) -> None:
    """Patches that await resync and a fold, and a change log with one copy."""
    scenario.start_cluster()
    cluster, stable = scenario.cluster, scenario.stable
    with (stable / "patched").open("wb", buffering=0) as file:
        os.pwrite(file.fileno(), b"patched\n" * 10000, CHUNK_SIZE)
        os.fsync(file.fileno())
        cluster.wait_for_resync()
        cluster.run("backup", "create", cluster.directory / "backup")
        cluster.run("resync", "pause")
        os.pwrite(file.fileno(), b"patch" * 4000, CHUNK_SIZE + 100)
    scenario.write_manifest()
    cluster.run_local("kill", "storage-1", "storage-2")
    scenario.start_loop(lambda _: ((scenario.root / "new").write_text("new"), time.sleep(1)))
    scenario.crash_with_keys("f y z C F Q W")


def write_colocation(scenario: Scenario) -> None:
    """One mirror's parity shares a server with another mirror."""
    scenario.start_cluster(storage_count=4)
    scenario.cluster.run("policy", "set", "ridge:/stable", "-N", 2, "--ec", "1+1")
    scenario.cluster.run_local("kill", "storage-3")
    scenario.cluster.run("server", "fail", "storage-3")
    (scenario.stable / "colocated").write_text("colocated")
    scenario.write_manifest()
    scenario.crash_with_keys("Hf N")


def write_displacement(scenario: Scenario) -> None:
    """A repair has put a blob outside of its pool."""
    scenario.start_cluster(pools=("flash:3", "disk:1"))
    cluster = scenario.cluster
    cluster.run("policy", "set", "ridge:/stable", "--ec", "2+1")
    (scenario.stable / "displaced").write_text("displaced\n" * 30000)
    scenario.write_manifest()
    cluster.wait_for_resync()
    cluster.run_local("wipe", "storage-0")
    cluster.run("server", "fail", "storage-0")
    cluster.run("repair", "wait", "--timeout", "2m")
    scenario.crash_with_keys("tg")


def write_rename(scenario: Scenario) -> None:
    """Renames across shards. Each file has its own name as its contents."""
    scenario.start_cluster()
    directories = [scenario.root / f"renamed-{index}" for index in range(2)]
    for directory in directories:
        scenario.cluster.run("mkdir", f"ridge:/{directory.name}")
    while len({directory.stat().st_ino >> 54 for directory in directories}) == 1:
        directories[1].rmdir()
        directories[1].mkdir()
    scenario.write_manifest()
    for name in "abcd":
        (directories[0] / name).write_text(name)
        root = scenario.mount()
        scenario.start_loop(lambda index: os.rename(root / f"renamed-{index % 2}/{name}",
                                                    root / f"renamed-{1 - index % 2}/{name}"))
    scenario.crash_with_keys("c p")


def write_split(scenario: Scenario) -> None:
    """The split of a file with many chunks."""
    scenario.start_cluster()
    write_sparse_file(scenario.root / "split", 1000)
    scenario.cluster.wait_for_resync()
    scenario.write_manifest()
    scenario.crash_with_keys("P", lambda: scenario.cluster.spawn("mirror", "split", "--mirror-id", 2,
                                                                 "ridge:/split"))


def write_deletion(scenario: Scenario) -> None:
    """The deletion of a file with many chunks, and deletions that await a server."""
    scenario.start_cluster()
    scenario.cluster.run("policy", "set", "ridge:/", "--trash", 0)
    write_sparse_file(scenario.root / "deleted", 1000)
    write_sparse_file(scenario.root / "parked", 20)
    scenario.write_manifest()
    scenario.cluster.wait_for_resync()
    scenario.cluster.run_local("kill", scenario.cluster.get_layout("/parked")["mirrors"][0]["servers"][0])
    scenario.wait_for_keys("Y", (scenario.root / "parked").unlink)
    scenario.crash_with_keys("D X Y", (scenario.root / "deleted").unlink)


def write_reservation(scenario: Scenario) -> None:
    """A create that has lost a race with the replacement of its directory."""
    scenario.start_cluster()
    scenario.write_manifest()
    path, other_path = scenario.root / "contended", scenario.mount() / "contended"
    scenario.start_loop(lambda index: other_path.mkdir() if index % 2 else other_path.rename(
        other_path.with_name(f"replaced-{index}")))
    scenario.start_loop(lambda index: (os.close(os.open(path / str(index), os.O_CREAT | os.O_WRONLY)),
                                       time.sleep(0.003)))
    scenario.crash_with_keys("v")


def write_override(scenario: Scenario) -> None:
    """Two of three nodes are destroyed, and shard 2 has not been overridden yet."""
    scenario.start_cluster(meta_count=3)
    cluster = scenario.cluster
    scenario.write_manifest()
    cluster.wait_for_resync()
    cluster.run("metadata", "wait")
    cluster.run_local("kill", "meta-0")
    cluster.run_local("wipe", "meta-1", "meta-2")
    cluster.run_local("start", "meta-0")
    wait_until(lambda: cluster.run("metadata", "replicas", exit_code=None).returncode == 0, "meta-0 answers")
    for shard_id in (0, 1):
        cluster.run("--config", cluster.directory / "node.toml", "metadata", "override", "meta-0",
                    "--shard", shard_id, "--sole-voter", "--accept-data-loss")
    scenario.crash_with_keys("b d")


def write_failed_save(scenario: Scenario) -> None:
    """An append that no target has room for, whose failure no call has reported."""
    scenario.start_cluster(capacity="8M")
    (scenario.root / "limited").mkdir()
    (scenario.root / "limited/log").write_text("saved")
    program = f"import os; os.write(os.open('log', os.O_WRONLY | os.O_APPEND), bytes({CHUNK_SIZE - 4096}))"
    subprocess.run([sys.executable, "-c", program], cwd=scenario.root / "limited", check=True)
    wait_until(lambda: scenario.cluster.run("lost", "list", exit_code=None).stdout, "the file is listed")
    scenario.write_manifest()
    scenario.crash_with_keys("A nf")


def write_tree(scenario: Scenario) -> None:
    scenario.start_cluster()
    for index in range(8):
        (scenario.root / f"tree/{index}").mkdir(parents=True)
        (scenario.root / f"tree/{index}/file").write_text("file")
    scenario.cluster.wait_for_resync()
    scenario.write_manifest()


def write_tree_job(scenario: Scenario) -> None:
    """A recursive removal that has just started."""
    write_tree(scenario)
    scenario.crash_with_keys("tj tw", lambda: scenario.cluster.spawn("rm", "-r", "ridge:/tree"))


def write_quota_count(scenario: Scenario) -> None:
    """A tree that has moved below a quota, and is not counted there yet."""
    write_tree(scenario)
    (scenario.root / "limited").mkdir()
    scenario.cluster.run("quota", "set", "ridge:/limited", "--files", 50)
    scenario.crash_with_keys("q nu", lambda: scenario.cluster.spawn("mv", "ridge:/tree", "ridge:/limited"))


def write_lifecycle(scenario: Scenario) -> None:
    """A use that one rule has yet to record, and another rule that has yet to find its files."""
    write_tree(scenario)
    cluster = scenario.cluster
    # The shortest delay of all rules sets the interval at which files are visited.
    (scenario.root / "empty").mkdir()
    cluster.run("lifecycle", "set", "ridge:/empty", "--convert-after", "1m", "-N", 3)
    cluster.run("lifecycle", "set", "ridge:/stable", "--expire-after", "3650d")
    scenario.wait_for_keys("tL")
    scenario.wait_for_keys("tU", lambda: cluster.read_file("/stable/file"))
    scenario.crash_with_keys("tL tR tU tW", lambda: cluster.spawn("lifecycle", "set", "ridge:/tree",
                                                                  "--convert-after", "1s", "-N", 3))


def write_restore(scenario: Scenario) -> None:
    """A restored node that has not started yet."""
    scenario.start_cluster()
    cluster = scenario.cluster
    scenario.write_manifest()
    cluster.wait_for_resync()
    cluster.run("backup", "create", cluster.directory / "backup")
    cluster.run_local("kill", *cluster.list_nodes())
    cluster.run_local("wipe", "meta-0")
    cluster.run("--config", cluster.directory / "node.toml", "backup", "restore",
                cluster.directory / "backup", "--name", "meta-0", "--data", cluster.directory / "meta-0")


def write_damaged_blob(scenario: Scenario) -> None:
    """A blob that scrub has found corrupt, and that is not repaired yet."""
    scenario.start_cluster(storage_count=2)
    cluster = scenario.cluster
    (scenario.stable / "corrupt").write_text("corrupt blob")
    scenario.write_manifest()
    cluster.wait_for_resync()
    cluster.run_local("kill", "storage-1")
    assert corrupt_stored_bytes(cluster.directory / "storage-0", b"corrupt blob") == 1
    cluster.run("scrub", "start", exit_code=None)
    wait_until((cluster.directory / "storage-0/target-0/damaged").exists, "the damage is recorded")
    scenario.crash_with_keys("H")


def write_damaged_thread(scenario: Scenario, file_pattern: str, marker_name: str) -> None:
    """Without the other nodes, meta-0 cannot discard its damaged data. Five nodes also have witnesses."""
    scenario.start_cluster(storage_count=2, meta_count=5)
    cluster = scenario.cluster
    thread_directory = cluster.directory / "meta-0/thread-0"
    scenario.write_manifest()
    cluster.wait_for_resync()
    cluster.run("metadata", "wait")
    wait_until((thread_directory / "disk-sequence").exists, "meta-0 has a disk sequence")
    wait_until((cluster.directory / "storage-0/target-0/witness").exists, "storage-0 is a witness")
    cluster.run_local("kill", *cluster.list_nodes())
    with max(thread_directory.glob(file_pattern)).open("r+b") as file:
        file.write(b"damage")
    cluster.spawn("local", "start", cluster.directory, "meta-0")
    wait_until((thread_directory / marker_name).exists, f"the thread has the file {marker_name}")
    cluster.run_local("kill", "meta-0")


def write_damaged_log(scenario: Scenario) -> None:
    write_damaged_thread(scenario, "log/*.log", "damaged")


def write_damaged_store(scenario: Scenario) -> None:
    write_damaged_thread(scenario, "store/CURRENT", "rebuilding")


def write_purged_sessions(scenario: Scenario) -> None:
    """The data of the first release after an upgrade. Its sessions are old enough to be purged."""
    scenario.cluster.directory.mkdir()
    subprocess.run(["tar", "--extract", "--file", Path(__file__).with_name("0.1.0.tar.xz"),
                    "-C", scenario.cluster.directory], check=True)
    scenario.cluster.run_local("up")
    scenario.stable = scenario.mount() / "parity"
    scenario.stable = scenario.stable.rename(scenario.stable.with_name("stable"))
    scenario.write_manifest()
    scenario.crash_with_keys("m")


SCENARIOS = {function.__name__.removeprefix("write_"): function for function in (
    write_sessions, write_backlog, write_colocation, write_displacement, write_rename, write_split,
    write_deletion, write_reservation, write_override, write_failed_save, write_tree_job, write_quota_count,
    write_lifecycle, write_restore, write_damaged_blob, write_damaged_log, write_damaged_store,
    write_purged_sessions)}


def run_scenario(name: str) -> None:
    with contextlib.closing(Scenario(name)) as scenario:
        SCENARIOS[name](scenario)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path, metavar="ARCHIVE.tar.xz")
    parser.add_argument("--keep", nargs="+", default=[], choices=SCENARIOS, metavar="SCENARIO",
                        help="copy these scenarios from the existing archive instead of running them")
    arguments = parser.parse_args()
    archive, names = arguments.archive, [name for name in SCENARIOS if name not in arguments.keep]
    DIRECTORY.mkdir()
    try:
        if arguments.keep:
            subprocess.run(["tar", "--extract", "--file", archive, "-C", DIRECTORY, *arguments.keep],
                           check=True)
        processes = [multiprocessing.Process(target=run_scenario, args=[name]) for name in names]
        for process in processes:
            process.start()
        for process in processes:
            process.join()
        failed_names = [name for name, process in zip(names, processes) if process.exitcode != 0]
        assert not failed_names, f"the scenarios {failed_names} have failed"
        subprocess.run(["tar", "--create", "--xz", "--sparse", "--file", archive, "-C", DIRECTORY,
                        "--numeric-owner", "--exclude=logs", "--exclude=run", "--exclude=LOG*",
                        "--exclude=reserve", "--exclude=start-reserve", *SCENARIOS], check=True)
    finally:
        shutil.rmtree(DIRECTORY)


if __name__ == "__main__":
    main()
