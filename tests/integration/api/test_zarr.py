from collections.abc import Callable
from pathlib import Path

import pytest

from api_environment import connect_file_system, fsspec, ridgefs
from harness import Cluster

import numpy
import xarray
import zarr

# The entry point is found only if the package was on the path when fsspec was first imported.
fsspec.register_implementation("ridge", ridgefs.RidgeFileSystem, clobber=True)
ENCODING = {"temperature": {"chunks": (2, 30, 60)}}


def make_dataset(seed: int) -> xarray.Dataset:
    values = numpy.random.default_rng(seed).normal(size=(12, 90, 180))
    return xarray.Dataset({"temperature": (("time", "latitude", "longitude"), values)},
                          coords={"time": numpy.arange(12) + 12 * seed}, attrs={"title": "run 7"})


def test_fsspec_writes_and_mount_reads(shared_cluster: Cluster, shared_mounts: tuple[Path, Path],
                                       store_directory: str) -> None:
    url, options = f"ridge:/{store_directory}/run.zarr", {"config": str(shared_cluster.config_path)}
    make_dataset(5).to_zarr(url, storage_options=options)
    make_dataset(0).to_zarr(url, mode="w", storage_options=options, encoding=ENCODING)
    make_dataset(1).to_zarr(url, append_dim="time", storage_options=options)
    expected = xarray.concat([make_dataset(0), make_dataset(1)], "time")
    xarray.testing.assert_identical(xarray.open_zarr(url, storage_options=options, chunks=None), expected)
    mounted_path = f"{shared_mounts[0]}{store_directory}/run.zarr"
    xarray.testing.assert_identical(xarray.open_zarr(mounted_path, chunks=None), expected)


def test_mount_writes_and_fsspec_reads(shared_cluster: Cluster, shared_mounts: tuple[Path, Path],
                                       store_directory: str) -> None:
    make_dataset(2).to_zarr(f"{shared_mounts[0]}{store_directory}/run.zarr", encoding=ENCODING)
    store = connect_file_system(shared_cluster).get_mapper(f"{store_directory}/run.zarr")
    for is_consolidated in (True, False):
        xarray.testing.assert_identical(xarray.open_zarr(store, consolidated=is_consolidated, chunks=None),
                                        make_dataset(2))


def test_nested_chunks_and_absent_chunks(shared_cluster: Cluster, store_directory: str) -> None:
    store = zarr.storage.FSStore(f"ridge:/{store_directory}/a", dimension_separator="/",
                                 config=str(shared_cluster.config_path))
    array = zarr.full((8, 8), 7, chunks=(2, 2), dtype="i4", store=store)
    array[1:5, 1:5] = 1
    expected = numpy.full((8, 8), 7)
    expected[1:5, 1:5] = 1
    numpy.testing.assert_array_equal(zarr.open(store, mode="r")[:], expected)


def test_unavailable_chunk_is_an_error_not_a_fill_value(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=2)
    store = zarr.storage.FSStore("ridge://a", config=str(cluster.config_path), unavailable_timeout_s=0.1)
    array = zarr.ones(8, chunks=4, store=store)
    array[:] = 5
    cluster.run_local("kill", "storage-0", "storage-1")
    with pytest.raises(ridgefs.ReadError, match="/a/0.*storage-"):
        array[:]
    with pytest.raises(ridgefs.ReadError):
        array[0] = 6


@pytest.mark.parametrize("wrapper", ["simplecache", "filecache", "blockcache"])
def test_cache_wrapper_reports_unavailable_chunk(start_cluster, tmp_path, wrapper):
    cluster = start_cluster(storage_count=1)
    options = {"ridge": {"config": str(cluster.config_path), "unavailable_timeout_s": 0.1, "cache_bytes": 0},
               wrapper: {"cache_storage": str(tmp_path)}}
    zarr.open_array(connect_file_system(cluster).get_mapper("/a"), shape=4, chunks=4, dtype="i4")[:] = 5
    array = zarr.open_array(f"{wrapper}::ridge:///a", mode="r+", storage_options=options)
    cluster.run_local("kill", "storage-0")
    for _ in range(2):
        with pytest.raises(ridgefs.ReadError):
            array[:]
        with pytest.raises(ridgefs.ReadError):
            array[0] = 6


def test_unreadable_group_is_not_empty(shared_cluster, shared_mounts, store_directory):
    store = zarr.storage.FSStore(f"ridge:/{store_directory}", config=str(shared_cluster.config_path))
    Path(f"{shared_mounts[0]}{store_directory}/group").symlink_to("group")
    with pytest.raises(ridgefs.ReadError):
        store.listdir("group")
    assert store.listdir("missing") == []
