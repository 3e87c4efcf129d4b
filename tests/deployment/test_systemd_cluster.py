"""Follows docs/deployment.md on hosts that have only the package and its dependencies."""

import json
import re
import shutil
from collections.abc import Iterator

import pytest
from containers import Host, boot_hosts, create_image
from harness import BUILD_DIRECTORY, SOURCE_DIRECTORY, wait_until

Hosts = dict[str, Host]
META_NAMES = ["meta-a", "meta-b", "meta-c"]
STORAGE_NAMES = ["meta-c", *(f"storage-{index}" for index in range(12))]
SERVER_NAMES = sorted({*META_NAMES, *STORAGE_NAMES})
TARGET_COUNT = 2 * len(STORAGE_NAMES)
VERIFY_SCRIPT = "diff -r step-1 /mnt/ridge/step-1"


def wait_for_targets(hosts: Hosts, up_count: int = TARGET_COUNT) -> None:
    script = "ridge server list --targets --json"
    wait_until(lambda: hosts["meta-a"].run_script(script, exit_code=None).count('"up"') == up_count,
               f"{up_count} targets are up", interval_s=0.5)


def get_service_property(host: Host, role: str, name: str) -> str:
    return host.run_script(f"systemctl show --value --property {name} ridge-{role}").strip()


def create_cluster(hosts: Hosts) -> None:
    page = (SOURCE_DIRECTORY / "docs/deployment.md").read_text()
    scripts = iter(re.findall(r"```sh\n(.*?)```", page, re.DOTALL))

    def run_next_script(names: list[str]) -> None:
        script = next(scripts)
        for name in names:
            hosts[name].run_script(script)

    run_next_script(["meta-a"])
    for name in SERVER_NAMES[1:]:
        shutil.copytree(hosts["meta-a"].root / "root/cluster", hosts[name].root / "root/cluster")
    for names in (SERVER_NAMES, META_NAMES, STORAGE_NAMES, ["meta-a"]):
        run_next_script(names)
    shutil.copy(hosts["meta-a"].root / "root/mount.toml", hosts["client"].root / "root")
    run_next_script(["client"])


@pytest.fixture(scope="module")
def hosts(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Hosts]:
    """A cluster with the protected directory /step-1."""
    directory = tmp_path_factory.mktemp("hosts")
    [package] = BUILD_DIRECTORY.glob("*.deb")
    create_image(directory / "image", package)
    with boot_hosts(directory / "image", directory, [*SERVER_NAMES, "client"]) as booted_hosts:
        create_cluster(booted_hosts)
        wait_for_targets(booted_hosts)
        booted_hosts["client"].run_script(
            "mkdir step-1; head -c 20M /dev/urandom | split -b 1M - step-1/; cp -r step-1 /mnt/ridge\n"
            "ridge resync wait /mnt/ridge/step-1 --timeout 4m")
        yield booted_hosts
    shutil.rmtree(directory)


def test_services_run_without_root_and_restart_after_a_crash(hosts: Hosts) -> None:
    host = hosts["meta-c"]
    for role in ("meta", "storage"):
        pid = get_service_property(host, role, "MainPID")
        assert host.run_script(f"stat -c %U /proc/{pid}; kill -KILL {pid}") == "ridge\n"
        wait_until(lambda: get_service_property(host, role, "MainPID") not in (pid, "0"), "it has restarted")
        assert " serves " in host.run_script(f"journalctl -u ridge-{role}")
    wait_for_targets(hosts)


def test_upgrade_and_rolling_restart(hosts: Hosts) -> None:
    pid = get_service_property(hosts["meta-c"], "meta", "MainPID")
    hosts["meta-c"].run_script("dpkg -i /ridgefs.deb")
    hosts["meta-c"].run_script("echo \"http_address = '0.0.0.0'\" >>/etc/ridge/node.toml")
    assert get_service_property(hosts["meta-c"], "meta", "MainPID") == pid
    nodes = [(f"meta-{index}", name, "meta") for index, name in enumerate(META_NAMES)]
    for node_name, host_name, role in nodes + [(name, name, "storage") for name in STORAGE_NAMES]:
        hosts["meta-a"].run_script(f"ridge wait-to-stop {node_name} --timeout 4m")
        hosts[host_name].run_script(f"systemctl restart ridge-{role}")
        hosts["client"].run_script(f"date >step-1/{node_name}; cp step-1/{node_name} /mnt/ridge/step-1")
        hosts["client"].run_script(VERIFY_SCRIPT)
    wait_for_targets(hosts)
    for port in (9600, 9700):
        program = f"from urllib.request import urlopen; print(urlopen('http://meta-c:{port}/metrics').read())"
        assert "ridge_node_serving 1" in hosts["client"].run_script(f'python3 -c "{program}"')


def test_cluster_and_mount_return_after_a_reboot_of_all_hosts(hosts: Hosts) -> None:
    for host in reversed(hosts.values()):
        host.stop_container()
    for host in reversed(hosts.values()):  # The client boots first.
        host.start_container()
        host.wait_for_boot()
    wait_for_targets(hosts)
    wait_until(lambda: hosts["client"].run_script("findmnt /mnt/ridge", exit_code=None), "it is mounted")
    hosts["client"].run_script("ridge resync wait /mnt/ridge/step-1 --timeout 4m")
    hosts["client"].run_script(VERIFY_SCRIPT)
    hosts["meta-a"].run_script("ridge repair wait --timeout 4m; ridge fsck")


def test_server_starts_without_an_unmounted_disk(hosts: Hosts) -> None:
    script = "systemctl stop ridge-storage; mv {} {}; systemctl start ridge-storage"
    hosts["storage-0"].run_script(script.format("/disk/1/ridge", "/disk/unmounted"))
    wait_for_targets(hosts, TARGET_COUNT - 1)
    assert not (hosts["storage-0"].root / "disk/1/ridge").exists()
    hosts["storage-0"].run_script(script.format("/disk/unmounted", "/disk/1/ridge"))
    wait_for_targets(hosts)


def test_user_runs_the_main_job_and_python(hosts: Hosts) -> None:
    hosts["meta-a"].run_script("ridge key create --role user --uid 1001 --gid 1001 analyst.toml")
    client = hosts["client"]
    shutil.copy(hosts["meta-a"].root / "root/analyst.toml", client.root / "root")
    output = client.run_script("""
        useradd --create-home --uid 1001 analyst
        install -o analyst -m 0600 analyst.toml /home/analyst
        install -d -o analyst /mnt/ridge/analyst
        runuser --login analyst -c 'bash -e' <<END
        man ridge-mirror-split
        ridge bench checkpoint --workload small --scale 0.002
        export RIDGE_CONFIG=analyst.toml
        python3 -c "import fsspec; fsspec.filesystem('ridge').pipe('/analyst/a', b'contents')"
        ridge resync wait /mnt/ridge/analyst --timeout 4m
        cat /mnt/ridge/analyst/a\nEND""")
    assert "--mirror-id" in output
    assert json.loads(output.splitlines()[-2])["wrong_read_count"] == 0
    assert output.endswith("\ncontents")


def test_purge_stops_the_service_and_keeps_the_data(hosts: Hosts) -> None:
    host = hosts["storage-1"]
    host.run_script("dpkg --purge ridgefs")
    wait_for_targets(hosts, TARGET_COUNT - 2)
    host.run_script("dpkg -i /ridgefs.deb; systemctl enable --now ridge-storage")
    wait_for_targets(hosts)
    assert len(hosts["meta-a"].run_script("ridge server list --targets --json").splitlines()) == TARGET_COUNT
