"""Minimal Debian hosts with the package installed, as systemd-nspawn containers on a private network."""

import contextlib
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness import COMMAND_TIMEOUT_S, wait_until

ENVIRONMENT = {"PATH": "/usr/sbin:/usr/bin", "DEBIAN_FRONTEND": "noninteractive"}
NAMESPACE_PREFIX = f"ridge-{os.getpid()}-"


def run_program(*arguments: str | Path) -> None:
    subprocess.run(arguments, check=True)


def create_image(image: Path, package: Path) -> None:
    run_program("debootstrap", "--variant=minbase", "--include=systemd-sysv,dbus,man-db", "bookworm", image)
    shutil.copy(package, image / "ridgefs.deb")
    run_program("chroot", image, "apt-get", "install", "--yes", "--no-install-recommends", "/ridgefs.deb",
                "python3-fsspec")


@contextlib.contextmanager
def create_network_namespace(name: str) -> Iterator[str]:
    namespace = NAMESPACE_PREFIX + name
    run_program("ip", "netns", "add", namespace)
    try:
        yield namespace
    finally:
        run_program("ip", "netns", "delete", namespace)


class Host:
    def __init__(self, name: str, root: Path, network_namespace: str) -> None:
        self.name = name
        self.root = root
        self._network_namespace = network_namespace

    def start_container(self) -> None:
        self._process = subprocess.Popen(
            ["systemd-nspawn", "--quiet", "--boot", "--register=no", "--keep-unit", "--console=passive",
             "--resolv-conf=off", "--bind=/dev/fuse", f"--machine={NAMESPACE_PREFIX}{self.name}",
             f"--directory={self.root}", f"--network-namespace-path=/run/netns/{self._network_namespace}"])

    def wait_for_boot(self) -> None:
        def has_booted() -> bool:
            assert self._process.poll() is None, f"systemd-nspawn of {self.name} exited"
            return any(Path(f"/proc/{pid}/root/run/systemd/private").exists()
                       and Path(f"/proc/{pid}/comm").read_text() == "systemd\n"
                       for pid in self._list_children())

        wait_until(has_booted, f"{self.name} has booted")
        self.run_script("systemctl start multi-user.target")

    def stop_container(self) -> None:
        self._process.terminate()
        self._process.wait(COMMAND_TIMEOUT_S)

    def _list_children(self) -> list[str]:
        return Path(f"/proc/{self._process.pid}/task/{self._process.pid}/children").read_text().split()

    def run_script(self, script: str, exit_code: int | None = 0) -> str:
        """Runs `script` as root in /root, and returns its stdout."""
        [init_pid] = self._list_children()
        result = subprocess.run(
            ["nsenter", "-a", "-t", init_pid, "bash", "-euo", "pipefail", "-c", f"cd /root\n{script}"],
            capture_output=True, text=True, env=ENVIRONMENT, timeout=COMMAND_TIMEOUT_S)
        assert exit_code in (None, result.returncode), f"{self.name}: {script}\n{result.stderr}"
        return result.stdout


@contextlib.contextmanager
def boot_hosts(image: Path, directory: Path, names: list[str]) -> Iterator[dict[str, Host]]:
    addresses = {name: f"192.0.2.{index}" for index, name in enumerate(names, 1)}
    hosts = {}
    with contextlib.ExitStack() as stack:
        switch = stack.enter_context(create_network_namespace("switch"))
        run_program("ip", "-n", switch, "link", "add", "name", "br0", "up", "type", "bridge")
        for name, address in addresses.items():
            namespace = stack.enter_context(create_network_namespace(name))
            run_program("ip", "-n", switch, "link", "add", "name", name, "up", "master", "br0",
                        "type", "veth", "peer", "name", "eth0", "netns", namespace)
            run_program("ip", "-n", namespace, "address", "add", f"{address}/24", "dev", "eth0")
            for device in ("lo", "eth0"):
                run_program("ip", "-n", namespace, "link", "set", device, "up")

            root, upper, work = (directory / name / part for part in ("root", "upper", "work"))
            for path in (root, upper, work):
                path.mkdir(parents=True)
            run_program("mount", "-t", "overlay", "-o", f"lowerdir={image},upperdir={upper},workdir={work}",
                        "overlay", root)
            stack.callback(run_program, "umount", root)
            (root / "etc/hostname").write_text(f"{name}\n")
            (root / "etc/resolv.conf").write_text("")
            # Debian's installer maps a host's own name to a loopback address.
            host_table = {**addresses, "localhost": "127.0.0.1", name: "127.0.1.1"}
            (root / "etc/hosts").write_text("".join(f"{value} {key}\n" for key, value in host_table.items()))

            hosts[name] = Host(name, root, namespace)
            hosts[name].start_container()
            stack.callback(hosts[name].stop_container)
            hosts[name].wait_for_boot()
        yield hosts
