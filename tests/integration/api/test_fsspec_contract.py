"""What fsspec expects of every file system. Run it in an environment with a newer fsspec too."""

import errno
import os
import pathlib
import types

import pytest
from api_environment import connect_file_system, fsspec, ridgefs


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


@pytest.fixture(params=["put", "get", "cp"])
def transfer(request, fs, store_directory, tmp_path):
    """A method, with the file system and root directory of each side."""
    local, store = (fsspec.filesystem("file", auto_mkdir=True), tmp_path), (fs, store_directory)
    source_fs, source_root = local if request.param == "put" else store
    destination_fs, destination_root = local if request.param == "get" else store
    source, destination = f"{source_root}/source", f"{destination_root}/destination"

    def write_sources(names):
        source_fs.pipe({f"{source}/{name}": name.encode() for name in names})

    def read_destinations():
        return {path.removeprefix(f"{destination}/"): destination_fs.cat_file(path).decode()
                for path in destination_fs.find(destination)}

    return types.SimpleNamespace(copy_files=getattr(fs, request.param),
                                 source=source, destination=destination,
                                 write_sources=write_sources, read_destinations=read_destinations)


@pytest.mark.parametrize("sequence_type", [list, tuple])
def test_unsorted_sequences_are_paired_by_index(transfer, sequence_type):
    names = [f"step{index}" for index in range(12)]
    transfer.write_sources(names)
    sources = sequence_type(f"{transfer.source}/{name}" for name in names)
    destinations = [f"{transfer.destination}/{name}" for name in names]
    with pytest.raises(ValueError):
        transfer.copy_files(sources, destinations[1:])
    transfer.copy_files(sources, destinations)
    assert transfer.read_destinations() == {name: name for name in names}


@pytest.mark.parametrize("is_destination_list", [False, True])
def test_recursive_copy_reports_a_missing_listed_source(transfer, is_destination_list):
    transfer.write_sources(["file"])
    names = ["file", "missing"]
    destinations = [f"{transfer.destination}/{name}" for name in names]
    with pytest.raises(FileNotFoundError, match="missing"):
        transfer.copy_files([f"{transfer.source}/{name}" for name in names],
                            destinations if is_destination_list else transfer.destination, recursive=True,
                            **({"on_error": "raise"} if transfer.copy_files.__name__ == "cp" else {}))
    assert transfer.read_destinations() == {}


@pytest.mark.parametrize("recursive", [False, True])
def test_missing_listed_source_with_brackets_is_reported(transfer, recursive):
    transfer.write_sources(["file", "t1"])
    options = {"on_error": "raise"} if transfer.copy_files.__name__ == "cp" else {}

    def copy_list(name):
        transfer.copy_files([f"{transfer.source}/file", f"{transfer.source}/{name}"],
                            f"{transfer.destination}/", recursive=recursive, **options)

    copy_list("t[1]")
    assert transfer.read_destinations() == {"file": "file", "t1": "t1"}
    with pytest.raises(FileNotFoundError, match=r"t\[2\]"):
        copy_list("t[2]")


def test_recursive_copy_skips_a_missing_source_as_fsspec_documents(fs, store_directory):
    fs.pipe(f"{store_directory}/file", b"contents")
    fs.copy([f"{store_directory}/missing", f"{store_directory}/file"],
            [f"{store_directory}/first", f"{store_directory}/second"], recursive=True)
    assert fs.find(store_directory) == [f"{store_directory}/file", f"{store_directory}/second"]


@pytest.fixture
def local_source(transfer, shared_mounts):
    """The source directory as a local path."""
    is_local = transfer.copy_files.__name__ == "put"
    return pathlib.Path(transfer.source) if is_local else shared_mounts[0] / transfer.source[1:]


@pytest.mark.parametrize("make_operand", [str, lambda path: [path]], ids=["string", "list"])
def test_recursive_copy_follows_links_to_directories(transfer, local_source, make_operand):
    transfer.write_sources(["run/file", "inputs/grid/file"])
    (local_source / "run/first").symlink_to("../inputs")
    (local_source / "run/second").symlink_to("../inputs/grid/..")
    transfer.copy_files(make_operand(f"{transfer.source}/run"), make_operand(transfer.destination),
                        recursive=True)
    assert transfer.read_destinations() == {"file": "run/file", "first/grid/file": "inputs/grid/file",
                                            "second/grid/file": "inputs/grid/file"}


def test_recursive_copy_refuses_a_cycle_of_links(transfer, local_source):
    transfer.write_sources(["child/file"])
    (local_source / "child/parent").symlink_to("..")
    with pytest.raises((OSError, ridgefs.ReadError), match="child/parent.* leads to a directory that"):
        transfer.copy_files(transfer.source, transfer.destination, recursive=True)
    assert transfer.read_destinations() == {}


def test_put_reports_an_unreadable_directory(fs, store_directory, tmp_path, monkeypatch):
    (tmp_path / "private").mkdir()
    scandir = os.scandir

    def scan_readable_directory(path):
        if os.path.basename(path) == "private":
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), path)
        return scandir(path)

    # No mode makes a directory unreadable for root.
    monkeypatch.setattr(os, "scandir", scan_readable_directory)
    with pytest.raises(PermissionError, match="private"):
        fs.put(tmp_path, f"{store_directory}/copy", recursive=True)
    (tmp_path / "run").mkdir()
    (tmp_path / "run/file").touch()
    with pytest.raises(PermissionError, match="private"):
        fs.put(f"{tmp_path}/*/file", f"{store_directory}/copy/")
    fs.put(f"{tmp_path}/run*/file", f"{store_directory}/copy/")
    assert fs.find(store_directory) == [f"{store_directory}/copy/file"]


@pytest.mark.parametrize("pattern", ["*.nc", "*/a.nc"])
def test_pattern_ignores_an_unmatched_link_loop(transfer, local_source, pattern):
    transfer.write_sources(["a.nc", "a/a.nc"])
    (local_source / "link").symlink_to("link")
    transfer.copy_files(f"{transfer.source}/{pattern}", f"{transfer.destination}/")
    assert transfer.read_destinations() == {"a.nc": pattern.replace("*", "a")}


@pytest.mark.parametrize("pattern, recursive", [("*/out.nc", True), ("?/*.nc", False), ("**/out.nc", True)])
def test_pattern_matches_below_linked_directories(transfer, local_source, pattern, recursive):
    transfer.write_sources(["runs/1/out.nc", "archive/2/out.nc", "archive/2/log", "runs/3/log", "runs/4"])
    (local_source / "runs/2").symlink_to("../archive/2")
    transfer.copy_files(f"{transfer.source}/runs/{pattern}", f"{transfer.destination}/", recursive=recursive)
    assert transfer.read_destinations() == {"1/out.nc": "runs/1/out.nc", "2/out.nc": "archive/2/out.nc"}


def test_listed_source_with_two_dots_stays_inside_the_destination(transfer):
    transfer.write_sources(["run/a", "grid"])
    try:
        transfer.copy_files([f"{transfer.source}/run/a", f"{transfer.source}/run/../grid"],
                            f"{transfer.destination}/output/")
    except ValueError as error:  # With fsspec 2022.11.
        assert "has '..'" in str(error) and transfer.read_destinations() == {}
    else:
        assert [name.partition("/")[0] for name in transfer.read_destinations()] == ["output"] * 2


@pytest.mark.parametrize("source", ["../*.nc", ["../a.nc", "../b.nc"]], ids=["pattern", "list"])
def test_sources_in_the_parent_directory_stay_inside_the_destination(transfer, source):
    transfer.write_sources(["a.nc", "b.nc", "run/file"])
    prefix = f"{transfer.source}/run/"
    transfer.copy_files(prefix + source if isinstance(source, str) else [prefix + name for name in source],
                        f"{transfer.destination}/output/")
    assert transfer.read_destinations() == {"output/a.nc": "a.nc", "output/b.nc": "b.nc"}
    transfer.copy_files(prefix + "../*.nc", f"{transfer.destination}/output/")
    assert all(name.startswith("output/") for name in transfer.read_destinations())


@pytest.mark.parametrize("source", ["./*", ["./a", "./b"]], ids=["pattern", "list"])
def test_put_does_not_append_the_working_directory(fs, store_directory, tmp_path, monkeypatch, source):
    monkeypatch.chdir(tmp_path)
    for name in "ab":
        (tmp_path / name).touch()
    fs.put(source, f"{store_directory}/", recursive=True)
    assert fs.find(store_directory) == [f"{store_directory}/a", f"{store_directory}/b"]


def test_source_that_ends_in_two_dots_is_refused(transfer):
    transfer.write_sources(["file", "child/file"])
    with pytest.raises(ValueError, match="ends in"):
        transfer.copy_files(f"{transfer.source}/child/..", f"{transfer.destination}/child/", recursive=True)
    assert transfer.read_destinations() == {}


def test_sources_with_one_base_name_do_not_overwrite_each_other(transfer):
    names = ["a/x", "b/x"]
    transfer.write_sources(names)
    try:
        transfer.copy_files([f"{transfer.source}/{name}" for name in names], f"{transfer.destination}/")
    except ValueError as error:
        assert "same destination" in str(error) and transfer.read_destinations() == {}
    else:  # fsspec 2022.11 keeps the paths below the common parent.
        assert sorted(transfer.read_destinations().values()) == names


def test_recursive_copy_of_two_lists_includes_descendants(transfer):
    transfer.write_sources(["b/inner/file", "a"])
    transfer.copy_files([f"{transfer.source}/b", f"{transfer.source}/a"],
                        [f"{transfer.destination}/1", f"{transfer.destination}/2"], recursive=True)
    assert transfer.read_destinations() == {"1/inner/file": "b/inner/file", "2": "a"}


def test_path_object_is_copied_like_a_string(transfer):
    transfer.write_sources(["a/file", "b/file"])
    transfer.copy_files(pathlib.Path(transfer.source), transfer.destination, recursive=True)
    assert transfer.read_destinations() == {"a/file": "a/file", "b/file": "b/file"}


@pytest.mark.parametrize("source, destination, expected", [
    ("t[1].nc", "out.nc", {"out.nc": "t[1].nc"}),
    ("t?.nc", "out.nc", {"out.nc": "t?.nc"}),
    ("e[1]", "tree", {"tree/a": "e[1]/a", "tree/b": "e[1]/b"}),
    ("e[1]/*", "", {"a": "e[1]/a", "b": "e[1]/b"}),
    ("t[0-9].nc", "", {"t1.nc": "t1.nc"}),
    (["u[2].nc", "t1.nc"], "", {"u[2].nc": "u[2].nc", "t1.nc": "t1.nc"})])
def test_existing_source_is_not_a_pattern(transfer, source, destination, expected):
    transfer.write_sources(["t[1].nc", "t?.nc", "t1.nc", "u[2].nc", "e[1]/a", "e[1]/b", "e1/a"])
    paths = (f"{transfer.source}/{source}" if isinstance(source, str)
             else [f"{transfer.source}/{name}" for name in source])
    transfer.copy_files(paths, f"{transfer.destination}/{destination}", recursive=source == "e[1]")
    assert transfer.read_destinations() == expected


def test_move_pairs_a_pattern_with_a_list(fs, store_directory):
    fs.pipe({f"{store_directory}/a": b"a", f"{store_directory}/b": b"b"})
    fs.mv(f"{store_directory}/*", [f"{store_directory}/2", f"{store_directory}/1"])
    assert fs.cat(f"{store_directory}/*") == {f"{store_directory}/2": b"a", f"{store_directory}/1": b"b"}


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
