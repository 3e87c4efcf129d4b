"""Gives each client a network namespace with one link to the cluster, which can drop packets. Needs root."""

import ctypes
import ipaddress
import os
import subprocess
from pathlib import Path

_CLONE_NEWNET = 0x40000000
_FIRST_CLIENT_ADDRESS = ipaddress.IPv4Address("10.0.0.1")
_LIBC = ctypes.CDLL(None, use_errno=True)


def _run_command(command: str) -> None:
    subprocess.run(command.split(), check=True, timeout=60)


def _open_current_namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def _enter_namespace(descriptor: int) -> None:
    if _LIBC.setns(descriptor, _CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), f"setns({descriptor}, CLONE_NEWNET) failed")


def _enter_new_namespace() -> None:
    if _LIBC.unshare(_CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed; --cut-off-clients needs root")
    # The nodes listen on addresses in 127.0.0.0/8, which Linux otherwise routes only over `lo`.
    Path("/proc/sys/net/ipv4/conf/all/route_localnet").write_text("1")
    # A new namespace inherits the host's value, with which the links may not answer ARP for those addresses.
    Path("/proc/sys/net/ipv4/conf/all/arp_ignore").write_text("0")


def enter_cluster_namespace() -> None:
    """Moves the caller to a new network namespace, so that ClientNetwork does not change the host's."""
    _enter_new_namespace()
    _run_command("ip link set lo up")


class ClientNetwork:
    """Created in the cluster's namespace. Both ends of its veth link have the same name."""

    def __init__(self, client_index: int) -> None:
        self._link_name = link_name = f"client{client_index}"
        address = _FIRST_CLIENT_ADDRESS + client_index
        self._cluster_namespace = _open_current_namespace()
        cluster_path = f"/proc/{os.getpid()}/fd/{self._cluster_namespace}"
        _enter_new_namespace()
        self._client_namespace = _open_current_namespace()
        _run_command(f"ip link add name {link_name} up type veth peer name {link_name} netns {cluster_path}")
        _run_command(f"ip address add {address} dev {link_name}")
        _run_command(f"ip route add 127.0.0.0/8 dev {link_name}")
        _enter_namespace(self._cluster_namespace)
        _run_command(f"ip link set {link_name} up")
        _run_command(f"ip route add {address} dev {link_name}")

    def enter_namespace(self) -> None:
        _enter_namespace(self._client_namespace)

    def set_packet_loss(self, drops_sent: bool, drops_received: bool) -> None:
        """Drops all packets or none in each direction, as seen from the client."""
        for namespace, is_dropped in (
            (self._client_namespace, drops_sent),
            (self._cluster_namespace, drops_received),
        ):
            _enter_namespace(namespace)
            queue_length = 0 if is_dropped else 1000
            _run_command(f"tc qdisc replace dev {self._link_name} root pfifo limit {queue_length}")
