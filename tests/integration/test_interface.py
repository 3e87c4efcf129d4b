"""The names, flags, JSON fields and exit codes that scripts depend on."""

import json
from collections.abc import Callable

from file_trees import make_bytes
from harness import Cluster

LAYOUT_FIELDS = {"path", "size", "layout_version", "data_generation", "fault_tolerance", "lost", "mirrors"}
MIRROR_FIELDS = {"id", "kind", "state", "current", "degraded", "generation", "flags", "servers"}
COUNTED_STATES = ("stale", "unprotected", "degraded", "lost")


def test_every_mirror_command_reports_each_file(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    cluster.run("resync", "pause")
    contents = make_bytes(3750000)

    def change_file(command_line: str, expected_result: str = "ok") -> None:
        exit_code = 0 if expected_result == "ok" else 3
        output = cluster.run(*command_line.split(), "ridge:/a", "--json", exit_code=exit_code).stdout
        report = json.loads(output)
        assert (report["path"], report["result"]) == ("/a", expected_result) and "reason" in report

    def get_states() -> dict[int, str]:
        return {mirror["id"]: mirror["state"] for mirror in cluster.get_layout("/a")["mirrors"]}

    change_file("mirror create -N 2 --ec 2+1")
    change_file("mirror create -N 2", "refused")
    layout = cluster.get_layout("/a")
    assert layout.keys() >= LAYOUT_FIELDS
    assert all(mirror.keys() >= MIRROR_FIELDS for mirror in layout["mirrors"])
    assert [(mirror["source_mirror_id"], mirror["k"], mirror["p"]) for mirror in layout["mirrors"][2:]] == [
        (1, 2, 1),
        (2, 2, 1),
    ]
    assert set(get_states().values()) == {"in-sync"}

    cluster.write_file("/a", contents)
    assert get_states() == {1: "in-sync", 2: "stale", 3: "stale", 4: "stale"}
    assert cluster.run("find", "ridge:/", "--state", "stale", "--unprotected", "-0").stdout == b"ridge:/a\0"
    cluster.run("resync", "wait", "ridge:/a", "--timeout", "1s", exit_code=1)
    cluster.run("mirror", "read", "--mirror-id", 2, "ridge:/a", exit_code=3)
    cluster.run("mirror", "read", "--mirror-id", 2, "--allow-stale", "ridge:/a")
    change_file("mirror delete --mirror-id 1", "refused")
    change_file("mirror resync --only 4", "refused")
    change_file("mirror resync --only 2,4")
    assert cluster.run("mirror", "read", "--mirror-id", 2, "ridge:/a").stdout == contents
    change_file("mirror set --mirror-id 2 --flags nosync")
    assert get_states()[2] == "no-sync"
    change_file("mirror set --mirror-id 2 --flags ^nosync,prefer")
    assert cluster.get_layout("/a")["mirrors"][1]["flags"] == ["prefer"]
    change_file("mirror extend --total 3")
    change_file("mirror extend --mirror-id 5 --ec 2+1")
    change_file("mirror resync")
    change_file("mirror verify")
    assert cluster.run("find", "ridge:/", "--mirror-count", 3).stdout == b"ridge:/a\n"
    change_file("mirror split --mirror-id 2 -f ridge:/a", "refused")
    change_file("mirror split --mirror-id 2")
    change_file("mirror split --mirror-id 5 -f ridge:/b")
    assert cluster.read_file("/a.mirror~2") == cluster.read_file("/b") == contents
    change_file("mirror extend -N 1 --ec 2+1")
    assert list(get_states()) == [1, 3, 7, 8]
    cluster.run("mirror", "split", "--mirror-id", 1, "-f", "ridge:/c", "ridge:/a", "ridge:/b", exit_code=2)


def test_every_operations_command_prints_json(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=4)
    cluster.write_file("/a", b"contents")
    assert all(
        node.keys() >= {"name", "role", "pid", "data_directory"} for node in cluster.list_nodes().values()
    )
    for command_line in (
        "policy set ridge:/ -N 2 --sync immediate",
        "policy get ridge:/",
        "mkdir -p ridge:/d/e",
        "mv ridge:/d/e ridge:/d/f",
        "ls ridge:/d",
        "stat ridge:/a",
        "rm -r ridge:/d/f",
        "df",
        "resync pause",
        "resync status",
        "resync resume",
        "resync wait --timeout 2m",
        "resync wait ridge:/a",
        "server drain storage-0",
        "repair wait --timeout 2m",
        "server fail storage-0",
        "scrub start",
        "scrub wait",
        "scrub status",
        "fsck",
    ):
        output = cluster.run(*command_line.split(), "--json").stdout
        assert isinstance(json.loads(output), dict), command_line
    assert len(cluster.run_json("server", "list")) == 4
    status = json.loads(cluster.run("status").stdout)
    assert [status[f"{state}_file_count"] for state in COUNTED_STATES] == [0] * 4
    assert status["stored_bytes"] >= status["logical_bytes"] == 8
    assert cluster.run_json("policy", "set", "ridge:/", "--ec", "8+2", exit_code=3)[0]["result"] == "refused"
