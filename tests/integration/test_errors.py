"""Bad arguments, keys and messages, a full disk and an unreachable cluster give clear errors."""

import contextlib
import re
import socket
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from file_trees import MIB, make_bytes
from harness import Cluster, run_ridge, wait_until


@pytest.mark.parametrize(
    "command_line, expected_text",
    [
        ("", "subcommand"),
        ("frobnicate", "frobnicate"),
        ("mirror", "ridge mirror --help"),
        ("ls --bogus", "--bogus"),
        ("rm", "PATH"),
        ("cp only-one", "SOURCE... DESTINATION"),
        ("policy set ridge:/ --ec 8", "--ec"),
        ("policy set ridge:/ -N 0", "-N"),
        ("policy set ridge:/ --sync never", "delayed or immediate"),
        ("mirror split ridge:/a", "--mirror-id"),
        ("mirror split --mirror-id 1 -f ridge:/c ridge:/a ridge:/b", "exactly one PATH"),
        ("mirror extend -N 1 --total 2 ridge:/a", "excludes"),
        ("mirror extend --mirror-id 1 ridge:/a", "--ec"),
        ("mirror set --mirror-id 1 --flags stale ridge:/a", "invalid flag 'stale'"),
        ("mirror resync --only 1,x ridge:/a", "'x'"),
        ("mirror convert ridge:/a", "-N or --ec"),
        ("find ridge:/ --state fresh", "in-sync"),
        ("storage --address localhost:0", "expected a port from 1 to 65535"),
        ("resync wait --timeout soon", "invalid duration 'soon'"),
        ("local up cluster --storage 0", "--storage"),
        ("local up cluster --capacity 1K", "4MiB"),
        ("key create --role user key.toml", "--uid"),
    ],
)
def test_usage_error(tmp_path: Path, command_line: str, expected_text: str) -> None:
    result = run_ridge(*command_line.split(), exit_code=2, cwd=tmp_path)
    assert expected_text in result.stderr.decode()
    assert result.stdout == b"" and not list(tmp_path.iterdir())


def write_config(path: Path, text: str) -> Path:
    path.touch(0o600)
    path.write_text(text)
    return path


def test_missing_files(shared_cluster: Cluster, tmp_path: Path) -> None:
    assert (
        b"absent.toml: No such file"
        in run_ridge("status", "--config", tmp_path / "absent.toml", exit_code=1).stderr
    )
    assert b"has no local cluster" in run_ridge("local", "down", tmp_path, exit_code=1).stderr
    assert (
        b"absent: No such file"
        in shared_cluster.run("rm", "--files-from", tmp_path / "absent", exit_code=1).stderr
    )
    assert b"no storage server" in shared_cluster.run("server", "fail", "storage-99", exit_code=1).stderr


def test_key_of_another_cluster(shared_cluster: Cluster, tmp_path: Path) -> None:
    addresses = re.findall(r'"(127[^"]+)"', shared_cluster.config_path.read_text())
    run_ridge("init", tmp_path, "--meta", ",".join(addresses), "--domains", 1, "--meta-threads", 2)
    for arguments in (["status"], ["ls", "ridge:/"]):
        errors = run_ridge(*arguments, config_path=tmp_path / "ridge.toml", exit_code=1).stderr
        assert b"key" in errors and b"cluster" in errors


def test_altered_key(shared_cluster: Cluster, tmp_path: Path) -> None:
    text = shared_cluster.config_path.read_text()
    characters = list(text)
    index = text.rindex('"') - 12
    characters[index] = "1" if text[index] == "0" else "0"
    config_path = write_config(tmp_path / "ridge.toml", "".join(characters))
    assert b"key" in run_ridge("status", config_path=config_path, exit_code=1).stderr


@pytest.mark.parametrize("action", ["kill", "pause"])
def test_unreachable_cluster(start_cluster: Callable[..., Cluster], tmp_path: Path, action: str) -> None:
    cluster = start_cluster(storage_count=1)
    config_path = write_config(
        tmp_path / "ridge.toml", cluster.config_path.read_text() + "connect_timeout = '1s'\n"
    )
    cluster.run_local(action, "meta-0")
    for arguments in (["status"], ["cp", "-", "ridge:/file"]):
        errors = run_ridge(*arguments, config_path=config_path, exit_code=1).stderr.decode()
        assert cluster.list_nodes()["meta-0"]["address"] in errors


def test_bulk_command_stops_when_cluster_becomes_unreachable(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(storage_count=1)
    text = cluster.config_path.read_text() + "connect_timeout = '2s'\nrequest_timeout = '2s'\n"
    process = cluster.spawn(
        "mkdir",
        "-v",
        "--config",
        write_config(tmp_path / "ridge.toml", text),
        "--files-from",
        "-",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        bufsize=0,
    )
    assert process.stdin is not None and process.stdout is not None
    process.stdin.write(b"ridge:/first\n")
    assert b"created" in process.stdout.readline()
    cluster.run_local("kill", "meta-0")
    names = b"".join(b"ridge:/%d\n" % index for index in range(1_000_000))
    last_line = process.communicate(names, timeout=120)[1].splitlines()[-1]
    assert process.returncode == 1 and b"1 done" in last_line


def test_malformed_and_oversized_messages_are_rejected(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=1)
    cluster.write_file("/file", b"contents")
    nodes = cluster.list_nodes()
    for node in nodes.values():
        host, port = node["address"].split(":")
        for message in (b"GET / HTTP/1.0\r\n\r\n" * 10, b"\xff" * (16 * MIB), bytes(4096), make_bytes(MIB)):
            with socket.create_connection((host, int(port)), timeout=120) as connection:
                # The server must close the connection; a timeout fails the test.
                with contextlib.suppress(ConnectionError):
                    connection.sendall(message)
                    while connection.recv(MIB):
                        pass
    assert cluster.list_nodes() == nodes
    assert cluster.read_file("/file") == b"contents"


def test_full_cluster_refuses_writes_and_recovers(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--capacity", "32M", storage_count=3)
    stored_contents = {}
    for index in range(100):
        contents = make_bytes(MIB, index)
        result = cluster.run("cp", "-", f"ridge:/file-{index}", stdin=contents, exit_code=None)
        if result.returncode != 0:
            break
        stored_contents[f"file-{index}"] = contents
    assert result.returncode == 3 and b"space" in result.stderr
    assert len(stored_contents) >= 16
    cluster.run("cp", "-", "ridge:/file-0", stdin=make_bytes(24 * MIB), exit_code=3)

    cluster.wait_for_resync()
    assert set(cluster.run("ls", "ridge:/").stdout.decode().split()) == stored_contents.keys()
    paths = [f"ridge:/{name}" for name in stored_contents]
    assert cluster.run("cat", *paths).stdout == b"".join(stored_contents.values())
    cluster.run("rm", *paths)
    wait_until(
        lambda: cluster.run("cp", "-", "ridge:/new", stdin=make_bytes(8 * MIB), exit_code=None).returncode
        == 0,
        "the space is free again",
        interval_s=1,
    )
    cluster.run("fsck")
