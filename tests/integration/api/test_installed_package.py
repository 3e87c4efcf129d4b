"""Installs the library and the Python package, and uses them as an application would."""

import os
import re
import shlex
import subprocess
from pathlib import Path

import pytest

from harness import BUILD_DIRECTORY, COMMAND_TIMEOUT_S, SOURCE_DIRECTORY, Cluster

EXAMPLE_DIRECTORY = SOURCE_DIRECTORY / "examples"


def run_command(*arguments: str | Path, environment: dict[str, str] | None = None) -> str:
    result = subprocess.run(arguments, env=environment, capture_output=True, text=True,
                            timeout=COMMAND_TIMEOUT_S)
    assert result.returncode == 0, f"{arguments} failed:\n{result.stdout}\n{result.stderr}"
    return result.stdout


@pytest.fixture(scope="module")
def prefix(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("prefix")
    for component in ("api", "python"):
        run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", directory, "--component", component)
    return directory


def find_file(prefix: Path, name: str) -> Path:
    [path] = prefix.rglob(name)
    return path


def check_examples(cluster: Cluster, directory: str, checkpoint: Path, records: Path) -> None:
    output = run_command(checkpoint, f"{directory}/run", environment=cluster.environment)
    assert output == f"{directory}/run/rank-999: state of rank 999\n"
    assert cluster.read_file(f"{directory}/run/rank-7") == b"state of rank 7"
    run_command(records, f"{directory}/log", "first", environment=cluster.environment)
    output = run_command(records, f"ridge:{directory}/log", "second", environment=cluster.environment)
    assert output == "first\nsecond\n"


def test_examples_build_with_pkg_config(prefix: Path, shared_cluster: Cluster, store_directory: str,
                                        tmp_path: Path) -> None:
    environment = {**os.environ, "PKG_CONFIG_PATH": str(find_file(prefix, "ridge.pc").parent)}
    flags = shlex.split(run_command("pkg-config", "--cflags", "--libs", "ridge", environment=environment))
    flags += ["-Wall", "-Wextra", "-Werror", "-pedantic",
              f"-Wl,-rpath,{find_file(prefix, 'libridge.so').parent}"]
    run_command("clang-19", "-std=c99", EXAMPLE_DIRECTORY / "checkpoint.c", *flags, "-o", tmp_path / "c")
    run_command("clang++-19", "-std=c++17", EXAMPLE_DIRECTORY / "records.cc", *flags, "-o", tmp_path / "cc")
    check_examples(shared_cluster, store_directory, tmp_path / "c", tmp_path / "cc")


def test_examples_build_with_cmake(prefix: Path, shared_cluster: Cluster, store_directory: str,
                                   tmp_path: Path) -> None:
    run_command("cmake", "-S", EXAMPLE_DIRECTORY, "-B", tmp_path, "-GNinja", f"-DCMAKE_PREFIX_PATH={prefix}",
                "-DCMAKE_C_COMPILER=clang-19", "-DCMAKE_CXX_COMPILER=clang++-19")
    run_command("cmake", "--build", tmp_path)
    check_examples(shared_cluster, store_directory, tmp_path / "checkpoint_example",
                   tmp_path / "records_example")


def test_library_exports_exactly_the_header(prefix: Path) -> None:
    library = find_file(prefix, "libridge.so")
    assert "[libridge.so.0]" in run_command("readelf", "--dynamic", library)
    lines = run_command("nm", "--dynamic", "--defined-only", "--format=just-symbols", library).splitlines()
    declared = re.findall(r"^\w.* \*?(ridge_\w+)\(", find_file(prefix, "ridge.h").read_text(), re.MULTILINE)
    assert {line.split("@")[0] for line in lines} - {"RIDGE_0"} == set(declared)


def test_fsspec_finds_the_installed_package(prefix: Path, shared_cluster: Cluster,
                                            store_directory: str) -> None:
    environment = {**shared_cluster.environment, "PYTHONPATH": str(find_file(prefix, "ridgefs").parent)}
    program = f"import fsspec\nwith fsspec.open('ridge:/{store_directory}/a', 'w') as f: f.write('text')"
    run_command("/usr/bin/python3", "-c", program, environment=environment)
    assert shared_cluster.read_file(f"{store_directory}/a") == b"text"
    assert find_file(prefix, "py.typed").parent.name == "ridgefs"


def test_wheel_installs_in_a_virtual_environment(shared_cluster: Cluster, store_directory: str,
                                                 tmp_path: Path) -> None:
    python = tmp_path / "bin/python"
    run_command("/usr/bin/python3", "-m", "venv", "--system-site-packages", tmp_path)
    run_command(python, "-m", "pip", "install", "--no-index", max(BUILD_DIRECTORY.glob("*-abi3-*.whl")))
    program = (f"import fsspec, ridgefs\nfsspec.filesystem('ridge').pipe('{store_directory}/a', b'text')\n"
               "print(ridgefs.__file__)")
    assert str(tmp_path) in run_command(python, "-I", "-c", program, environment=shared_cluster.environment)
    assert shared_cluster.read_file(f"{store_directory}/a") == b"text"
