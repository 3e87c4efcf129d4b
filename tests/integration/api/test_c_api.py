"""Runs the GoogleTest program of c_api_test.cc, which needs a cluster."""

import subprocess

from harness import BUILD_DIRECTORY, COMMAND_TIMEOUT_S, Cluster


def test_c_api(shared_cluster: Cluster, store_directory: str) -> None:
    result = subprocess.run([BUILD_DIRECTORY / "tests/bin/c_api_test"], capture_output=True, text=True,
                            env={**shared_cluster.environment, "RIDGE_TEST_DIRECTORY": store_directory},
                            timeout=COMMAND_TIMEOUT_S)
    assert result.returncode == 0 and "[  PASSED  ]" in result.stdout, result.stdout + result.stderr
