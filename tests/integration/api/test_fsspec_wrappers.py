"""Failed reads below the wrappers of fsspec."""

import gc
import io
import tarfile
import weakref
import zipfile

import pytest

from api_environment import connect_file_system, fsspec, ridgefs
from harness import wait_until

# It exceeds the buffers of the archive modules.
CONTENTS = b"contents" * 20_000


def make_zip_archive():
    archive = io.BytesIO()
    with zipfile.ZipFile(archive, "w") as file:
        for name in ("a", "b"):
            file.writestr(name, CONTENTS)
    return archive.getvalue()


def make_tar_archive():
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w") as file:
        for name in ("a", "b"):
            member = tarfile.TarInfo(name)
            member.size = len(CONTENTS)
            file.addfile(member, io.BytesIO(CONTENTS))
    return archive.getvalue()


def make_options(cluster):
    return {"config": str(cluster.config_path), "unavailable_timeout_s": 0.1, "cache_bytes": 0}


@pytest.mark.parametrize("protocol, make_archive", [("zip", make_zip_archive), ("tar", make_tar_archive)])
def test_failed_read_in_an_archive_is_not_absence(start_cluster, protocol, make_archive):
    cluster = start_cluster(storage_count=1, has_trash=True)
    cluster.write_file("/archive", make_archive())
    chunks = fsspec.get_mapper(f"{protocol}://::ridge:///archive", ridge=make_options(cluster))
    assert chunks.getitems(["absent", "missing"], on_error="omit") == {}
    cluster.run_local("kill", "storage-0")
    for on_error in ("omit", "return", "raise"):
        with pytest.raises(ridgefs.ReadError, match="archive"):
            chunks.getitems(["a", "b"], on_error=on_error)
    with pytest.raises(ridgefs.ReadError, match="archive"):
        chunks["b"]  # A recent tar has read "a" ahead.


def test_errors_of_other_file_systems_follow_on_error(tmp_path):
    (tmp_path / "a.zip").write_bytes(make_zip_archive())
    archive = fsspec.filesystem("zip", fo=str(tmp_path / "a.zip"))
    assert archive.cat(["a", "b"], on_error="omit") == {"a": CONTENTS, "b": CONTENTS}
    archive.fo.close()
    assert archive.cat(["a", "b"], on_error="omit") == {}


def test_block_cache_records_only_the_blocks_that_it_has(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1, has_trash=True)
    cluster.write_file("/file", CONTENTS)

    def read_range(offset, size):
        cache = fsspec.filesystem("blockcache", target_protocol="ridge", target_options=make_options(cluster),
                                  cache_storage=str(tmp_path), skip_instance_cache=True)
        with cache.open("/file", block_size=4096) as file:
            file.seek(offset)
            return file.read(size)

    cluster.run_local("kill", "storage-0")
    with pytest.raises(ridgefs.ReadError):
        read_range(0, 8192)
    cluster.run_local("start", "storage-0")
    wait_until(lambda: cluster.run("cat", "ridge:/file", exit_code=None).returncode == 0, "the server is up")
    assert read_range(len(CONTENTS) - 8, 2 * len(CONTENTS)) == b"contents"
    assert read_range(0, -1) == CONTENTS


def test_close_releases_a_mapped_cache_without_garbage_collection(shared_cluster, store_directory):
    fs, path = connect_file_system(shared_cluster), f"{store_directory}/file"
    fs.pipe(path, CONTENTS)
    gc.disable()
    try:
        with fs.open(path, cache_type="mmap") as file:
            assert file.read() == CONTENTS
            mapping = weakref.ref(file.cache.cache)
        assert mapping() is None
    finally:
        gc.enable()


def test_failed_read_of_a_reference_is_not_absence(start_cluster):
    cluster = start_cluster(storage_count=1, has_trash=True)
    cluster.write_file("/file", CONTENTS)
    references = {"a": ["ridge:///file", 0, 8], "b": ["ridge:///file", 8, 8]}
    chunks = fsspec.get_mapper("reference://", fo=references, remote_protocol="ridge",
                               remote_options=make_options(cluster))
    assert chunks.getitems(["a", "b"], on_error="omit") == {"a": b"contents", "b": b"contents"}
    cluster.run_local("kill", "storage-0")
    for on_error in ("omit", "return", "raise"):
        with pytest.raises(ridgefs.ReadError, match="file"):
            chunks.getitems(["a", "b"], on_error=on_error)
    for read_chunk in (chunks.__getitem__, chunks.fs.cat_file):
        with pytest.raises(ridgefs.ReadError, match="file"):
            read_chunk("a")


@pytest.mark.skipif(not hasattr(fsspec.implementations.reference, "ReferenceFile"),
                    reason="this fsspec cannot put a blockcache above references")
def test_block_cache_above_references_records_no_failed_read(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1, has_trash=True)
    cluster.write_file("/file", CONTENTS)
    references = fsspec.filesystem("reference", fo={"a": ["ridge:///file", 8, 16]}, remote_protocol="ridge",
                                   remote_options=make_options(cluster))
    cache = fsspec.filesystem("blockcache", fs=references, cache_storage=str(tmp_path))
    cluster.run_local("kill", "storage-0")
    for on_error in ("omit", "raise"):
        with pytest.raises(ridgefs.ReadError, match="file"):
            cache.cat(["a"], on_error=on_error)
    cluster.run_local("start", "storage-0")
    wait_until(lambda: cluster.run("cat", "ridge:/file", exit_code=None).returncode == 0, "the server is up")
    assert cache.cat("a") == CONTENTS[8:24]


@pytest.mark.parametrize("cache_protocol", ["simplecache", "filecache"])
def test_failed_read_in_a_cached_archive_is_not_absence(start_cluster, tmp_path, cache_protocol):
    cluster = start_cluster(storage_count=1, has_trash=True)
    cluster.write_file("/archive", make_zip_archive())
    archive = fsspec.get_mapper("zip://::ridge:///archive", ridge=make_options(cluster)).fs
    cache = fsspec.filesystem(cache_protocol, fs=archive, cache_storage=str(tmp_path))
    assert cache.cat("a") == CONTENTS
    cluster.run_local("kill", "storage-0")
    for _ in range(2):  # The second read must not find a partial copy in the cache.
        with pytest.raises(ridgefs.ReadError, match="archive"):
            cache.cat("b")
