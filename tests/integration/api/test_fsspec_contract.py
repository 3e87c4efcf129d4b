"""What fsspec expects of every file system. Run it in an environment with a newer fsspec too."""

import pytest
from api_environment import connect_file_system, fsspec


@pytest.fixture
def fs(shared_cluster):
    return connect_file_system(shared_cluster)


@pytest.mark.parametrize("wrapper", ["simplecache", "filecache", "blockcache"])
def test_caching_wrapper_reads_and_writes(fs, store_directory, tmp_path, wrapper):
    cached = fsspec.filesystem(wrapper, fs=fs, cache_storage=str(tmp_path))
    with cached.open(f"{store_directory}/file", "wb") as file:
        file.write(b"contents")
    assert fs.cat(f"{store_directory}/file") == b"contents"
    for _ in range(2):
        with cached.open(f"{store_directory}/file") as file:
            file.seek(3)
            assert file.read() == b"tents"


def test_lists_of_paths_are_copied_in_their_own_order(fs, store_directory, tmp_path):
    for name in "ba":
        (tmp_path / name).write_text(name)
    fs.put([f"{tmp_path}/b", f"{tmp_path}/a"], [f"{store_directory}/2", f"{store_directory}/1"])
    assert fs.cat(f"{store_directory}/2") == b"b"
    fs.get([f"{store_directory}/2", f"{store_directory}/1"], [f"{tmp_path}/y", f"{tmp_path}/x"])
    assert (tmp_path / "y").read_text() == "b"


def test_searches_agree_with_the_local_file_system(fs, store_directory, tmp_path):
    def search_tree(file_system, root):
        file_system.makedirs(f"{root}/a/b", exist_ok=True)
        file_system.pipe({f"{root}/{name}": b"x" for name in ("top.nc", "a/middle.nc", "a/b/deep.txt")})
        results = [file_system.find(root, maxdepth=depth, withdirs=withdirs)
                   for depth in (None, 1, 2) for withdirs in (False, True)]
        results += [file_system.glob(f"{root}/{pattern}") for pattern in ("*", "**", "**/*.nc", "a/*/*", "a")]
        return [[path.removeprefix(root) for path in paths] for paths in results]

    assert search_tree(fs, store_directory) == search_tree(fsspec.filesystem("file"), str(tmp_path))


# Earlier versions, such as Debian 12's, have no abstract tests.
if fsspec.__version__ >= "2025":
    from fsspec.tests import abstract

    class TestAbstractContract(abstract.AbstractCopyTests, abstract.AbstractGetTests,
                               abstract.AbstractPutTests, abstract.AbstractPipeTests,
                               abstract.AbstractOpenTests, abstract.AbstractFixtures):
        @pytest.fixture
        def fs(self, shared_cluster):
            return connect_file_system(shared_cluster)

        @pytest.fixture
        def fs_path(self, store_directory):
            return store_directory
