import array
import concurrent.futures
import multiprocessing
import os
import pickle
import signal
import threading
from collections.abc import Callable
from pathlib import Path

import pytest

from api_environment import connect_file_system, ridgefs
from file_trees import MIB
from harness import Cluster


@pytest.fixture
def fs(shared_cluster: Cluster) -> ridgefs.RidgeFileSystem:
    return connect_file_system(shared_cluster)


def test_batches_round_trip(fs: ridgefs.RidgeFileSystem, shared_cluster: Cluster,
                            store_directory: str) -> None:
    contents = {f"{store_directory}/{index % 5}/{index}": os.urandom(index * 7) for index in range(1200)}
    contents[f"{store_directory}/large"] = os.urandom(17 * MIB)
    contents[f"{store_directory}/not UTF-8 \udcff\n"] = b"name"
    fs.pipe(contents)
    assert fs.cat(list(contents)) == contents
    assert fs.cat(store_directory, recursive=True) == contents
    assert fs.find(store_directory) == sorted(contents)
    assert fs.du(store_directory) == sum(map(len, contents.values()))
    assert shared_cluster.read_file(f"{store_directory}/not UTF-8 \udcff\n") == b"name"
    fs.rm([f"{store_directory}/1", f"{store_directory}/1/1"], recursive=True)
    assert fs.glob(f"{store_directory}/?") == [f"{store_directory}/{name}" for name in "0234"]


@pytest.mark.parametrize("start, end",
                         [(None, None), (2, 5), (0, 0), (5, 2), (-3, None), (1, -1), (-99, 99), (20, 30)])
def test_ranges_act_as_slices(fs: ridgefs.RidgeFileSystem, store_directory: str, start: int | None,
                              end: int | None) -> None:
    data = b"0123456789"
    fs.pipe_file(f"ridge:/{store_directory}/a", data)
    assert fs.cat_file(f"{store_directory}/a", start, end) == data[start:end]
    with pytest.raises(FileNotFoundError):
        fs.cat_file(f"{store_directory}/missing", start, end)


def test_accepts_any_buffer_and_releases_it(fs: ridgefs.RidgeFileSystem, store_directory: str) -> None:
    numbers = array.array("d", range(100_000))
    fs.pipe_file(f"{store_directory}/a", numbers)
    expected = numbers.tobytes()
    assert fs.cat_file(f"{store_directory}/a") == expected
    numbers.append(1)  # It raises BufferError while the array is exported.
    with pytest.raises(TypeError):
        fs.pipe_file(f"{store_directory}/a", "text")


def test_errors_are_those_of_a_local_file_system(fs: ridgefs.RidgeFileSystem, shared_cluster: Cluster,
                                                 store_directory: str) -> None:
    path, missing_path = f"{store_directory}/a", f"{store_directory}/missing/a"
    fs.pipe_file(path, b"data")
    failures: list[tuple[type[Exception], Callable[[], object]]] = [
        (FileNotFoundError, lambda: fs.cat([path, missing_path])),
        (FileNotFoundError, lambda: fs.open(missing_path)),
        (FileNotFoundError, lambda: fs.ls(missing_path)),
        (FileNotFoundError, lambda: fs.rm(missing_path, recursive=True)),
        (FileNotFoundError, lambda: connect_file_system(shared_cluster, auto_mkdir=False).touch("/no/a")),
        (FileExistsError, lambda: fs.open(path, "xb")),
        (FileExistsError, lambda: fs.pipe_file(path, b"new", mode="create")),
        (FileExistsError, lambda: fs.mkdir(store_directory)),
        (IsADirectoryError, lambda: fs.cat_file(store_directory)),
        (IsADirectoryError, lambda: fs.rm(store_directory)),
        (NotADirectoryError, lambda: fs.info(f"{path}/b")),
        (OSError, lambda: fs.rmdir(store_directory)),
        (OSError, lambda: fs.copy(path, path)),
        (ValueError, lambda: fs.cat_file(f"{path}\0")),
        (ridgefs.ConnectError, lambda: ridgefs.RidgeFileSystem(config="/nonexistent.toml").exists(path)),
    ]
    for error_type, call in failures:
        with pytest.raises(error_type):
            call()
    assert fs.cat([path, missing_path], on_error="omit") == {path: b"data"}
    assert isinstance(fs.cat([missing_path], on_error="return")[missing_path], FileNotFoundError)
    assert fs.ls(store_directory) == fs.ls(path) == [path]


def test_file_modes(fs: ridgefs.RidgeFileSystem, shared_cluster: Cluster, store_directory: str) -> None:
    path = f"{store_directory}/new/a"
    with fs.open(path, "w") as file:
        file.write("first\n")
    with fs.open(path, "ab") as file:
        file.write(b"second\n")
        file.sync()
        assert shared_cluster.read_file(path) == b"first\nsecond\n"
    with fs.open(path, "r+b") as file:
        file.write(b"F")
        file.truncate(9)
        assert file.read() == b"irst\nsec"
    with fs.open(path) as file:
        assert (file.size, file.path, file.readline()) == (9, path, b"First\n")
        assert pickle.loads(pickle.dumps(file)).read() == b"sec"
    with fs.open(path, block_size=0) as unbuffered_file:
        assert unbuffered_file.read(2) == b"Fi"
        shared_cluster.write_file(path, b"replaced")
        assert unbuffered_file.read() == b"placed"


def test_transaction_publishes_or_discards(fs: ridgefs.RidgeFileSystem, store_directory: str) -> None:
    path = f"{store_directory}/a"
    with fs.transaction:
        with fs.open(path, "wb") as file:
            file.write(b"committed")
        assert not fs.exists(path)
    with pytest.raises(ZeroDivisionError), fs.transaction:
        fs.pipe_file(path, b"discarded")
        raise ZeroDivisionError
    assert fs.cat(path) == b"committed"


def test_copies_and_moves_trees(fs: ridgefs.RidgeFileSystem, store_directory: str, tmp_path: Path) -> None:
    contents = {"a": b"", "d/b": b"small", "d/e/c": os.urandom(9 * MIB)}
    (tmp_path / "in/d/e").mkdir(parents=True)
    for name, data in contents.items():
        (tmp_path / "in" / name).write_bytes(data)
    fs.put(str(tmp_path / "in"), f"{store_directory}/first", recursive=True)
    fs.copy(f"{store_directory}/first", f"{store_directory}/second", recursive=True)
    inode = fs.info(f"{store_directory}/second/d/b")["ino"]
    fs.mv(f"{store_directory}/second", f"{store_directory}/third", recursive=True)
    assert fs.info(f"{store_directory}/third/d/b")["ino"] == inode
    fs.get(f"{store_directory}/third", str(tmp_path / "out"), recursive=True)
    files = [path for path in (tmp_path / "out").rglob("*") if path.is_file()]
    assert {str(path.relative_to(tmp_path / "out")): path.read_bytes() for path in files} == contents


def test_works_in_threads_and_forked_processes(fs: ridgefs.RidgeFileSystem, store_directory: str) -> None:
    paths = [f"{store_directory}/{index}" for index in range(32)]
    with concurrent.futures.ThreadPoolExecutor(8) as threads:
        list(threads.map(fs.pipe_file, paths, map(str.encode, paths)))
    with multiprocessing.get_context("fork").Pool(2) as processes:
        assert processes.map(fs.cat_file, paths) == list(map(str.encode, paths))


def test_blocked_call_releases_the_gil_and_is_interruptible(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=2)
    fs = connect_file_system(cluster)
    fs.pipe_file("/a", b"data")
    cluster.run_local("pause", "meta-0")
    # The timer thread needs the GIL to send the signal.
    timer = threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGINT))
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    timer.start()
    with pytest.raises(KeyboardInterrupt):
        fs.cat_file("/a")
    signal.signal(signal.SIGINT, previous_handler)
    cluster.run_local("resume", "meta-0")
    assert fs.cat_file("/a") == b"data"
