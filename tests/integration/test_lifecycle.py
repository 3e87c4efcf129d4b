"""Lifecycle rules on real processes."""

import os
import signal
import subprocess
import time

import pytest
from file_trees import MIB, make_bytes, read_files, write_files
from harness import manage_cluster, repeat_in_background, wait_until
from test_backup import restore_node
from test_monitoring import get_http_address, scrape_metrics
from test_security import create_user, make_public_directory

CONTENTS = make_bytes(300_000, "lifecycle")
TO_DISK = ("--convert-after", "1s", "--ec", "2+1", "--pool", "disk")


@pytest.fixture
def cluster(tmp_path_factory):
    with manage_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        cluster.run_local("up", "--pool", "flash:3", "--pool", "disk:4", "--meta", 1, "--meta-threads", 1,
                          "--shards", 3, "--capacity", "32M")
        cluster.run("policy", "set", "ridge:/", "-N", 2)
        cluster.run("mkdir", "ridge:/runs")
        yield cluster


def get_rule(cluster, path="/runs"):
    return cluster.run_json("lifecycle", "get", f"ridge:{path}")[0]


def list_pools(cluster, path):
    return [mirror["pool"] for mirror in cluster.get_layout(path)["mirrors"]]


def has_file(cluster, path):
    return cluster.run("stat", f"ridge:{path}", exit_code=None).returncode == 0


def wait_for_conversion(cluster, *paths):
    for path in paths:
        wait_until(lambda: list_pools(cluster, path) == ["disk", "disk"], f"{path} is converted")


def wait_for_expiry(cluster, *paths):
    for path in paths:
        wait_until(lambda: not has_file(cluster, path), f"{path} has expired")


def wait_for_error(cluster, text, path="/runs"):
    wait_until(lambda: text in (get_rule(cluster, path)["last_error"] or ""), f"the rule reports {text!r}")
    assert b"\\n" not in cluster.run("lifecycle", "get", f"ridge:{path}").stdout


def fill_pool(cluster, pool):
    cluster.run("mkdir", "ridge:/filler")
    cluster.run("policy", "set", "ridge:/filler", "-N", 1, "--pool", pool, "--trash", 0)
    for size in (4 * MIB, 500_000):
        for index in range(1000):
            path = f"ridge:/filler/{size}-{index}"
            if cluster.run("cp", "-", path, stdin=make_bytes(size), exit_code=None).returncode != 0:
                break


def test_rule_converts_existing_future_and_moved_files(cluster):
    cluster.run("mkdir", "-p", "ridge:/runs/old", "ridge:/runs/inner", "ridge:/outside/tree/deep")
    paths = ["/runs/old/a", "/runs/inner/b", "/outside/c", "/outside/kept", "/outside/tree/deep/d"]
    for path in paths:
        cluster.write_file(path, CONTENTS)
    cluster.run("lifecycle", "set", "ridge:/runs/inner", "--convert-after", "30d", "-N", 3)
    cluster.run("lifecycle", "set", "ridge:/runs", *TO_DISK)
    cluster.write_file("/runs/new", b"small")
    wait_for_conversion(cluster, "/runs/old/a", "/runs/new")
    cluster.run("mv", "ridge:/outside/c", "ridge:/outside/tree", "ridge:/runs")
    wait_for_conversion(cluster, "/runs/c", "/runs/tree/deep/d")
    assert list_pools(cluster, "/runs/inner/b") == list_pools(cluster, "/outside/kept") == ["flash", "flash"]
    assert get_rule(cluster, "/runs/inner")["unconverted_file_count"] == 1
    cluster.run("lifecycle", "remove", "ridge:/runs/inner")
    wait_for_conversion(cluster, "/runs/inner/b")
    assert cluster.read_file("/runs/inner/b") == cluster.read_file("/runs/tree/deep/d") == CONTENTS

    wait_until(lambda: get_rule(cluster)["unconverted_file_count"] == 0, "the rule has no work")
    (rule,) = cluster.run_json("lifecycle", "list")
    assert rule == {
        "path": "/runs", "convert_after_s": 1, "mirror_count": 1, "ec": "2+1", "pool": "disk",
        "expire_after_s": None, "set_by": os.getuid(), "scanning": False, "unconverted_file_count": 0,
        "converted_file_count": 5, "converted_bytes": 4 * len(CONTENTS) + 5, "expired_file_count": 0,
        "expired_bytes": 0, "failing_file_count": 0, "last_error": None}
    assert get_rule(cluster, "/runs/old") == rule | {"path": "/runs/old", "rule_path": "/runs"}
    assert get_rule(cluster, "/outside")["rule_path"] is None
    assert cluster.get_status()["lifecycle_converted_file_count"] == 5
    address = get_http_address(cluster, "meta-0")
    metric = "ridge_cluster_lifecycle_converted_files"
    wait_until(lambda: scrape_metrics(address, "/metrics/cluster").get(metric) == 5, "the metric follows")
    assert b"--convert-after 1s -N 1 --ec 2+1 --pool disk" in cluster.run("audit").stdout
    cluster.run("fsck")


def test_bad_rules_are_refused_with_the_cause(cluster):
    cluster.write_file("/file", b"x")
    for options in [(), ("--convert-after", "1s"), ("--expire-after", "1h", "--pool", "disk"),
                    ("--expire-after", "soon"), ("--expire-after", "1h", "-r")]:
        cluster.run("lifecycle", "set", "ridge:/runs", *options, exit_code=2)
    for path, options, cause in [
        ("/runs", ("--convert-after", "1s", "--pool", "tape"), "tape"),
        ("/runs", ("--convert-after", "1s", "--ec", "4+2", "--pool", "disk"), "failure domains"),
        ("/runs", ("--convert-after", "1s", "--ec", "4+2"), "failure domains"),
        ("/runs", ("--convert-after", "1s", "-N", 9), "mirror"),
        ("/runs", ("--expire-after", "0s"), "--expire-after"),
        ("/file", ("--expire-after", "1h"), "directory"),
    ]:
        (row,) = cluster.run_json("lifecycle", "set", f"ridge:{path}", *options, exit_code=3)
        assert cause in row["reason"]
    assert b"no lifecycle rule" in cluster.run("lifecycle", "remove", "ridge:/runs", exit_code=3).stderr
    cluster.run("lifecycle", "set", "ridge:/runs", "--expire-after", "1h", "--dry-run")
    assert cluster.run_json("lifecycle", "list") == []


def test_only_unused_files_expire_and_the_trash_has_them(cluster):
    mounts = [cluster.mount(), cluster.mount("-o", "leases")]
    for name in ("unused", "cli", "mount", "leases", "open", "linked"):
        cluster.write_file(f"/runs/{name}", CONTENTS)
    os.link(mounts[0] / "runs/linked", mounts[0] / "runs/linked-again")
    os.link(mounts[0] / "runs/linked", mounts[0] / "outside")

    def use_files():
        assert cluster.read_file("/runs/cli") == CONTENTS
        assert (mounts[0] / "runs/mount").read_bytes() == (mounts[1] / "runs/leases").read_bytes() == CONTENTS
        # None of these is a use.
        for mount in mounts:
            (mount / "runs/unused").exists()
        for command in (("layout",), ("mirror", "verify"), ("mirror", "resync")):
            cluster.run(*command, "ridge:/runs/unused", exit_code=None)

    with open(mounts[1] / "runs/open", "rb"), repeat_in_background(use_files, 0.2):
        start_time = time.monotonic()
        cluster.run("lifecycle", "set", "ridge:/runs", *TO_DISK, "--expire-after", "8s")
        wait_for_expiry(cluster, "/runs/unused")
        assert time.monotonic() - start_time >= 8
        wait_for_expiry(cluster, "/runs/linked", "/runs/linked-again")
        assert sorted(os.listdir(mounts[0] / "runs")) == ["cli", "leases", "mount", "open"]
    assert cluster.read_file("/outside") == CONTENTS
    assert get_rule(cluster)["expired_file_count"] == 3
    cluster.run("trash", "restore", "ridge:/runs/unused")
    assert cluster.read_file("/runs/unused") == CONTENTS
    cluster.run("fsck")


def test_tree_that_returns_to_its_rule_gets_the_whole_delay(cluster):
    assert any(check_returning_trees(cluster, delay_s) for delay_s in (10, 40, 160)), \
        "the files were always due before they left the rule"


def check_returning_trees(cluster, delay_s):
    """Returns False if the files were due before they left the rule."""
    root = f"/delay-{delay_s}"
    names = ("tree", "file", "inner-rule", "hard-link")
    cluster.run("mkdir", "-p", f"ridge:{root}/kept", *(f"ridge:{root}/runs/{name}" for name in names))
    for name in names:
        cluster.write_file(f"{root}/runs/{name}/file", b"contents")
    mount = cluster.mount() / root[1:]
    os.link(mount / "runs/hard-link/file", mount / "runs/other-name")
    cluster.run("lifecycle", "set", f"ridge:{root}/runs", "--expire-after", f"{delay_s}s")
    start_time = time.monotonic()
    time.sleep(3)
    cluster.run("lifecycle", "set", f"ridge:{root}/runs/inner-rule", "--expire-after", "1h")
    moved_paths = ("runs/tree", "runs/file/file", "runs/hard-link")
    for index, path in enumerate(moved_paths):
        os.rename(mount / path, mount / f"kept/{index}")
    entry_time = time.monotonic()
    if entry_time - start_time >= delay_s - 1:
        return False
    for index, path in enumerate(moved_paths):
        os.rename(mount / f"kept/{index}", mount / path)
    cluster.run("lifecycle", "remove", f"ridge:{root}/runs/inner-rule")
    lifetimes_s = {}

    def record_expiries():
        for name in names:
            if not os.listdir(mount / "runs" / name):
                lifetimes_s.setdefault(name, time.monotonic() - entry_time)
        return len(lifetimes_s) == len(names)

    wait_until(record_expiries, "all files have expired")
    assert min(lifetimes_s.values()) >= delay_s, lifetimes_s
    cluster.run("fsck")
    return True


@pytest.mark.parametrize("command, path", [
    (("lifecycle", "remove", "ridge:/runs"), "/runs/tree/file"),
    (("lifecycle", "set", "ridge:/runs", "--convert-after", "1h", "-N", 1), "/runs/tree/file"),
    (("mv", "ridge:/runs/tree/file", "ridge:/file"), "/file"),
    (("mv", "ridge:/runs/tree", "ridge:/tree"), "/tree/file"),
], ids=["removed_rule", "changed_rule", "moved_file", "moved_tree"])
def test_file_that_has_lost_its_rule_keeps_its_mirrors(cluster, command, path):
    cluster.run("mkdir", "ridge:/runs/tree")
    cluster.write_file("/runs/tree/file", CONTENTS)
    cluster.wait_for_resync()
    storage_pids = [node["pid"] for name, node in cluster.list_nodes().items() if name.startswith("storage")]
    # The pause extends the read of the remaining blobs, as a large file or a slow disk does.
    for pid in storage_pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        cluster.run("lifecycle", "set", "ridge:/runs", "--convert-after", "0s", "-N", 1)
        wait_until(lambda: get_rule(cluster)["unconverted_file_count"] == 1, "the rule has found the file")
        time.sleep(0.4)  # After 2 s of the pause, the read fails and the mirror stays in any case.
        cluster.run(*command)
    finally:
        for pid in storage_pids:
            os.kill(pid, signal.SIGCONT)
    time.sleep(4)
    assert list_pools(cluster, path) == ["flash", "flash"]


@pytest.mark.slow
def test_files_of_an_expired_session_expire_and_stay_readable(cluster):
    for name in ("leased", "open"):
        cluster.write_file(f"/runs/{name}", CONTENTS)
    mount = cluster.mount("-o", "leases")
    mount_pid = int(subprocess.check_output(["pgrep", "-of", f"mount .*{mount}"]))
    # Another process holds the file, because each exec in this one would flush it through the paused mount.
    script = 'exec 3< "$0"; echo; read line; cat <&3'
    with subprocess.Popen(["sh", "-c", script, mount / "runs/open"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, bufsize=0) as reader:
        assert reader.stdout.read(1) == b"\n"
        os.stat(mount / "runs/leased")
        os.kill(mount_pid, signal.SIGSTOP)
        try:
            cluster.run("lifecycle", "set", "ridge:/runs", "--expire-after", "3s")
            wait_until(lambda: get_rule(cluster)["expired_file_count"] == 2, "both files have expired",
                       timeout_s=120, interval_s=1)
        finally:
            os.kill(mount_pid, signal.SIGCONT)
        assert reader.communicate(b"\n")[0] == CONTENTS


def test_rule_has_only_the_permissions_of_its_author(cluster):
    owner, other = create_user(cluster, 1001), create_user(cluster, 1002)
    make_public_directory(cluster, "/public")
    owner.run("mkdir", "ridge:/public/runs")
    owner.write_file("/public/runs/own", CONTENTS)
    cluster.run("mkdir", "ridge:/public/runs/root")
    cluster.write_file("/public/runs/root/file", CONTENTS)
    refusal = other.run("lifecycle", "set", "ridge:/public/runs", "--expire-after", "1s", exit_code=3)
    assert b"owner" in refusal.stderr
    owner.run("lifecycle", "set", "ridge:/public/runs", *TO_DISK)
    wait_for_conversion(cluster, "/public/runs/own")
    wait_for_error(cluster, "cannot be converted", "/public/runs")
    owner.run("lifecycle", "set", "ridge:/public/runs", "--expire-after", "1s")
    wait_for_expiry(cluster, "/public/runs/own")
    wait_for_error(cluster, "root/file' cannot be expired", "/public/runs")
    assert list_pools(cluster, "/public/runs/root/file") == ["flash", "flash"]
    assert [row["deleted_by"] for row in cluster.run_json("trash", "list")] == [1001]
    assert get_rule(other, "/public/runs")["last_error"] is None
    assert (len(owner.run_json("lifecycle", "list")), other.run_json("lifecycle", "list")) == (1, [])
    other.run("lifecycle", "remove", "ridge:/public/runs", exit_code=3)


def test_conversion_respects_nosync_quotas_and_pauses(cluster):
    cluster.write_file("/runs/file", CONTENTS)
    cluster.wait_for_resync()
    cluster.run("mirror", "set", "--mirror-id", 2, "--flags", "nosync", "ridge:/runs/file")
    cluster.run("quota", "set", "ridge:/runs", "--stored-bytes", 2 * len(CONTENTS))
    cluster.run("resync", "pause")
    cluster.run("lifecycle", "set", "ridge:/runs", *TO_DISK)
    wait_for_error(cluster, "resync is paused")
    cluster.run("resync", "resume")
    wait_for_error(cluster, "quota")
    assert cluster.get_status()["lifecycle_failing_file_count"] == 1
    assert list_pools(cluster, "/runs/file") == ["flash", "flash"]
    cluster.run("quota", "remove", "ridge:/runs")
    wait_until(lambda: list_pools(cluster, "/runs/file") == ["flash", "disk", "disk"], "it is converted")
    assert cluster.get_layout("/runs/file")["mirrors"][0]["flags"] == ["nosync"]
    wait_until(lambda: get_rule(cluster)["failing_file_count"] == 0, "the failure has ended")


def write_patched_file(cluster, mount, path):
    contents = bytearray(make_bytes(6 * MIB))  # A merge does not fit in the reserve of a target.
    cluster.write_file(path, contents)
    with open(mount / path[1:], "r+b", buffering=0) as file:
        file.write(b"patch")
    contents[:5] = b"patch"
    cluster.wait_for_resync()
    return contents


@pytest.mark.parametrize("command",
                         [("mirror", "convert", "-r"), ("lifecycle", "set", "--convert-after", "0s")])
def test_files_leave_a_full_pool(cluster, command):
    mount = cluster.mount()
    contents = [write_patched_file(cluster, mount, f"/runs/{index}") for index in range(3)]
    # Otherwise the patches are merged while the pool is only nearly full.
    cluster.run("resync", "pause")
    fill_pool(cluster, "flash")
    cluster.run("resync", "resume")
    cluster.run(*command, "--ec", "2+1", "--pool", "disk", "ridge:/runs")
    wait_for_conversion(cluster, "/runs/0", "/runs/1", "/runs/2")
    assert [cluster.read_file(f"/runs/{index}") for index in range(3)] == contents
    cluster.run("fsck")


def test_conversion_waits_for_space_in_its_pool(cluster):
    fill_pool(cluster, "disk")
    cluster.write_file("/runs/file", make_bytes(8 * MIB))
    cluster.run("lifecycle", "set", "ridge:/runs", *TO_DISK)
    wait_for_error(cluster, "pool disk has")
    assert list_pools(cluster, "/runs/file") == ["flash", "flash"]
    cluster.run("rm", "-r", "ridge:/filler")
    wait_for_conversion(cluster, "/runs/file")


def test_rules_survive_a_crash_a_shutdown_and_a_restore(cluster, tmp_path):
    contents = write_files(tmp_path / "source", 200)
    cluster.run("mkdir", "ridge:/scratch")
    cluster.write_file("/scratch/file", CONTENTS)
    cluster.run("lifecycle", "set", "ridge:/runs", *TO_DISK)
    cluster.run("cp", "-r", tmp_path / "source", "ridge:/runs/a")
    cluster.run("lifecycle", "set", "ridge:/scratch", "--expire-after", "4s")
    cluster.run("backup", "create", tmp_path / "backup")
    cluster.run_local("kill", "meta-0")
    time.sleep(5)  # Over the expiry, during which nobody can use the file.
    cluster.run_local("wipe", "meta-0")
    restore_node(cluster, "meta-0", tmp_path / "backup")
    start_time = time.monotonic()
    cluster.run_local("up")
    wait_for_expiry(cluster, "/scratch/file")
    assert time.monotonic() - start_time >= 4
    wait_until(lambda: get_rule(cluster)["unconverted_file_count"] == 0, "the rule has no work")
    rows = cluster.run_json("layout", "-r", "ridge:/runs/a")
    assert {mirror["pool"] for row in rows for mirror in row["mirrors"]} == {"disk"}
    cluster.run("cp", "-r", "ridge:/runs/a", tmp_path / "copy")
    assert read_files(tmp_path / "copy") == contents
    cluster.run("fsck")
