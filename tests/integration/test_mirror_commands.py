import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from file_trees import MIB, corrupt_stored_bytes, make_bytes, read_files, write_files
from harness import Cluster, JsonObject, parse_json_lines, wait_until

OLD_CONTENTS, NEW_CONTENTS = make_bytes(MIB + 1, "old"), make_bytes(MIB - 5, "new")


def get_states(cluster: Cluster, path: str) -> dict[int, str]:
    return {mirror["id"]: mirror["state"] for mirror in cluster.get_layout(path)["mirrors"]}


def get_results(results: list[JsonObject]) -> dict[str, str]:
    return {Path(result["path"]).name: result["result"] for result in results}


def create_synced_file(cluster: Cluster, path: str, *policy: str) -> None:
    cluster.run("mirror", "create", *policy, f"ridge:{path}")
    cluster.write_file(path, OLD_CONTENTS)
    cluster.run("mirror", "resync", f"ridge:{path}")


@pytest.fixture
def paused_cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = start_cluster(storage_count=8)
    cluster.run("resync", "pause")
    assert cluster.run_json("resync", "status")[0]["paused"]
    return cluster


def test_create_and_layout_fields(shared_cluster: Cluster, store_directory: str) -> None:
    path = f"{store_directory}/file"
    shared_cluster.run("mirror", "create", "-N2", "--ec", "2+1", f"ridge:{path}")
    layout = shared_cluster.get_layout(path)
    assert (layout["path"], layout["size"], layout["lost"]) == (path, 0, False)
    assert layout["mirrors"][3] == {
        "id": 4,
        "kind": "parity",
        "state": "in-sync",
        "current": True,
        "degraded": False,
        "generation": layout["data_generation"],
        "flags": [],
        "pool": "default",
        "servers": [],
        "source_mirror_id": 2,
        "k": 2,
        "p": 1,
    }
    refusals = shared_cluster.run_json("mirror", "create", "-N", 1, f"ridge:{path}", exit_code=3)
    refusals += shared_cluster.run_json("mirror", "create", "--ec", "12+1", f"ridge:{path}-wide", exit_code=3)
    assert get_results(refusals) == {"file": "refused", "file-wide": "refused"}
    assert shared_cluster.get_layout(path) == layout
    assert b"parity 2+1 of 2" in shared_cluster.run("layout", f"ridge:{path}").stdout


def test_extend_resync_split_keep_contents_and_times(paused_cluster: Cluster) -> None:
    cluster = paused_cluster
    create_synced_file(cluster, "/file", "-N", "1")
    [attributes] = cluster.run_json("stat", "ridge:/file")
    assert cluster.run_json("mirror", "extend", "--ec", "4+2", "ridge:/file")[0]["added_mirror_ids"] == [2, 3]
    cluster.run("mirror", "extend", "--mirror-id", 1, "--ec", "2+1", "ridge:/file")
    cluster.run("mirror", "extend", "--total", 2, "ridge:/file")
    assert get_states(cluster, "/file") == {1: "in-sync", 2: "stale", 3: "stale", 4: "stale"}
    cluster.run("mirror", "resync", "ridge:/file")
    cluster.run("mirror", "verify", "ridge:/file")

    cluster.run("mirror", "split", "--mirror-id", 2, "--dry-run", "ridge:/file")
    cluster.run("mirror", "split", "--mirror-id", 3, "ridge:/file", exit_code=3)
    assert cluster.run("ls").stdout == b"file\n"
    cluster.run("mirror", "split", "--mirror-id", 2, "ridge:/file")
    assert get_states(cluster, "/file") == {1: "in-sync", 4: "in-sync"}
    assert cluster.get_layout("/file.mirror~2")["fault_tolerance"] == 2
    assert cluster.read_file("/file") == cluster.read_file("/file.mirror~2") == OLD_CONTENTS
    for result in cluster.run_json("stat", "ridge:/file", "ridge:/file.mirror~2"):
        assert all(result[key] == attributes[key] for key in ("mode", "uid", "gid", "mtime", "size"))
    assert cluster.run_json("mirror", "extend", "ridge:/file")[0]["added_mirror_ids"] == [5]


def test_each_file_is_decided_on_its_own_layout(paused_cluster: Cluster) -> None:
    cluster = paused_cluster
    for name in ("safe", "stale", "taken", "nosync", "parity"):
        create_synced_file(cluster, f"/{name}", "-N", "2", "--ec", "2+1")
    cluster.write_file("/stale", NEW_CONTENTS)
    cluster.write_file("/parity", NEW_CONTENTS)
    cluster.run("mirror", "resync", "--only", 3, "ridge:/parity")
    cluster.write_file("/taken.mirror~1", b"existing")
    cluster.run("mirror", "set", "--mirror-id", 2, "--flags", "nosync", "ridge:/nosync")
    layouts = {name: cluster.get_layout(f"/{name}") for name in ("stale", "taken", "nosync", "parity")}

    paths = [f"ridge:/{name}" for name in ("stale", "safe", "taken", "nosync", "parity", "missing")]
    results = cluster.run_json("mirror", "split", "--mirror-id", 1, *paths, exit_code=3)
    assert get_results(results) == {"safe": "ok", "missing": "error", **dict.fromkeys(layouts, "refused")}
    assert all(result["reason"] for result in results if result["result"] != "ok")
    results = cluster.run_json(
        "mirror", "delete", "--mirror-id", 1, "ridge:/stale", "ridge:/nosync", "ridge:/parity", exit_code=3
    )
    assert set(get_results(results).values()) == {"refused"}
    assert {name: cluster.get_layout(f"/{name}") for name in layouts} == layouts
    assert cluster.run("find", "ridge:/").stdout.count(b".mirror~1") == 2
    assert cluster.read_file("/taken.mirror~1") == b"existing"


def test_parity_follows_its_source(paused_cluster: Cluster) -> None:
    cluster = paused_cluster
    create_synced_file(cluster, "/file", "-N", "2", "--ec", "2+1")
    cluster.write_file("/file", NEW_CONTENTS)
    assert get_results(cluster.run_json("mirror", "resync", "--only", 4, "ridge:/file", exit_code=3)) == {
        "file": "refused"
    }
    cluster.run("mirror", "read", "--mirror-id", 2, "ridge:/file", exit_code=3)
    assert (
        cluster.run("mirror", "read", "--mirror-id", 2, "--allow-stale", "ridge:/file").stdout == OLD_CONTENTS
    )
    cluster.run("mirror", "resync", "--only", 2, "ridge:/file")
    assert get_states(cluster, "/file") == {1: "in-sync", 2: "in-sync", 3: "stale", 4: "stale"}
    assert cluster.run("mirror", "read", "--mirror-id", 2, "ridge:/file").stdout == NEW_CONTENTS

    # Parity of the old contents must not be used for a rebuild.
    mirrors = cluster.get_layout("/file")["mirrors"]
    cluster.run_local("wipe", *{*mirrors[0]["servers"], mirrors[1]["servers"][0]})
    assert cluster.run("cat", "ridge:/file", exit_code=3).stdout == b""


def test_flags_and_find(paused_cluster: Cluster) -> None:
    cluster = paused_cluster
    for name in ("preferred", "nosync", "synced"):
        create_synced_file(cluster, f"/{name}", "-N", "2")
    create_synced_file(cluster, "/single", "-N", "1")
    cluster.run("mirror", "set", "--mirror-id", 2, "--flags", "prefer,^nosync", "ridge:/preferred")
    cluster.run("mirror", "set", "--mirror-id", 1, "--flags", "nosync", "ridge:/nosync")
    cluster.run("mirror", "set", "--mirror-id", 2, "--flags", "nosync", "ridge:/nosync", exit_code=3)
    for name in ("preferred", "nosync"):
        cluster.write_file(f"/{name}", NEW_CONTENTS)
    cluster.run("mirror", "resync", "ridge:/nosync")
    assert get_states(cluster, "/preferred") == {1: "stale", 2: "in-sync"}
    nosync_mirror = cluster.get_layout("/nosync")["mirrors"][0]
    assert (nosync_mirror["state"], nosync_mirror["current"], nosync_mirror["flags"]) == (
        "no-sync",
        False,
        ["nosync"],
    )

    def find_names(*options: str | int) -> set[str]:
        return {
            line.removeprefix("ridge:/")
            for line in cluster.run("find", "ridge:/", *options).stdout.decode().split()
        }

    assert find_names("--state", "stale") == {"preferred"}
    assert find_names("--state", "no-sync") == {"nosync"}
    assert find_names("--state", "in-sync", "--mirror-count", 2) == {"synced"}
    assert find_names("--unprotected") == {"preferred", "nosync", "single"}
    server = cluster.get_layout("/single")["mirrors"][0]["servers"][0]
    assert find_names("--server", server) == {
        layout["path"][1:]
        for layout in cluster.run_json("layout", "-r", "ridge:/")
        if any(server in mirror["servers"] for mirror in layout["mirrors"])
    }
    cluster.run("mirror", "set", "--mirror-id", 1, "--flags", "^nosync", "ridge:/nosync")
    assert get_states(cluster, "/nosync") == {1: "stale", 2: "in-sync"}


def test_mirror_that_cannot_be_confirmed_is_not_a_copy(paused_cluster: Cluster) -> None:
    create_synced_file(paused_cluster, "/file", "-N", "2")
    paused_cluster.run_local("wipe", *paused_cluster.get_layout("/file")["mirrors"][1]["servers"])
    results = paused_cluster.run_json("mirror", "delete", "--mirror-id", 1, "ridge:/file", exit_code=3)
    assert get_results(results) == {"file": "refused"}
    assert paused_cluster.read_file("/file") == OLD_CONTENTS


def test_verify_names_the_damaged_mirror(paused_cluster: Cluster) -> None:
    create_synced_file(paused_cluster, "/file", "-N", "2")
    server = paused_cluster.get_layout("/file")["mirrors"][1]["servers"][0]
    assert corrupt_stored_bytes(paused_cluster.directory / server, OLD_CONTENTS[5000:5032]) > 0
    [result] = paused_cluster.run_json("mirror", "verify", "ridge:/file", exit_code=3)
    assert {finding["mirror_id"] for finding in result["findings"]} == {2}
    assert server in result["reason"]


def test_concurrent_deletes_never_both_succeed(
    shared_cluster: Cluster, store_directory: str, tmp_path: Path
) -> None:
    store = f"ridge:{store_directory}"
    contents = write_files(tmp_path / "source", 500)
    shared_cluster.run("policy", "set", store, "-N", 2, "--sync", "immediate")
    shared_cluster.run("cp", "-rT", tmp_path / "source", store)
    processes = [
        shared_cluster.spawn(
            "mirror", "delete", "--json", "-r", "--mirror-id", mirror_id, store, stdout=subprocess.PIPE
        )
        for mirror_id in (1, 2)
    ]
    first, second = (
        get_results(parse_json_lines(process.communicate(timeout=120)[0])) for process in processes
    )
    assert all({first[name], second[name]} == {"ok", "refused"} for name in contents)
    shared_cluster.run("cp", "-r", store, tmp_path / "result")
    assert read_files(tmp_path / "result") == contents


def test_recursive_split_skips_its_own_files(
    shared_cluster: Cluster, store_directory: str, tmp_path: Path
) -> None:
    store = f"ridge:{store_directory}"
    write_files(tmp_path, 9000, max_size=10)
    (tmp_path / "earlier.mirror~1").write_bytes(b"contents")
    shared_cluster.run("policy", "set", store, "-N", 2, "--sync", "immediate")
    shared_cluster.run("cp", "-rT", tmp_path, store)
    results = shared_cluster.run_json("mirror", "split", "-r", "--mirror-id", 1, store)
    assert sorted(Path(result["path"]).name for result in results) == sorted(
        path.name for path in tmp_path.iterdir()
    )


def test_convert_never_leaves_file_unprotected(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster()
    contents = write_files(tmp_path / "source", 300, max_size=600_000)
    cluster.run("policy", "set", "ridge:/", "-N", 2)
    cluster.run("cp", "-r", tmp_path / "source", "ridge:/tree")
    cluster.wait_for_resync()
    for policy, expected_kinds in ((["--ec", "8+2"], ["data", "parity"]), (["-N", "2"], ["data", "data"])):
        process = cluster.spawn("mirror", "convert", "-r", *policy, "ridge:/tree", stdout=subprocess.DEVNULL)

        def has_finished() -> bool:
            assert (
                min(layout["fault_tolerance"] for layout in cluster.run_json("layout", "-r", "ridge:/tree"))
                >= 1
            )
            return process.poll() is not None

        wait_until(has_finished, "the conversion has finished", interval_s=0)
        assert process.returncode == 0
        cluster.write_file("/tree/new", b"contents")
        for layout in cluster.run_json("layout", "-r", "ridge:/tree"):
            assert [mirror["kind"] for mirror in layout["mirrors"]] == expected_kinds
        cluster.run("rm", "ridge:/tree/new")
        assert cluster.get_status()["unprotected_file_count"] == 0
    cluster.run("cp", "-r", "ridge:/tree", tmp_path / "result")
    assert read_files(tmp_path / "result") == contents
