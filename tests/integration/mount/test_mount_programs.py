"""Unmodified programs from Debian write on one mount, and the result is checked on another."""

import os
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from mount_support import PYTHON, Directories, describe_tree, run_program


@pytest.fixture
def source_tree(tmp_path: Path) -> Path:
    """Some of the system's C headers, with links, a large file and a sparse file."""
    root = tmp_path / "source"
    root.mkdir()
    run_program("cp", "-a", "/usr/include/linux/netfilter", "/usr/include/netinet", root)
    (root / "large").write_bytes(random.randbytes(9_000_000))
    (root / "large").chmod(0o440)
    (root / "hard").hardlink_to(root / "netinet/in.h")
    (root / "relative").symlink_to("netinet/tcp.h")
    (root / "dangling").symlink_to("/no/such/file")
    with (root / "sparse").open("wb") as file:
        file.seek(20_000_000)
        file.write(b"end")
    # rsync does not set a time that is within one second of the present one.
    for path in (root, *root.rglob("*")):
        os.utime(path, ns=(0, random.randrange(10**18)), follow_symlinks=False)
    return root


@pytest.mark.parametrize("job", [
    ("--rw=write", "--bs=1M", "--size=24M"),
    ("--rw=randwrite", "--bsrange=1k-64k", "--bs_unaligned", "--size=4M", "--fsync=16"),
    ("--rw=randwrite", "--bs=16k", "--size=4M", "--ioengine=libaio", "--iodepth=16", "--direct=1"),
], ids=["sequential", "unaligned", "asynchronous"])
def test_fio_verifies(directories: Directories, tmp_path: Path, job: tuple[str, ...]) -> None:
    command = ("fio", "--name=job", "--numjobs=2", "--verify=crc32c", "--verify_fatal=1", *job)
    run_program(*command, f"--directory={directories[0]}", cwd=tmp_path)
    run_program(*command, f"--directory={directories[1]}", "--verify_only", cwd=tmp_path)


def test_rsync_copies_a_tree(directories: Directories, source_tree: Path) -> None:
    run_program("rsync", "-aH", f"{source_tree}/", directories[0])
    assert describe_tree(directories[1], True) == describe_tree(source_tree, True)
    assert run_program("rsync", "-aHci", "--dry-run", f"{source_tree}/", directories[1]) == b""


def test_tar_extracts_and_compares_a_tree(directories: Directories, source_tree: Path) -> None:
    archive = run_program("tar", "--create", "--sparse", "--format=posix", "-C", source_tree, ".")
    run_program("tar", "--extract", "--preserve-permissions", "-C", directories[0], input=archive)
    run_program("tar", "--compare", "-C", directories[1], input=archive)
    assert describe_tree(directories[1], True) == describe_tree(source_tree, True)
    run_program("rm", "-rf", *directories[1].iterdir())
    assert not list(directories[0].iterdir())


def test_git_clones_repacks_and_checks(directories: Directories, source_tree: Path) -> None:
    def run_git(directory: Path, *arguments: str | Path) -> bytes:
        return run_program("git", "-c", "user.name=test", "-c", "user.email=test@localhost", "-C", directory,
                           *arguments, env={**os.environ, "GIT_CONFIG_GLOBAL": "/dev/null"})

    run_git(source_tree, "init")
    run_git(source_tree, "add", ".")
    run_git(source_tree, "commit", "-m", "First")
    run_git(directories[0], "clone", f"file://{source_tree}", ".")
    (directories[0] / "netinet/in.h").write_text("changed")
    run_git(directories[0], "commit", "-am", "Second")
    run_git(directories[0], "gc")
    run_git(directories[1], "fsck", "--full", "--strict")
    assert run_git(directories[1], "status", "--porcelain") == b""
    assert run_git(directories[1], "log", "--format=%s") == b"Second\nFirst\n"


def test_sqlite_commits_from_two_mounts(directories: Directories) -> None:
    def run_sql(directory: Path, statements: str) -> bytes:
        return run_program("sqlite3", "-bail", "-cmd", ".timeout 200000", directory / "test.db", statements)

    run_sql(directories[0], "CREATE TABLE item (number INTEGER UNIQUE, data BLOB);")
    transaction = "BEGIN IMMEDIATE; INSERT INTO item SELECT count(*), randomblob(9000) FROM item; COMMIT;"
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda directory: run_sql(directory, transaction * 20), directories))
    query = "PRAGMA integrity_check; SELECT count(*), max(number) FROM item;"
    assert run_sql(directories[1], query) == b"ok\n40|39\n"


ARRAY_PREAMBLE = """
import sys, numpy
first, second = sys.argv[1:]
values = numpy.random.default_rng(1).random((12, 180, 360))
"""

NETCDF_SCRIPT = """
import netCDF4
with netCDF4.Dataset(first + "/a.nc", "w", format="NETCDF4") as dataset:
    for name, size in (("time", None), ("latitude", 180), ("longitude", 360)):
        dataset.createDimension(name, size)
    dataset.createVariable("t", "f8", ("time", "latitude", "longitude"), zlib=True)[:6] = values[:6]
with netCDF4.Dataset(second + "/a.nc", "a") as dataset:
    dataset["t"][6:] = values[6:]
with netCDF4.Dataset(first + "/a.nc") as dataset:
    assert numpy.array_equal(dataset["t"][:], values)
"""

HDF5_SCRIPT = """
import h5py
with h5py.File(first + "/a.h5", "w") as file:
    file.create_dataset("run/t", data=values, chunks=(1, 60, 60), fletcher32=True)
    file.flush()
    try:
        h5py.File(second + "/a.h5", "r")
    except BlockingIOError:
        pass
    else:
        raise AssertionError("the writer's lock did not exclude the other mount")
with h5py.File(second + "/a.h5", "r") as file:
    assert numpy.array_equal(file["run/t"][:], values)
"""

ZARR_SCRIPT = """
import xarray
dataset = xarray.Dataset({"t": (("time", "latitude", "longitude"), values)})
dataset.isel(time=slice(6)).to_zarr(first + "/a.zarr", encoding={"t": {"chunks": (4, 90, 90)}})
dataset.isel(time=slice(6, None)).to_zarr(second + "/a.zarr", append_dim="time")
assert xarray.open_dataset(first + "/a.zarr", engine="zarr").identical(dataset)
"""


@pytest.mark.parametrize("script", [NETCDF_SCRIPT, HDF5_SCRIPT, ZARR_SCRIPT], ids=["netcdf4", "hdf5", "zarr"])
def test_array_library_reads_what_it_wrote(directories: Directories, script: str) -> None:
    run_program(PYTHON, "-c", ARRAY_PREAMBLE + script, *directories)


MPI_SCRIPT = """
import sys, numpy
from mpi4py import MPI
world = MPI.COMM_WORLD
record_size, record_count = 10007, 64
contents = numpy.random.default_rng(1).integers(256, size=(record_count, world.size, record_size), dtype="u1")

def open_records(rank, mode):
    file = MPI.File.Open(world, sys.argv[1 + rank % 2] + "/shared", mode)
    layout = MPI.BYTE.Create_vector(record_count, record_size, world.size * record_size).Commit()
    file.Set_view(rank * record_size, MPI.BYTE, layout)
    return file

file = open_records(world.rank, MPI.MODE_CREATE | MPI.MODE_WRONLY)
getattr(file, sys.argv[3])(contents[:, world.rank].copy())
file.Close()
world.Barrier()
other_rank = (world.rank + 1) % world.size
records = numpy.empty((record_count, record_size), dtype="u1")
file = open_records(other_rank, MPI.MODE_RDONLY)
file.Read_all(records)
file.Close()
assert numpy.array_equal(records, contents[:, other_rank])
assert open(sys.argv[1] + "/shared", "rb").read() == contents.tobytes()
"""


@pytest.mark.parametrize("method_name", ["Write_all", "Write"])
def test_mpi_ranks_share_one_file(directories: Directories, method_name: str) -> None:
    root_options = ["--allow-run-as-root"] if os.geteuid() == 0 else []
    run_program("mpirun", *root_options, "--oversubscribe", "-n", 4, "--mca", "plm", "isolated",
                "--mca", "pml", "ob1", "--mca", "btl", "self,vader", "--mca", "oob_tcp_if_include", "lo",
                PYTHON, "-m", "mpi4py", "-c", MPI_SCRIPT, *directories, method_name)
