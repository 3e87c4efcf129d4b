#!/usr/bin/python3
"""Times netCDF, Python, git and other everyday programs in any directory, and checks their results.

It prints one JSON object with the seconds of each job. It needs the packages of scripts/packages/jobs.txt.
"""

import argparse
import importlib.util
import json
import multiprocessing
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import netCDF4
import numpy
from numpy.typing import NDArray

SOURCE_DIRECTORY = Path(__file__).resolve().parent
JOB_NAMES = ("netcdf", "ncatted", "ncks", "ncrcat", "fortran", "readers", "streams", "tree", "cdo", "zarr",
             "imports", "copies")
FILES_PER_DIRECTORY = 100
READER_COUNT = 16
# The cost of a lookup can grow with its depth.
RUN_PATH = "projects/climate/user/run"
IMPORTED_PACKAGES = ("numpy", "pandas", "xarray")
ZARR_SOURCE = """
import sys, numpy, zarr
values = numpy.arange(int(sys.argv[3]) * 8192).reshape(-1, 8192)
if sys.argv[1] == "write":
    zarr.save_array(sys.argv[2], values, chunks=(1, 8192), compressor=None)
else:
    sys.exit(not numpy.array_equal(zarr.load(sys.argv[2]), values))
"""


def run_program(*command: object) -> str:
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True).stdout


def write_classic_file(path: Path, record_count: int, row_count: int = 720) -> NDArray[numpy.float32]:
    values = numpy.random.default_rng().random((record_count, row_count, 1440), dtype=numpy.float32)
    with tempfile.NamedTemporaryFile() as local_file:
        with netCDF4.Dataset(local_file.name, "w", format="NETCDF3_64BIT_OFFSET") as dataset:
            for name, size in (("time", None), ("lat", row_count), ("lon", 1440)):
                dataset.createDimension(name, size)
            dataset.createVariable("temperature", "f4", ("time", "lat", "lon"))[:] = values
        shutil.copyfile(local_file.name, path)
    return values


def check_classic_file(path: Path, expected_values: NDArray[numpy.float32]) -> None:
    with netCDF4.Dataset(path.name, memory=path.read_bytes()) as dataset:
        if not numpy.array_equal(dataset["temperature"][:], expected_values):
            raise ValueError(f"{path} has the wrong values")


def fill_directory(directory: Path) -> None:
    directory.mkdir(parents=True)
    for index in range(FILES_PER_DIRECTORY):
        (directory / f"file-{index}").write_bytes(os.urandom(1000))


class Jobs:
    """Writes each job's input below `input_directory`, and runs the job on it below `job_directory`."""

    def __init__(self, input_directory: Path, job_directory: Path, program_directory: Path, scale: float):
        self.input_directory = input_directory
        self.job_directory = job_directory
        self.program_directory = program_directory
        self.scale = scale
        self.durations_s: dict[str, float] = {}

    def scale_count(self, count: int) -> int:
        return max(1, round(count * self.scale))

    def time_program(self, name: str, *command: object) -> str:
        start_time = time.monotonic()
        output = run_program(*command)
        self.durations_s[name] = time.monotonic() - start_time
        return output

    def run_netcdf(self) -> None:
        program = self.program_directory / "parallel_netcdf"
        flags = run_program("pkg-config", "--cflags", "--libs", "netcdf-mpi", "ompi-c").split()
        # Debian's netcdf-mpi.pc omits the directory of the headers.
        flags += [f"-I{path}" for path in Path("/usr/lib").glob("*/netcdf/mpi/include")]
        run_program("clang++-19", "-O2", "-DOMPI_SKIP_MPICXX", SOURCE_DIRECTORY / "parallel_netcdf.cc",
                    "-o", program, *flags)
        for mode, directory in (("write", self.input_directory), ("read", self.job_directory)):
            self.durations_s[f"netcdf_{mode}"] = float(run_program(
                "mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "--mca", "btl",
                "self,vader", "--mca", "oob_tcp_if_include", "lo", "-n", 4, program, mode,
                directory / "parallel.nc", self.scale_count(30)))

    def run_ncatted(self) -> None:
        values = write_classic_file(self.input_directory / "edited.nc", self.scale_count(42))
        self.time_program("ncatted", "ncatted", "-a", "units,temperature,c,c,K",
                          self.job_directory / "edited.nc")
        check_classic_file(self.input_directory / "edited.nc", values)

    def run_ncks(self) -> None:
        values = write_classic_file(self.input_directory / "whole.nc", self.scale_count(42))
        self.time_program("ncks", "ncks", "-d", "lon,10", self.job_directory / "whole.nc",
                          self.job_directory / "slice.nc")
        check_classic_file(self.input_directory / "slice.nc", values[:, :, 10:11])

    def run_ncrcat(self) -> None:
        names = [f"month-{month}.nc" for month in range(12)]
        values = [write_classic_file(self.input_directory / name, self.scale_count(3)) for name in names]
        self.time_program("ncrcat", "ncrcat", *(self.job_directory / name for name in [*names, "year.nc"]))
        check_classic_file(self.input_directory / "year.nc", numpy.concatenate(values))

    def run_fortran(self) -> None:
        program = self.program_directory / "direct_access"
        run_program("gfortran", "-O2", SOURCE_DIRECTORY / "direct_access.f90", "-o", program)
        record_count = self.scale_count(50_000)
        records = numpy.arange(1, record_count + 1, dtype=numpy.int32).repeat(1024)
        (self.input_directory / "records").write_bytes(records.tobytes())
        self.time_program("fortran", program, self.job_directory / "records", record_count, 10_000)

    def run_readers(self) -> None:
        local_path = self.program_directory / "shared"
        local_path.write_bytes(os.urandom(self.scale_count(200) << 20))
        checksum = run_program("sh", "-c", 'cksum <"$0"', local_path)
        # cmp reads blocks of the file system's preferred size, and cksum always reads 64 KiB.
        for name, command, expected_output in (("readers", 'cmp "$0" "$1" 2>&1', ""),
                                               ("readers_64k", 'cksum <"$0"', checksum)):
            shutil.copyfile(local_path, self.input_directory / name)
            script = f"for _ in $(seq {READER_COUNT}); do {command} & done; wait"
            output = self.time_program(name, "sh", "-c", script, self.job_directory / name, local_path)
            if output != expected_output * READER_COUNT:
                raise ValueError(f"the readers got the wrong bytes: {output}")

    def run_streams(self) -> None:
        for name, stream_count in (("one_stream", 1), ("four_streams", 4)):
            fio_command = ("fio", f"--name={name}", f"--numjobs={stream_count}", "--bs=1M",
                           f"--size={self.scale_count(1024)}M", "--fallocate=none", "--verify_state_save=0")
            run_program(*fio_command, f"--directory={self.input_directory}", "--rw=write", "--end_fsync=1",
                        "--verify=crc32c", "--do_verify=0")
            report = run_program(*fio_command, f"--directory={self.job_directory}", "--rw=read",
                                 "--verify=crc32c", "--group_reporting", "--output-format=json")
            self.durations_s[name] = json.loads(report)["jobs"][0]["read"]["runtime"] / 1000

    def run_tree(self) -> None:
        directory_count = self.scale_count(120)
        with multiprocessing.Pool(64) as pool:
            pool.map(fill_directory, [self.input_directory / "tree" / str(index // 32) / str(index)
                                      for index in range(directory_count)], chunksize=1)
        for command in (("ls", "-lR"), ("du", "-a"), ("rm", "-rfv")):
            file_count = self.time_program(command[0], *command, self.job_directory / "tree").count("file-")
            if file_count != directory_count * FILES_PER_DIRECTORY:
                raise ValueError(f"{command[0]} found {file_count} files in {directory_count} directories")

    def run_cdo(self) -> None:
        names = [f"day-{day}.nc" for day in range(self.scale_count(480))]
        values = [write_classic_file(self.input_directory / name, 1, row_count=45) for name in names]
        self.time_program("cdo", "cdo", "-s", "cat",
                          *(self.job_directory / name for name in [*names, "days.nc"]))
        check_classic_file(self.input_directory / "days.nc", numpy.concatenate(values))

    def run_zarr(self) -> None:
        for mode, directory in (("write", self.input_directory), ("read", self.job_directory)):
            self.time_program(f"zarr_{mode}", sys.executable, "-c", ZARR_SOURCE, mode,
                              directory / "array.zarr", self.scale_count(4000))

    def run_imports(self) -> None:
        for name in IMPORTED_PACKAGES:
            specification = importlib.util.find_spec(name)
            assert specification is not None and specification.origin is not None, f"{name} is not installed"
            shutil.copytree(Path(specification.origin).parent, self.input_directory / "packages" / name,
                            ignore=shutil.ignore_patterns("tests"))
        output = self.time_program("imports", "env", f"PYTHONPATH={self.job_directory}/packages",
                                   sys.executable, "-B", "-c", "import xarray; print(xarray.__file__)")
        if not output.startswith(str(self.job_directory)):
            raise ValueError(f"xarray was imported from {output}")

    def run_copies(self) -> None:
        source, archive = self.program_directory / "source", self.program_directory / "source.tar"
        for index in range(self.scale_count(80)):
            fill_directory(source / str(index))
        run_program("tar", "-C", self.program_directory, "-cf", archive, "source")
        for arguments in (("init", "-q"), ("add", "."), ("commit", "-qm", "Add the files")):
            run_program("git", "-C", source, "-c", "user.name=test", "-c", "user.email=test@example.com",
                        *arguments)
        self.time_program("tar", "tar", "-C", self.job_directory, "-xf", archive)
        self.time_program("rsync", "rsync", "-a", "--exclude=.git", f"{source}/", self.job_directory / "copy")
        self.time_program("git_clone", "git", "clone", "-q", f"file://{source}", self.job_directory / "clone")
        for name in ("source", "copy", "clone"):
            run_program("diff", "-r", "--exclude=.git", source, self.input_directory / name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="where the inputs are written")
    parser.add_argument("other_mount", type=Path, nargs="?",
                        help="the same directory through another mount, whose caches are then cold")
    parser.add_argument("--jobs", nargs="+", choices=JOB_NAMES, default=JOB_NAMES)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the size of each input")
    arguments = parser.parse_args()
    with (tempfile.TemporaryDirectory(dir=arguments.directory) as input_directory,
          tempfile.TemporaryDirectory() as program_directory):
        run_path = Path(Path(input_directory).name, RUN_PATH)
        (arguments.directory / run_path).mkdir(parents=True)
        jobs = Jobs(arguments.directory / run_path, (arguments.other_mount or arguments.directory) / run_path,
                    Path(program_directory), arguments.scale)
        for name in arguments.jobs:
            getattr(jobs, f"run_{name}")()
    print(json.dumps({f"{name}_s": round(duration_s, 3) for name, duration_s in jobs.durations_s.items()}))


if __name__ == "__main__":
    main()
