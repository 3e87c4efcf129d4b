"""The maintenance of racks, and the commands that take a failure domain."""

import contextlib
import re
import shlex

import pytest
from file_trees import make_bytes, read_files, write_files
from harness import SOURCE_DIRECTORY, repeat_in_background, run_ridge, wait_until
from test_monitoring import get_http_address, scrape_metrics
from test_security import create_user


def list_names(cluster, *command):
    return [row["name"] for row in cluster.run_json(*command)]


def get_states(cluster, domain):
    return {row["state"] for row in cluster.run_json("server", "list", "--domain", domain)}


def read_runbook_steps():
    entry = (SOURCE_DIRECTORY / "docs/runbook.md").read_text().split("## A rack is to be switched off")[1]
    return re.search(r"```sh\n(.*?)```", entry, re.DOTALL)[1].splitlines()


@contextlib.contextmanager
def run_load(cluster):
    """Writes and reads files in a loop. No command may fail, and all files must read back at the end."""
    files = {}

    def write_and_read():
        path = f"/load/{len(files)}"
        files[path] = make_bytes(300_000, path)
        cluster.write_file(path, files[path])
        assert cluster.read_file(path) == files[path]

    with repeat_in_background(write_and_read):
        yield
    assert cluster.run("cat", *(f"ridge:{path}" for path in files)).stdout == b"".join(files.values())


def write_tree(cluster, directory, *policy):
    """Returns the contents by name of 40 protected files in the directory of the store with that name."""
    files = write_files(directory, 40, max_size=400_000)
    cluster.run("mkdir", f"ridge:/{directory.name}")
    cluster.run("policy", "set", f"ridge:/{directory.name}", *policy)
    cluster.run("cp", *directory.iterdir(), f"ridge:/{directory.name}")
    cluster.wait_for_resync()
    return files


def list_layouts(cluster, path):
    return {layout["path"]: layout for layout in cluster.run_json("layout", "-r", f"ridge:{path}")}


def list_servers(cluster, path):
    return {name: [mirror["servers"] for mirror in layout["mirrors"]]
            for name, layout in list_layouts(cluster, path).items()}


def has_redundancy(cluster, path):
    return all(layout["fault_tolerance"] > 0 for layout in list_layouts(cluster, path).values())


def test_runbook_rebuilds_only_stripes_without_redundancy(start_cluster, tmp_path):
    cluster = start_cluster("--domains", 6, "--failure-delay", "2s", storage_count=12, meta_count=3)
    trees = {"parity": write_tree(cluster, tmp_path / "parity", "--ec", "2+2"),
             "mirrored": write_tree(cluster, tmp_path / "mirrored", "-N", 2)}
    cluster.run("mkdir", "ridge:/load")
    cluster.run("policy", "set", "ridge:/load", "--ec", "2+2", "--sync", "immediate")
    rack = ["storage-1", "storage-7"]

    def switch_off():
        parity_servers = list_servers(cluster, "/parity")
        cluster.run_local("kill", *rack)
        wait_until(lambda: has_redundancy(cluster, "/mirrored"), "the mirrored files have two copies again")
        for name in ("meta-0", "meta-1", "meta-2"):
            cluster.run_local("kill", name)
            assert list_names(cluster, "maintenance", "list") == rack
            cluster.run_local("start", name)
            cluster.run("metadata", "wait", "--timeout", "2m")
        assert list_servers(cluster, "/parity") == parity_servers
        # A server that stops later is failed earlier.
        cluster.run_local("wipe", "storage-2")
        wait_until(lambda: "storage-2" in cluster.get_status()["failed_servers"], "the failure delay ends")
        assert get_states(cluster, "rack-1") == {"down"}
        cluster.wait_for_resync()

    with run_load(cluster):
        for step in read_runbook_steps():
            if step == "# Switch the rack off.":
                switch_off()
            elif step == "# Switch the rack on.":
                cluster.run_local("start", *rack)
            else:
                cluster.run(*shlex.split(step)[1:])
    assert list_names(cluster, "maintenance", "list") == []
    for name, files in trees.items():
        cluster.run("cp", "-r", f"ridge:/{name}", tmp_path / f"{name}-copy")
        assert read_files(tmp_path / f"{name}-copy") == files
    cluster.wait_for_resync()
    cluster.run("fsck")


def test_second_failure_is_repaired_before_the_failure_delay(start_cluster, tmp_path):
    cluster = start_cluster("--domains", 6, "--failure-delay", "1h", storage_count=12)
    files = write_tree(cluster, tmp_path / "parity", "--ec", "2+2")
    servers = {name: set(sum(mirrors, [])) for name, mirrors in list_servers(cluster, "/parity").items()}
    first_server, second_server = sorted(max(servers.values(), key=len))[:2]
    domain = cluster.run_json("server", "list", first_server)[0]["failure_domain"]
    rack = set(list_names(cluster, "server", "list", "--domain", domain))
    cluster.run("maintenance", "start", "--domain", domain)
    cluster.run("resync", "pause")
    cluster.run_local("kill", *rack)
    cluster.run_local("wipe", second_server)
    wait_until(lambda: has_redundancy(cluster, "/parity"), "each stripe has redundancy again")
    for name, mirrors in list_servers(cluster, "/parity").items():
        was_exposed = second_server in servers[name] and bool(rack & servers[name])
        assert (set(sum(mirrors, [])) != servers[name]) == was_exposed
    assert cluster.get_status()["failed_servers"] == []
    cluster.run("cp", "-r", "ridge:/parity", tmp_path / "copy")
    assert read_files(tmp_path / "copy") == files


@pytest.mark.parametrize("end_command", [("stop",), ("start", "--duration", "1s")])
def test_rebuild_begins_when_maintenance_ends(start_cluster, end_command):
    cluster = start_cluster("--failure-delay", "1s", storage_count=8)
    names = ["storage-0", "storage-1", "storage-2"]
    cluster.run("maintenance", "start", *names)
    cluster.run_local("kill", *names, "storage-3")
    wait_until(lambda: cluster.get_status()["failed_servers"] == ["storage-3"], "the failure delay ends")
    status = cluster.get_status()
    assert sorted(status["down_servers"]) == names and not status["mass_outage"]
    cluster.run("maintenance", *end_command, "storage-0")
    wait_until(lambda: get_states(cluster, "storage-0") == {"failed"}, "the maintenance ends")
    assert list_names(cluster, "maintenance", "list") == names[1:]


def test_maintenance_is_reported_and_survives_a_restart(start_cluster):
    cluster = start_cluster("--domains", 2, storage_count=4)
    rack = ["storage-1", "storage-3"]
    [reply] = cluster.run_json("maintenance", "start", "--domain", "rack-1", "--duration", "2h")
    assert sorted(reply["servers"]) == rack
    cluster.run_local("down")
    cluster.run_local("up")
    rows = cluster.run_json("maintenance", "list")
    assert [(row["name"], row["failure_domain"]) for row in rows] == [(name, "rack-1") for name in rack]
    assert all(3600 < row["time_left_s"] <= 7200 for row in rows)
    assert list_names(cluster, "maintenance", "list", "--domain", "rack-0") == []
    assert sorted(cluster.get_status()["maintenance_servers"]) == rack
    metrics = scrape_metrics(get_http_address(cluster, "meta-0"), "/metrics/cluster")
    assert metrics["ridge_cluster_maintenance_servers"] == 2

    user = create_user(cluster, 1001)
    assert list_names(user, "maintenance", "list") == rack
    assert b"role admin" in user.run("maintenance", "stop", "--domain", "rack-1", exit_code=1).stderr
    cluster.run("maintenance", "stop", *rack)
    assert cluster.get_status()["maintenance_servers"] == []
    assert [(record["action"], record["arguments"], record["result"])
            for record in cluster.run_json("audit") if record["action"].startswith("maintenance")] == [
        ("maintenance start", "--duration 7200s --domain rack-1", "ok"),
        ("maintenance stop", "--domain rack-1", "denied"),
        ("maintenance stop", "storage-1 storage-3", "ok")]


def test_server_commands_take_a_domain(start_cluster):
    cluster = start_cluster("--domains", 3, storage_count=5)
    cluster.run_local("up", "--storage", 7)
    assert [row["failure_domain"] for row in cluster.run_json("server", "list")] == [
        f"rack-{index % 3}" for index in range(7)]
    assert cluster.run_json("policy", "get", "ridge:/")[0]["mirror_count"] == 2
    cluster.write_file("/file", b"contents")
    cluster.run("wait-to-stop", "--domain", "rack-0", "--timeout", "2m")
    rack = ["storage-0", "storage-3", "storage-6"]
    cluster.run("server", "drain", "--domain", "rack-0")
    assert [row["name"] for row in cluster.run_json("server", "list") if row["draining"]] == rack
    cluster.run("server", "fail", "--domain", "rack-0")
    assert sorted(cluster.get_status()["failed_servers"]) == rack
    cluster.run("server", "enable", "--domain", "rack-0")
    assert get_states(cluster, "rack-0") == {"up"}
    cluster.run("server", "remove", "--domain", "rack-0", "--timeout", "2m")
    assert set(list_names(cluster, "server", "list")).isdisjoint(rack)
    cluster.run_local("wipe", *rack)
    assert cluster.read_file("/file") == b"contents"
    cluster.run_local("kill", "storage-1")
    result = cluster.run("wait-to-stop", "--domain", "rack-2", "--timeout", "1s", exit_code=1)
    assert b"timeout" in result.stderr


def test_invalid_arguments_are_refused_with_the_cause(start_cluster, tmp_path):
    cluster = start_cluster("--domains", 2, storage_count=2)
    changes = ["maintenance start", "maintenance stop", "server drain", "server fail", "server enable",
               "server remove", "wait-to-stop"]
    cases = [(f"{command} --domain rack-9", 1, 'no failure domain "rack-9"')
             for command in [*changes, "maintenance list", "server list"]]
    cases += [(command, 2, "NODE or --domain") for command in changes]
    cases += [(f"maintenance start storage-0 --duration={duration}", 2, f"invalid duration '{duration}'")
              for duration in ("0s", "-5m", "soon", "31d")]
    cases += [("maintenance start storage-0 storage-9", 1, "storage-9"),
              ("maintenance start meta-0", 1, "no storage server"),
              ("maintenance start storage-0 --domain rack-1", 2, "excludes"),
              ("server list --domain ''", 2, "empty"),
              ("server fail --domain rack-0 --target 1", 2, "excludes"),
              ("wait-to-stop storage-0 storage-1", 2, "one NODE"),
              (f"local up {cluster.directory} --domains 1", 1, "cannot change")]
    for command, exit_code, cause in cases:
        assert cause in cluster.run(*shlex.split(command), exit_code=exit_code).stderr.decode(), command
    assert cluster.run_json("maintenance", "list") == []
    result = run_ridge("local", "up", tmp_path / "new", "--storage", 2, "--domains", 3, exit_code=1)
    assert b"each failure domain needs a server" in result.stderr


def test_restore_ends_maintenance(start_cluster, tmp_path):
    cluster = start_cluster("--domains", 3, storage_count=6)
    cluster.run("maintenance", "start", "--domain", "rack-0", "--duration", "7d")
    cluster.run("backup", "create", tmp_path / "backup")
    cluster.run("maintenance", "stop", "--domain", "rack-0")
    cluster.run_local("wipe", "meta-0")
    cluster.run("backup", "restore", tmp_path / "backup", "--config", cluster.directory / "node.toml",
                "--name", "meta-0", "--data", cluster.directory / "meta-0")
    cluster.run_local("up")
    assert cluster.run_json("maintenance", "list") == []
