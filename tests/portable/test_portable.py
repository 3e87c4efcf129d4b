"""Uses the results of `make portable` outside the checkout, with glibc 2.28 as the only system library."""

import os
import subprocess
from pathlib import Path

import pytest
from harness import BUILD_DIRECTORY, SOURCE_DIRECTORY

GLIBC_DIRECTORY = BUILD_DIRECTORY / "glibc-2.28/x86_64-conda-linux-gnu/sysroot/lib64"
LOADER = GLIBC_DIRECTORY / "ld-2.28.so"


def run_command(*arguments, **options):
    return subprocess.run(arguments, check=True, text=True, stdout=subprocess.PIPE, timeout=600,
                          **options).stdout


def use_old_glibc(program):
    """Nodes are started from /proc/self/exe, so running `program` as an argument of the loader would fail."""
    search_path = run_command("patchelf", "--print-rpath", program).strip()
    run_command("patchelf", "--force-rpath", "--set-rpath", f"{search_path}:{GLIBC_DIRECTORY}", program)
    run_command("patchelf", "--set-interpreter", LOADER, program)


@pytest.fixture(scope="module")
def tree(tmp_path_factory):
    directory = tmp_path_factory.mktemp("portable")
    run_command("tar", "-xf", max(BUILD_DIRECTORY.glob("ridgefs-*-linux-*.tar.gz")), "-C", directory)
    [top_directory] = directory.iterdir()
    use_old_glibc(top_directory / "bin/ridge")
    [wheel] = top_directory.glob("share/ridgefs/*-manylinux_2_28_*.whl")
    run_command("/usr/bin/python3", "-m", "venv", "--system-site-packages", top_directory / "venv")
    run_command(top_directory / "venv/bin/python", "-m", "pip", "install", "--no-index", wheel)
    return top_directory


@pytest.fixture
def environment(tree, tmp_path):
    run_command(tree / "bin/ridge", "local", "up", tmp_path / "cluster", "--storage", "7", "--tls")
    yield {"RIDGE_CONFIG": str(tmp_path / "cluster/ridge.toml"), "PATH": "/usr/bin:/bin"}
    run_command(tree / "bin/ridge", "local", "down", tmp_path / "cluster")


@pytest.mark.parametrize("pattern", ["bin/ridge", "lib64/libridge.so.0", "venv/**/_binding.abi3.so"])
def test_binary_needs_only_old_glibc(tree, pattern):
    [binary] = tree.glob(pattern)
    listing = run_command(LOADER, "--library-path", GLIBC_DIRECTORY, "--list", binary,
                          stderr=subprocess.STDOUT)
    paths = [Path(line.split()[2]).resolve() for line in listing.splitlines() if "=>" in line]
    assert "not found" not in listing
    assert (GLIBC_DIRECTORY / "libc.so.6").resolve() in paths
    assert all(path.is_relative_to(tree) or path.is_relative_to(GLIBC_DIRECTORY.resolve()) for path in paths)


def test_demo_passes(tree):
    run_command(SOURCE_DIRECTORY / "scripts/demo", tree / "bin/ridge")


def run_burst(tree, output_directory, *wrapper):
    run_command(*wrapper, tree / "bin/ridge", "bench", "checkpoint", "--workload", "small", "--interface",
                "mount", "--scale", "0.01", "--storage", "12", "--meta", "3", "--clients", "2", "--tls",
                "--directory", output_directory)


def test_burst_through_mounts_verifies(tree, tmp_path):
    run_burst(tree, tmp_path)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can replace /proc/loadavg")
def test_burst_on_an_overloaded_host_verifies(tree, tmp_path):
    """There a mount binds itself to a CPU, and batches its requests and replies."""
    load_path = tmp_path / "loadavg"
    load_path.write_text("0.00 0.00 0.00 10000/10000 1\n")
    script = 'mount --bind "$0" /proc/loadavg && exec "$@"'
    run_burst(tree, tmp_path, "unshare", "--mount", "sh", "-c", script, load_path)


def test_parse_error_is_reported(tree):
    """The parser throws an exception, which needs the unwinder's _dl_find_object()."""
    assert subprocess.run([tree / "bin/ridge", "--no-such-option"]).returncode == 2


def test_library_and_wheel_share_a_file(tree, environment, tmp_path):
    run_command("clang-19", f"--sysroot={GLIBC_DIRECTORY.parent}", "--gcc-toolchain=/usr", "-static-libgcc",
                SOURCE_DIRECTORY / "examples/checkpoint.c", "-o", tmp_path / "example",
                f"-Wl,-rpath,{tree}/lib64",
                *run_command("pkg-config", "--cflags", "--libs", tree / "lib64/pkgconfig/ridge.pc").split())
    use_old_glibc(tmp_path / "example")
    run_command(tmp_path / "example", "/run", env=environment)
    program = "import fsspec; print(fsspec.filesystem('ridge').cat('/run/rank-7').decode())"
    assert run_command(tree / "venv/bin/python", "-I", "-c", program, env=environment) == "state of rank 7\n"


def test_cmake_finds_the_library(tree, tmp_path):
    run_command("cmake", "-S", SOURCE_DIRECTORY / "examples", "-B", tmp_path, "-GNinja",
                f"-Dridge_DIR={tree}/lib64/cmake/ridge", "-DCMAKE_C_COMPILER=clang-19",
                "-DCMAKE_CXX_COMPILER=clang++-19")
    run_command("cmake", "--build", tmp_path)


def test_rpm_requires_only_old_glibc():
    package = max(BUILD_DIRECTORY.glob("ridgefs-*.rpm"))
    requirements = run_command("rpm", "--query", "--requires", "--package", package).splitlines()
    libraries = {line.split("(")[0] for line in requirements if ".so" in line}
    assert "libc.so.6" in libraries
    assert all((GLIBC_DIRECTORY / name).exists() for name in libraries)
    assert "/usr/bin/ridge" in run_command("rpm", "--query", "--list", "--package", package).splitlines()
