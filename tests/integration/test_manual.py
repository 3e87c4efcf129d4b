"""Runs the commands of the manual, and checks its links."""

import contextlib
import os
import re
import runpy
import struct
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import BUILD_DIRECTORY, COMMAND_TIMEOUT_S, RIDGE, SOURCE_DIRECTORY, Cluster
from user_host import USER_ID, mount_for_users

PAGES = sorted([*SOURCE_DIRECTORY.glob("*.md"), *SOURCE_DIRECTORY.glob("docs/**/*.md")])
MPI_SETTINGS = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
                "OMPI_MCA_rmaps_base_oversubscribe": "1", "OMPI_MCA_btl": "self,vader",
                "OMPI_MCA_oob_tcp_if_include": "lo"}


def read_shell_blocks(name: str) -> str:
    blocks = re.findall(r"```sh\n(.*?)```", (SOURCE_DIRECTORY / "docs" / name).read_text(), re.DOTALL)
    assert blocks
    return "".join(blocks)


def run_page(name: str, directory: Path, environment: dict[str, str]) -> None:
    subprocess.run(["bash", "-euxo", "pipefail", "-c", read_shell_blocks(name)], cwd=directory, check=True,
                   env={**environment, "PATH": f"{BUILD_DIRECTORY}:{os.environ['PATH']}"},
                   timeout=COMMAND_TIMEOUT_S)


def list_anchors(page: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_quick_start(tmp_path: Path) -> None:
    with contextlib.closing(Cluster(tmp_path / "cluster")) as cluster:
        try:
            run_page("quick-start.md", tmp_path, cluster.environment)
        finally:
            subprocess.run(["fusermount3", "-uqz", tmp_path / "mount"], capture_output=True)


def test_runbook(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster("--targets", 2, "--domains", 5, storage_count=5)
    cluster.write_file("/file", b"contents")
    cluster.wait_for_resync()
    run_page("runbook.md", tmp_path, cluster.environment)
    assert cluster.read_file("/file") == b"contents"


def test_mirror_and_monitoring_pages(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster()
    cluster.run("mkdir", "-p", "ridge:/run7/step-120")
    cluster.write_file("/run7/step-120/a.nc", b"contents")
    for name in ("monitoring.md", "quotas.md", "mirrors.md"):
        run_page(name, tmp_path, cluster.environment)
    assert [mirror["kind"] for mirror in cluster.get_layout("/run7/step-120/a.nc")["mirrors"]] == ["data"] * 2


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")
def test_checkpoint_job_of_a_user_without_a_key(start_cluster: Callable[..., Cluster]) -> None:
    with mount_for_users(start_cluster()) as host:
        home = host.make_home(USER_ID)
        environment = MPI_SETTINGS | {"HOME": str(home), "PATH": f"{host.directory}:/usr/bin:/bin"}
        host.run_program("bash", "-euxo", "pipefail", "-c", read_shell_blocks("parallel-io.md"), cwd=home,
                         env=environment)
        assert os.listdir(home / "checkpoints") == ["step-2"]
        assert (home / "checkpoints/step-2/state.bin").read_bytes() == struct.pack("d", 2) * 400_000


def test_checkpoint_job(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    mount_point = cluster.mount()
    run_page("parallel-io.md", mount_point, cluster.environment | MPI_SETTINGS)
    assert os.listdir(mount_point / "checkpoints") == ["step-2"]
    assert (mount_point / "checkpoints/step-2/state.bin").read_bytes() == struct.pack("d", 2) * 400_000


def test_documented_commands_and_options_exist() -> None:
    root = runpy.run_path(str(SOURCE_DIRECTORY / "packaging/generate_manual.py"))["read_command"](RIDGE)
    commands = {command.name: command for command in root.list_commands()}
    pattern = re.compile(r"(?:`|^ *|build/)(ridge [a-z][^`|#&\n]*)", re.MULTILINE)
    lines = [(page, line) for page in PAGES for line in pattern.findall(page.read_text())]
    assert len(lines) > 100
    invalid_lines = []
    for page, line in lines:
        words = line.split()
        command = commands.get(" ".join(words[:3])) or commands.get(" ".join(words[:2]))
        if (command is None or (command.subcommands and len(words) > 2)
                or not set(re.findall(r"--[a-z-]+", line)) <= set(command.list_options())):
            invalid_lines.append(f"{page.name}: {line}")
    assert invalid_lines == []


def test_relative_links_resolve() -> None:
    links = [(page, *link) for page in PAGES
             for link in re.findall(r"\]\(([^)#:\s]*)(?:#([^)]+))?\)", page.read_text())]
    assert links
    broken_links = []
    for page, path, anchor in links:
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(f"{page.name}: {path}#{anchor}")
    assert broken_links == []
