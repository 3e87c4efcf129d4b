import contextlib
import html
import http.client
import json
import os
import pty
import re
import shutil
import socket
import subprocess
import urllib.parse
from collections.abc import Callable
from pathlib import Path

import pytest
from file_trees import MIB, UNUSUAL_NAMES, make_bytes
from harness import BUILD_DIRECTORY, COMMAND_TIMEOUT_S, SOURCE_DIRECTORY, Cluster, wait_until
from prometheus_client.parser import text_string_to_metric_families

ALERTS_PATH = SOURCE_DIRECTORY / "monitoring/alerts.yml"
# Stands for a node that is paused after it has sent `replies`.
STALLING_FETCH = """
fetch = (url, options) => new Promise((resolve, reject) => {
  const reply = replies.shift();
  if (reply) resolve({ ok: true, json: async () => reply });
  options?.signal?.addEventListener("abort", () => reject(options.signal.reason));
});
"""


def fetch_page(address: str, target: str, method: str = "GET", host: str | None = None) -> tuple[int, str]:
    with contextlib.closing(http.client.HTTPConnection(address, timeout=COMMAND_TIMEOUT_S)) as connection:
        connection.request(method, target, headers={"Host": host or address})
        response = connection.getresponse()
        return response.status, response.read().decode()


def get_http_address(cluster: Cluster, node: str) -> str:
    address: str = cluster.list_nodes()[node]["http_address"]
    return address


def scrape_metrics(address: str, target: str = "/metrics") -> dict[str, float]:
    """Returns the sum of each metric over its labels."""
    status, text = fetch_page(address, target)
    assert status == 200, text
    return {
        family.samples[0].name: sum(sample.value for sample in family.samples)
        for family in text_string_to_metric_families(text)
    }


def test_metrics_follow_the_cluster_and_cover_the_alert_rules(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--targets", 2, storage_count=2)
    cluster.run("resync", "pause")
    cluster.write_file("/file", make_bytes(MIB))
    [server] = cluster.get_layout("/file")["mirrors"][0]["servers"]
    targets = cluster.run_json("server", "list", "--targets")
    empty_target = next(target for target in targets if target["name"] != server)
    cluster.run("server", "fail", empty_target["name"], "--target", empty_target["target_id"])
    meta_address, storage_address = get_http_address(cluster, "meta-0"), get_http_address(cluster, server)
    metrics = (
        scrape_metrics(meta_address)
        | scrape_metrics(meta_address, "/metrics/cluster")
        | scrape_metrics(storage_address)
    )
    expected_metrics = {
        "ridge_replica_is_leader": 9,
        "ridge_node_serving": 1,
        "ridge_node_unserved_targets": 0,
        "ridge_target_live_bytes": MIB,
        "ridge_cluster_unprotected_bytes": MIB,
        "ridge_cluster_resync_paused": 1,
        "ridge_cluster_disk_failed": 1,
    }
    assert expected_metrics.items() <= metrics.items()
    assert metrics["ridge_user_written_bytes_total"] == metrics["ridge_client_written_bytes_total"] >= MIB
    assert set(re.findall(r"\bridge_\w+", ALERTS_PATH.read_text())) <= metrics.keys()

    cluster.run_local("wipe", server)
    cluster.run("server", "fail", server)
    wait_until(
        lambda: scrape_metrics(meta_address, "/metrics/cluster").get("ridge_cluster_lost_files") == 1,
        "the loss is reported",
    )


def test_unprotected_bytes_include_files_on_a_server_that_is_down(
    start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(storage_count=2)
    for size in (5, 17 * MIB):
        cluster.write_file(f"/{size}", make_bytes(size))
    cluster.wait_for_resync()
    cluster.run_local("kill", "storage-0")
    status = cluster.get_status()
    assert (status["unprotected_file_count"], status["unprotected_bytes"]) == (2, 17 * MIB + 5)


def test_scrape_waits_for_the_first_connection(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=1, meta_count=3)
    address = get_http_address(cluster, "meta-0")
    cluster.run_local("kill", "meta-0", "meta-1", "meta-2")
    cluster.run_local("start", "meta-0")
    with contextlib.closing(http.client.HTTPConnection(address, timeout=COMMAND_TIMEOUT_S)) as connection:

        def send_request() -> bool:
            with contextlib.suppress(ConnectionRefusedError):
                connection.connect()
                connection.request("GET", "/metrics/cluster")
            return connection.sock is not None

        wait_until(send_request, "meta-0 accepts HTTP connections")
        cluster.run_local("start", "meta-1", "meta-2")
        response = connection.getresponse()
        # On a slow host the election can take longer than the request's timeout.
        assert response.status == 200 or response.read().startswith(b"timeout")


def test_node_metrics_need_no_quorum(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=1, meta_count=3)
    address = get_http_address(cluster, "meta-0")
    cluster.run_local("kill", "meta-1", "meta-2")
    wait_until(
        lambda: scrape_metrics(address)["ridge_replica_has_leader"] == 0, "all leaders have stepped down"
    )
    command = cluster.spawn("status", stdout=subprocess.PIPE)
    assert fetch_page(address, "/metrics/cluster")[0] == 503
    status = json.loads(command.communicate(timeout=COMMAND_TIMEOUT_S)[0])
    assert (command.returncode, len(status["down_meta_nodes"])) == (1, 2)
    assert status["summary"].startswith("unknown")
    cluster.run_local("up")
    wait_until(lambda: fetch_page(address, "/metrics/cluster")[0] == 200, "the status is back")


@pytest.mark.skipif(
    not shutil.which("promtool"), reason="promtool is in the package prometheus, which starts a service"
)
def test_promtool_accepts_rules_and_metrics(shared_cluster: Cluster) -> None:
    subprocess.run(["promtool", "test", "rules", ALERTS_PATH.with_name("alerts_test.yml")], check=True)
    for node, target in (("meta-0", "/metrics"), ("meta-0", "/metrics/cluster"), ("storage-0", "/metrics")):
        text = fetch_page(get_http_address(shared_cluster, node), target)[1]
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)


def test_page_has_the_address_of_each_metadata_node(shared_cluster: Cluster) -> None:
    overview = json.loads(fetch_page(get_http_address(shared_cluster, "meta-1"), "/api/overview")[1])
    nodes = shared_cluster.list_nodes()
    assert {node["name"]: node["http_address"] for node in overview["meta_nodes"]} == {
        name: node["http_address"] for name, node in nodes.items() if node["role"] == "meta"
    }


def test_layout_of_any_name(shared_cluster: Cluster, store_directory: str) -> None:
    address = get_http_address(shared_cluster, "meta-1")
    for path in (f"{store_directory}/{name}" for name in (*UNUSUAL_NAMES, "a+b&c=%41")):
        shared_cluster.run("mirror", "create", f"ridge:{path}")
        status, text = fetch_page(
            address, "/api/layout?" + urllib.parse.urlencode({"path": os.fsencode(path)})
        )
        assert (status, json.loads(text)) == (200, shared_cluster.get_layout(path))
    for query in ("", "path=/missing", "path=%", "path=%zz%0", "path=" + "x" * 5000):
        assert fetch_page(address, f"/api/layout?{query}")[0] == 404


def test_layout_below_a_private_directory_is_hidden(
    shared_cluster: Cluster, store_directory: str, tmp_path: Path
) -> None:
    (tmp_path / "private").mkdir(mode=0o700)
    (tmp_path / "private/file").write_text("secret")
    shared_cluster.run("cp", "-r", tmp_path / "private", f"ridge:{store_directory}")
    address = get_http_address(shared_cluster, "meta-1")
    for name in ("file", "missing"):
        status, text = fetch_page(address, f"/api/layout?path={store_directory}/private/{name}")
        assert status != 200
        assert "permission" in text.lower()


@pytest.mark.parametrize("restriction", [("setfacl", "-m", "u:1002:---"), ("chmod", "705")])
def test_layout_below_a_directory_that_excludes_some_users_is_hidden(
    shared_cluster: Cluster, store_directory: str, tmp_path: Path, restriction: tuple[str, ...]
) -> None:
    (tmp_path / "project/run").mkdir(parents=True)
    (tmp_path / "project/run/file").write_text("secret")
    (tmp_path / "project").chmod(0o755)
    subprocess.run([*restriction, tmp_path / "project"], check=True)
    shared_cluster.run("cp", "-r", "-p", tmp_path / "project", f"ridge:{store_directory}")
    address = get_http_address(shared_cluster, "meta-1")
    status, text = fetch_page(address, f"/api/layout?path={store_directory}/project/run/file")
    assert status != 200
    assert "permission" in text.lower()


def test_server_is_read_only_and_bounded(shared_cluster: Cluster) -> None:
    address = get_http_address(shared_cluster, "meta-2")
    assert fetch_page(address, "/", method="POST")[0] == 405
    assert fetch_page(address, "/", host="rebound.example:80")[0] == 403
    assert fetch_page(address, "/", host="localhost:80")[0] == 200
    assert fetch_page(address, "/../ridge.toml")[0] == 404
    host, port = address.split(":")
    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(socket.create_connection((host, int(port)), COMMAND_TIMEOUT_S))
            for _ in range(40)
        ]
        for connection, message in zip(connections, (b"\xff\r\n\r\n", b"GET /".ljust(16384, b"x"))):
            connection.sendall(message)
            assert connection.recv(100).startswith(b"HTTP/1.1 400")
        # The idle connections time out, which admits this one.
        assert scrape_metrics(address)["ridge_node_serving"] == 1


@pytest.mark.parametrize(("listen_host", "other_name_status"), [("0.0.0.0", 200), ("meta-a", 403)])
@pytest.mark.skipif(os.geteuid() != 0, reason="it needs its own network namespace")
def test_own_host_name_is_accepted(tmp_path: Path, listen_host: str, other_name_status: int) -> None:
    (tmp_path / "hosts").write_text("127.0.0.1 localhost\n127.0.1.1 meta-a other\n")
    script = f"""
        ip link set lo up
        mount --bind hosts /etc/hosts
        ridge init cluster --meta meta-a --domains 1 >&2
        meta='ridge meta --config cluster/node.toml --name meta-0 --address meta-a --data meta'
        $meta --format >&2
        $meta --http {listen_host} >&2 &
        ridge --config cluster/ridge.toml metadata wait --timeout 2m >&2
        for name in meta-a other; do
          python3 -c "import http.client; c = http.client.HTTPConnection('$name', 9600)
c.request('GET', '/metrics')
print(c.getresponse().status)"
        done"""
    output = subprocess.check_output(
        ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "sh", "-ec", script],
        cwd=tmp_path, env={"PATH": f"{BUILD_DIRECTORY}:/usr/sbin:/usr/bin"}, timeout=COMMAND_TIMEOUT_S)
    assert output.split() == [b"200", str(other_name_status).encode()]


def render_page(url: str, profile_directory: Path, duration_ms: int = 3000) -> str:
    options = [
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--no-proxy-server",
        f"--user-data-dir={profile_directory}",
        f"--virtual-time-budget={duration_ms}",
        "--dump-dom",
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
    ]
    return subprocess.check_output(["chromium", *options, url], text=True, timeout=COMMAND_TIMEOUT_S)


def test_page_in_browser(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(storage_count=4)
    path = "/<img src=x onerror=alert(1)>&amp;"
    cluster.write_file(path, b"contents")
    cluster.wait_for_resync()
    server = cluster.get_layout(path)["mirrors"][0]["servers"][0]
    cluster.run_local("kill", server)
    address = get_http_address(cluster, "meta-0")
    wait_until(lambda: json.loads(fetch_page(address, "/api/history")[1]), "the backlog has a sample")

    document = render_page(f"http://{address}/?{urllib.parse.urlencode({'path': path})}", tmp_path)
    assert "of 1 files, 1 unprotected, 1 degraded" in document and "<polyline points=" in document
    assert sorted(re.findall(r'<button class="([^"]+)"', document)) == [
        "down holder",
        "up",
        "up",
        "up holder",
    ]
    assert f"<td>in-sync, degraded</td><td>1</td><td>{server}</td>" in document
    assert f"{html.escape(path, quote=False)}: 8 B" in document and "<img" not in document
    assert f"Servers that are down: {server}." in document

    overview = json.loads(fetch_page(address, "/api/overview")[1])
    overview["status"] |= {"unplaceable_file_count": 3, "lost_file_count": 1}
    history = [[overview["time_s"] - age_s, 1, 8] for age_s in (100, 95, 10, 5)]
    for name in ("page.js", "page.css"):
        (tmp_path / name).write_text(fetch_page(address, f"/{name}")[1])
    script = f"<script>const replies = {json.dumps([overview, history])};{STALLING_FETCH}</script>"
    (tmp_path / "page.html").write_text(fetch_page(address, "/")[1] + script)
    document = render_page(f"file://{tmp_path}/page.html", tmp_path, duration_ms=30000)
    assert "The status is unknown" in document and '<body class="outdated">' in document
    assert "3 cannot be placed" in document and "time left" not in document
    assert "ridge lost restore" in document
    assert document.count("<polyline") == 2


def test_status_on_terminal(shared_cluster: Cluster) -> None:
    terminal, terminal_device = pty.openpty()
    assert shared_cluster.spawn("status", stdout=terminal_device).wait(COMMAND_TIMEOUT_S) == 0
    text = os.read(terminal, 4096).decode()
    for descriptor in (terminal, terminal_device):
        os.close(descriptor)
    assert re.search(r"^servers +12; down: -; failed: -", text, re.MULTILINE)
