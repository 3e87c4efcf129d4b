"""Builds the Debian package, and uses it unpacked outside the checkout."""

import gzip
import json
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import BUILD_DIRECTORY, COMMAND_TIMEOUT_S

NOBODY_ID = 65534


@pytest.fixture
def public_directory() -> Iterator[Path]:
    """Other users cannot search tmp_path."""
    with tempfile.TemporaryDirectory() as name:
        os.chmod(name, 0o777)
        yield Path(name)


def run_unprivileged(directory: Path, *arguments: str | Path) -> str:
    identity = {"user": NOBODY_ID, "group": NOBODY_ID, "extra_groups": []} if os.geteuid() == 0 else {}
    environment = {"PATH": f"{directory}/usr/bin:/usr/bin:/bin",
                   "PYTHONPATH": f"{directory}/usr/lib/python3/dist-packages"}
    return subprocess.check_output(arguments, cwd=directory, env=environment, text=True,
                                   timeout=COMMAND_TIMEOUT_S, **identity)


def test_unpacked_package_runs_main_job_without_root(public_directory: Path, tmp_path: Path) -> None:
    subprocess.run(["cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", tmp_path], check=True)
    [package] = tmp_path.glob("*.deb")
    root = public_directory / "root"
    subprocess.run(["dpkg-deb", "--extract", package, root], check=True)
    shutil.rmtree(tmp_path)
    for pattern in ("include/ridge/ridge.h", "lib/**/libridge.so.0", "sbin/mount.fuse.ridge",
                    "share/ridgefs/alerts.yml", "share/doc/ridgefs/docs/commands.md"):
        assert list(root.glob(f"usr/{pattern}")), pattern
    for role in ("meta", "storage"):
        assert "\nUser=ridge\n" in (root / f"usr/lib/systemd/system/ridge-{role}.service").read_text()
    man_page = gzip.decompress((root / "usr/share/man/man1/ridge-mirror-extend.1.gz").read_bytes())
    assert b"Add parity to this data mirror" in man_page

    for words, expected in (("mirror sp", "split\n"), ("mirror split --mirror", "--mirror-id\n")):
        script = (f"source usr/share/bash-completion/completions/ridge; COMP_WORDS=(ridge {words});"
                  f"COMP_CWORD={len(words.split())}; _ridge; echo ${{COMPREPLY[*]}}")
        assert run_unprivileged(root, "bash", "-c", script) == expected
    assert run_unprivileged(root, "python3", "-c", "import ridgefs; print(ridgefs.__file__)").startswith(
        str(root))
    report = json.loads(run_unprivileged(
        root, "ridge", "bench", "checkpoint", "--workload", "small", "--ec", "8+2", "--scale", "0.002",
        "--storage", "12", "--meta", "3", "--clients", "2", "--directory", public_directory))
    assert report["workload"] == "small"  # A failed verification gives a non-zero exit code.
