"""Runs the GoogleTest program of c_api_test.cc, which needs a cluster."""

import subprocess
from collections.abc import Callable

import pytest
from harness import BUILD_DIRECTORY, COMMAND_TIMEOUT_S, IS_SANITIZED, Cluster


def run_test_program(cluster: Cluster, directory: str, test_filter: str) -> None:
    result = subprocess.run([BUILD_DIRECTORY / "tests/bin/c_api_test", test_filter], capture_output=True,
                            text=True, env={**cluster.environment, "RIDGE_TEST_DIRECTORY": directory},
                            timeout=COMMAND_TIMEOUT_S)
    assert result.returncode == 0 and "[       OK ]" in result.stdout, result.stdout + result.stderr


def test_c_api(shared_cluster: Cluster, store_directory: str) -> None:
    run_test_program(shared_cluster, store_directory, "--gtest_filter=-FullCluster.*")


def test_c_api_reports_a_full_cluster(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--capacity", "128M", storage_count=2)
    run_test_program(cluster, "/", "--gtest_filter=FullCluster.*")


def test_library_works_until_process_exit(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--tls")
    for index, mode in enumerate(["global", "cleanup", "put"] * 8):
        subprocess.run([BUILD_DIRECTORY / "tests/bin/exit_program", mode, f"/{index}"], check=True,
                       env=cluster.environment, timeout=COMMAND_TIMEOUT_S)
        assert cluster.read_file(f"/{index}") == b"contents"


def test_exit_flags_a_failed_save_unless_an_exit_handler_reports_it(start_cluster):
    cluster = start_cluster("--tls", storage_count=2)
    cluster.run("mkdir", "ridge:/limited")
    cluster.run("quota", "set", "ridge:/limited", "--bytes", "1M")
    for name in "abandon", "report":
        for mode in "put", name:
            subprocess.run([BUILD_DIRECTORY / "tests/bin/exit_program", mode, f"/limited/{name}"], check=True,
                           env=cluster.environment, timeout=COMMAND_TIMEOUT_S)
    assert [row["path"] for row in cluster.run_json("lost", "list", exit_code=None)] == ["/limited/abandon"]
    assert cluster.read_file("/limited/report") == b"contents"


def test_exit_saves_buffered_writes_or_flags_their_file(start_cluster):
    cluster = start_cluster("--tls", storage_count=2)
    cluster.run("mkdir", "ridge:/limited")
    cluster.run("quota", "set", "ridge:/limited", "--bytes", "1M")
    for path in "/file", "/limited/file":
        subprocess.run([BUILD_DIRECTORY / "tests/bin/exit_program", "write", path], check=True,
                       env=cluster.environment, timeout=COMMAND_TIMEOUT_S)
    assert cluster.read_file("/file") == b"n" * (3 << 20)
    assert [row["path"] for row in cluster.run_json("lost", "list", exit_code=None)] == ["/limited/file"]


@pytest.mark.skipif(IS_SANITIZED, reason="the C program lacks the C++ runtime of the sanitizer")
@pytest.mark.parametrize("options", [(), ("--tls",)], ids=["plain", "tls"])
def test_exit_saves_the_writes_of_handlers_from_before_dlopen(start_cluster, options):
    cluster = start_cluster(*options, storage_count=2)
    subprocess.run([BUILD_DIRECTORY / "tests/bin/plugin_program", BUILD_DIRECTORY / "lib/libridge.so",
                    "/file"], check=True, env=cluster.environment, timeout=COMMAND_TIMEOUT_S)
    assert cluster.read_file("/file") == b"body,footer,footer"
