"""Lists of files as scripts and editors write them."""

import uuid

import pytest
from harness import Cluster


@pytest.fixture
def directory(shared_cluster: Cluster) -> str:
    path = f"/lists-{uuid.uuid4()}"
    shared_cluster.run("mkdir", "-p", f"ridge:{path}/inner")
    for name in ("a", "inner/b"):
        shared_cluster.write_file(f"{path}/{name}", b"contents")
    return path


@pytest.mark.parametrize("names", [("a", "inner/b", "a", "./a"), ("", "inner", "inner/b", "")])
def test_repeated_paths_are_extended_once(shared_cluster: Cluster, directory: str, names: tuple[str]) -> None:
    lines = "".join(f"ridge:{directory}/{name}\n" for name in names)
    rows = shared_cluster.run_json("mirror", "extend", "-r", "--files-from", "-", stdin=lines.encode())
    assert [row["result"] for row in rows] == ["ok"] * 2
    for name in ("a", "inner/b"):
        kinds = [mirror["kind"] for mirror in shared_cluster.get_layout(f"{directory}/{name}")["mirrors"]]
        assert kinds.count("data") == 2


@pytest.mark.parametrize("lines", [b"", b"\xef\xbb\xbf\r\n\n"])
def test_wait_for_an_empty_list_fails(shared_cluster: Cluster, lines: bytes) -> None:
    result = shared_cluster.run("resync", "wait", "--files-from", "-", stdin=lines, exit_code=1)
    assert b"has no PATH" in result.stderr


def test_carriage_returns_as_line_ends_are_refused(shared_cluster: Cluster, directory: str) -> None:
    lines = f"ridge:{directory}/a\rridge:{directory}/inner/b\r".encode()
    result = shared_cluster.run("rm", "-f", "--files-from", "-", stdin=lines, exit_code=1)
    assert b"line 1 has a carriage return" in result.stderr
    assert shared_cluster.read_file(f"{directory}/a") == b"contents"
