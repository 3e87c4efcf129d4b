"""Reads return one current version, and writes take effect whole or fail."""

import concurrent.futures
import contextlib
import errno
import itertools
import multiprocessing
import os
import pathlib
import random
import threading

import numpy
import pytest

from api_environment import connect_file_system, fsspec, ridgefs
from file_trees import MIB
from harness import wait_until


@pytest.fixture
def fs(shared_cluster):
    return connect_file_system(shared_cluster, skip_instance_cache=True, use_leases=True)


@pytest.fixture
def path(store_directory):
    return f"{store_directory}/file"


@contextlib.contextmanager
def replace_repeatedly(cluster, path, versions):
    """Yields an iterator that ends after 40 replacements."""
    writer = connect_file_system(cluster, use_leases=False)
    writer.pipe(path, versions[-1])
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        future = executor.submit(lambda: [writer.pipe(path, data) for data in versions * 20])
        yield iter(future.done, True)
        future.result()


@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_open_file_returns_saved_bytes(fs, shared_cluster, path, mode):
    fs.pipe(path, b"0\n" * 10)
    with fs.open(path, mode) as file:
        reads = [lambda: file.read(2), file.readline, lambda: file.peek()[:2], lambda: next(file),
                 lambda: file.read1(2), lambda: file.read()[:2]]
        for index, read in enumerate(reads):
            shared_cluster.write_file(path, b"%d\n" % index * 10)
            assert read() == b"%d\n" % index


def test_reads_and_writes_share_one_position(fs, path):
    line = b"x" * 20000 + b"\n"
    with fs.open(path, "w+b") as file:
        file.write(line * 2 + b"end")
        file.seek(0)
        assert (file.readline(), file.readline(4096), file.tell()) == (line, line[:4096], len(line) + 4096)
        file.write(b"y")
        assert file.readlines() == [line[4097:], b"end"]
        file.seek(-3 - len(line) + 4096, os.SEEK_CUR)
        assert file.read(2) == b"yx"


def test_whole_read_returns_one_version(fs, shared_cluster, path):
    versions = [b"step=9", b"step=1000"]
    with replace_repeatedly(shared_cluster, path, versions) as rounds:
        for _ in rounds:
            with fs.open(path) as file:
                assert file.read() in versions


def test_suffix_read_returns_one_version(fs, shared_cluster, path):
    with replace_repeatedly(shared_cluster, path, [b"." * size + b"END" for size in (10, 20)]) as rounds:
        for _ in rounds:
            assert fs.cat_file(path, -3) == fs.tail(path, 3) == b"END"
            assert fs.cat_file(path, -3, -1) == b"EN"


@pytest.mark.parametrize("size", [16 * MIB, 160 * MIB])
def test_download_returns_one_version_or_keeps_destination(fs, path, tmp_path, size):
    with fs.open(path, "wb") as file:
        file.truncate(size)
    destination = tmp_path / "file"
    destination.write_bytes(b"old")

    def replace_source(_, value):
        if value:
            fs.pipe(path, b"new")

    with contextlib.nullcontext() if size < 128 * MIB else pytest.raises(ridgefs.ReadError, match="changed"):
        fs.get_file(path, destination, callback=fsspec.Callback(hooks={"replace": replace_source}))
    assert destination.stat().st_size == (size if size < 128 * MIB else 3)


@pytest.mark.parametrize("method", ["put", "copy"])
def test_large_write_is_atomic(fs, shared_cluster, store_directory, path, tmp_path, method):
    data = os.urandom(9 * MIB)
    source = str(tmp_path / "file") if method == "put" else f"{store_directory}-source"
    (fsspec.filesystem("file") if method == "put" else fs).pipe(source, data)
    fs.pipe(path, b"old")
    inode = fs.info(path)["ino"]
    shared_cluster.run("quota", "set", f"ridge:{store_directory}", "--bytes", "1M")
    with pytest.raises(OSError, match="quota"):
        getattr(fs, method)(source, path)
    assert fs.cat(path) == b"old"
    shared_cluster.run("quota", "set", f"ridge:{store_directory}", "--bytes", "1G")
    getattr(fs, method)(source, path)
    assert fs.cat(path) == data and fs.info(path)["ino"] == inode


def test_large_put_can_be_exclusive(fs, path, tmp_path):
    (tmp_path / "file").write_bytes(bytes(MIB))
    fs.pipe(path, b"old")
    with pytest.raises(FileExistsError):
        fs.put(str(tmp_path / "file"), path, mode="create")
    assert fs.cat(path) == b"old"


def test_failed_transaction_ends(fs, shared_cluster, store_directory, path):
    fs.mkdir(f"{store_directory}/limited")
    shared_cluster.run("quota", "set", f"ridge:{store_directory}/limited", "--bytes", "1M")
    with pytest.raises(OSError) as failure, fs.transaction:
        fs.pipe(f"{store_directory}/limited/file", bytes(4 * MIB))
    assert failure.value.errno == errno.EDQUOT
    fs.pipe(path, b"later")
    assert shared_cluster.read_file(path) == b"later"


@pytest.mark.parametrize("name,size", [("file", 0), ("file", 9 * MIB), ("symlink", 3)])
def test_transaction_keeps_the_inode_of_an_existing_file(fs, shared_cluster, shared_mounts, path, name, size):
    fs.pipe(path, b"old")
    shared_cluster.run("mirror", "extend", "-N", 1, f"ridge:{path}")
    mounted_path = shared_mounts[0] / path[1:]
    mounted_path.chmod(0o600)
    mounted_path.with_name("symlink").symlink_to("file")
    inode = mounted_path.stat().st_ino
    contents = random.randbytes(size)
    with fs.transaction:
        fs.pipe(f"{os.path.dirname(path)}/{name}", contents)
        assert mounted_path.read_bytes() == b"old"
    assert (mounted_path.stat().st_ino, mounted_path.stat().st_mode) == (inode, 0o100600)
    assert mounted_path.read_bytes() == contents


@pytest.mark.parametrize("data_offsets", [[], [8 * MIB - 2, 40 * MIB]])
def test_transaction_and_copy_keep_holes(fs, shared_mounts, path, data_offsets):
    expected = bytearray(64 * MIB)
    fs.pipe(path, b"old")
    with fs.transaction, fs.open(path, "wb") as file:
        for offset in data_offsets:
            file.seek(offset)
            file.write(b"data")
            expected[offset:offset + 4] = b"data"
        file.truncate(len(expected))
    fs.copy(path, f"{path}-copy")
    for name in (path, f"{path}-copy"):
        # The data is in three chunks of 8 MiB. A mount reports at least one block.
        assert (shared_mounts[0] / name[1:]).stat().st_blocks * 512 <= (24 * MIB if data_offsets else 512)
        assert fs.cat(name) == expected


@pytest.mark.parametrize("method", ["copy", "transaction", "command"])
def test_copy_keeps_holes_inside_a_chunk(fs, shared_cluster, shared_mounts, path, method):
    # The second chunk has only zeros, and the third has more extents than one layer can describe.
    extents = {MIB + 1: random.randbytes(70000), 7 * MIB: b"x", 9 * MIB: bytes(10), 24 * MIB - 1: b"ab",
               **{17 * MIB + 2 * index: b"y" for index in range(5000)}}
    expected = bytearray(30 * MIB)
    destination = f"{path}-copy"
    fs.pipe(destination, b"old" * 4 * MIB)
    with fs.transaction, fs.open(destination if method == "transaction" else path, "wb") as file:
        file.truncate(len(expected))
        for offset, data in extents.items():
            file.seek(offset)
            file.write(data)
            expected[offset:offset + len(data)] = data
    if method == "copy":
        fs.copy(path, destination)
    elif method == "command":
        shared_cluster.run("cp", f"ridge:{path}", f"ridge:{destination}")
    assert (shared_mounts[0] / destination[1:]).stat().st_blocks * 512 < MIB
    shared_cluster.run("resync", "wait", f"ridge:{destination}")
    assert fs.cat(destination) == expected


def test_transaction_commits_into_its_renamed_directory(fs, shared_mounts, path):
    fs.pipe({f"{path}/existing": b"old", f"{path}/referent": b"old"})
    (shared_mounts[0] / path[1:] / "symlink").symlink_to("referent")
    with fs.transaction:
        fs.pipe({f"{path}/{name}": b"new" for name in ("created", "existing", "symlink")})
        fs.mv(path, f"{path}-renamed")
        fs.mkdir(path)
    assert fs.ls(path) == []
    assert [fs.cat(f"{path}-renamed/{name}") for name in ("created", "existing", "referent")] == [b"new"] * 3


def test_nested_transaction_commits_with_outer_one(fs, path):
    with fs.transaction:
        fs.pipe(f"{path}-outer", b"")
        with fs.transaction:
            fs.pipe(f"{path}-inner", b"")
        with pytest.raises(ZeroDivisionError), fs.transaction:
            fs.pipe(f"{path}-failed", b"")
            raise ZeroDivisionError
    assert fs.glob(f"{path}*") == [f"{path}-inner", f"{path}-outer"]


def test_transactions_of_two_threads_are_independent(fs, path):
    def write_in_transaction(name, divisor):
        with fs.transaction:
            fs.pipe(f"{path}-{name}", b"data")
            return 1 / divisor

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        with pytest.raises(KeyError), fs.transaction:
            fs.pipe(f"{path}-discarded", b"data")
            pool.submit(write_in_transaction, "worker", 1).result()
            raise KeyError
        with fs.transaction:
            fs.pipe(f"{path}-main", b"data")
            assert isinstance(pool.submit(write_in_transaction, "failed", 0).exception(), ZeroDivisionError)
    assert fs.glob(f"{path}*") == [f"{path}-main", f"{path}-worker"]


def test_started_transaction_ends_with_its_block(fs, path):
    with fs.start_transaction():
        fs.pipe(path, b"data")
        assert not fs.exists(path)
    assert fs.exists(path) and not fs.transaction.is_active
    fs.start_transaction()
    fs.pipe(path, b"outer")
    with fs.transaction:
        fs.pipe(path, b"nested")
    fs.transaction.complete(commit=False)
    assert fs.cat(path) == b"data"


@pytest.mark.parametrize("is_block", [False, True])
def test_repeated_end_spares_the_transaction_of_another_thread(fs, path, is_block):
    def end_twice():
        fs.start_transaction()
        fs.end_transaction()
        fs.transaction.complete(commit=False)
        with fs.transaction:
            fs.transaction.complete(commit=False)

    with concurrent.futures.ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
        if is_block:
            stack.enter_context(fs.transaction)
        else:
            fs.start_transaction()
            stack.callback(fs.end_transaction)
        fs.pipe(path, b"data")
        for should_commit in (False, True):
            with pytest.raises(RuntimeError, match="only the thread that started"):
                pool.submit(fs.transaction.complete, should_commit).result()
        pool.submit(end_twice).result()
        assert not fs.exists(path)
    assert fs.cat(path) == b"data"


def test_transaction_block_may_end_on_another_thread(fs, path):
    with concurrent.futures.ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
        pool.submit(stack.enter_context, fs.transaction).result()
        pool.submit(fs.pipe, path, b"data").result()
        assert not fs.exists(path)
    assert fs.cat(path) == b"data"


def test_put_of_an_unnamed_file_stores_or_refuses_concurrent_writes(fs, path):
    def write_until_refused():
        size = 0
        with contextlib.suppress(PermissionError):
            while not is_stored.is_set():
                size += file.write(b"x", size)
                is_started.set()
        return size

    is_started, is_stored = threading.Event(), threading.Event()
    fs.pipe(path, b"old")
    with (contextlib.closing(ridgefs.connection.get_client(fs.settings).open_unnamed(path.encode())) as file,
          concurrent.futures.ThreadPoolExecutor(1) as pool):
        writer = pool.submit(write_until_refused)
        try:
            assert is_started.wait(120)
            file.put_unnamed()
        finally:
            is_stored.set()
        assert fs.size(path) == writer.result()


def call_in_main_transaction(fs, function, *arguments):
    with fs.transaction.join(threading.main_thread()):
        return function(*arguments)


def test_rollback_keeps_the_files_of_another_thread(fs, path):
    with concurrent.futures.ThreadPoolExecutor(1) as pool, pytest.raises(KeyError), fs.transaction:
        pool.submit(fs.write_text, f"{path}-written", "data").result()
        pool.submit(fs.pipe, f"{path}-piped", b"data").result()
        raise KeyError
    assert fs.cat(f"{path}-*") == {f"{path}-written": b"data", f"{path}-piped": b"data"}


def test_worker_joins_the_transaction_that_it_names(fs, path):
    with concurrent.futures.ThreadPoolExecutor(1) as pool, concurrent.futures.ThreadPoolExecutor(1) as other:
        with fs.transaction:
            other.submit(fs.start_transaction).result()
            pool.submit(call_in_main_transaction, fs, fs.write_text, path, "joined").result()
            other.submit(fs.end_transaction).result()
            assert not fs.exists(path)
        with pytest.raises(RuntimeError, match="has no transaction"):
            pool.submit(call_in_main_transaction, fs, fs.pipe, path, b"refused").result()
    assert fs.cat(path) == b"joined"


def test_commit_waits_for_a_call_of_another_thread(fs, path):
    is_started = threading.Event()

    class SlowMapping(dict):
        def items(self):
            yield f"{path}-first", b"first"
            is_started.set()
            wait_until(lambda: not fs.transaction._states, "the commit has begun")
            yield f"{path}-second", b"second"
            assert not fs.exists(f"{path}-second")

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        with fs.transaction:
            call = pool.submit(call_in_main_transaction, fs, fs.pipe, SlowMapping())
            assert is_started.wait(120)
        assert fs.cat(f"{path}-*") == {f"{path}-first": b"first", f"{path}-second": b"second"}
        call.result()


def test_forked_child_reads_inherited_file_and_leaves_transaction(fs, path):
    fs.pipe(path, b"contents")
    with fs.open(path) as file, fs.transaction:
        context = multiprocessing.get_context("fork")
        child = context.Process(target=lambda: fs.pipe(f"{path}-copy", file.read()))
        child.start()
        child.join()
    assert fs.cat(f"{path}-copy") == b"contents"


def test_brackets_in_names_are_literal(fs, store_directory, tmp_path):
    plain, bracketed = f"{store_directory}/run1", f"{store_directory}/run[1]"
    fs.pipe(f"{plain}/a", b"plain")
    for call in (lambda: fs.rm(bracketed, recursive=True), lambda: fs.rm(f"{bracketed}/a"),
                 lambda: fs.cat(f"{bracketed}/a")):
        with pytest.raises(FileNotFoundError):
            call()
    fs.pipe({f"{bracketed}/{name}": b"bracketed" for name in ("a", "b", "?")})
    fs.rm(f"{bracketed}/?")
    fs.mv(f"{bracketed}/b", f"{bracketed}/c")
    assert fs.cat(f"{bracketed}/*") == {f"{bracketed}/{name}": b"bracketed" for name in "ac"}
    fs.rm(bracketed, recursive=True)
    assert fs.find(store_directory) == [f"{plain}/a"]


def test_chained_renames_run_in_order(fs, store_directory):
    paths = [f"{store_directory}/{'d/' * index}log" for index in range(12, 0, -1)]
    fs.pipe({path: path.encode() for path in paths[1:]})
    fs.mv(paths[1:], paths[:-1])
    assert fs.cat(paths[:-1]) == {new_path: path.encode() for new_path, path in itertools.pairwise(paths)}


@pytest.mark.parametrize("name", ["q?", "q*", "q[.]", "q[?"])
@pytest.mark.parametrize("pattern", ["*", "?", "**"])
def test_existing_directory_in_pattern_is_literal(fs, store_directory, name, pattern):
    sibling_paths = [f"{store_directory}/{sibling}/a" for sibling in ("q.", "q[.", "qx")]
    fs.pipe(dict.fromkeys([*sibling_paths, f"{store_directory}/{name}/a"], b""))
    with pytest.raises(FileNotFoundError):
        fs.rm(f"{store_directory}/{name}/missing")
    fs.rm(f"{store_directory}/{name}/{pattern}", recursive=True)
    assert fs.find(store_directory) == sibling_paths


def test_negated_set_does_not_remove_its_members(fs, store_directory):
    fs.pipe({f"{store_directory}/{name}": b"" for name in ("a1", "b1")})
    with contextlib.suppress(NotImplementedError):
        fs.rm(f"{store_directory}/[!a]*")
    assert fs.exists(f"{store_directory}/a1")


@pytest.mark.parametrize("source", ["/proc/version", "/proc/self/smaps", "/sys/devices/system/cpu/possible"])
def test_upload_does_not_trust_reported_size(fs, path, source):
    expected = pathlib.Path(source).read_bytes()
    assert os.path.getsize(source) != len(expected)
    fs.put_file(source, path)
    if source.endswith("smaps"):  # It changes, and needs many reads.
        assert fs.size(path) > len(expected) / 2 and fs.cat(path).splitlines()[-1].startswith(b"VmFlags")
    else:
        assert fs.cat(path) == expected


def call_file_method(file, method, arguments):
    try:
        return getattr(file, method)(*arguments)
    except OSError:
        return OSError


@pytest.mark.parametrize("block_size", [None, 0, 16])
@pytest.mark.parametrize("mode", ["a+b", "ab", "r+b", "w+b"])
def test_random_calls_match_local_file(fs, path, tmp_path, mode, block_size):
    local_path = tmp_path / "file"
    for seed in range(30):
        generator = random.Random(seed)
        local_path.write_bytes(generator.randbytes(40))
        fs.pipe(path, local_path.read_bytes())
        with (fs.open(path, mode, block_size=block_size) as file,
              open(local_path, mode, MIB if block_size is None else block_size) as local_file):
            for _ in range(30):
                count = generator.randrange(50)
                call = generator.choice([
                    ("seek", [count]), ("seek", [count - 25, os.SEEK_CUR]), ("seek", [-count, os.SEEK_END]),
                    ("read", [count]), ("read", []), ("readline", []), ("tell", []), ("flush", []),
                    ("write", [generator.randbytes(count)]), ("truncate", [count]), ("truncate", [])])
                assert call_file_method(file, *call) == call_file_method(local_file, *call), (seed, call)
        assert fs.cat(path) == local_path.read_bytes(), seed


@pytest.mark.parametrize("compression", [None, "gzip"])
def test_transaction_commits_the_buffers_of_an_open_text_file(fs, path, compression):
    with fs.transaction:
        file = fs.open(path, "w", compression=compression, encoding="utf-16-le")
        file.write("new")
    file.close()
    with fs.open(path, compression=compression) as file:
        assert file.read() == "new".encode("utf-16-le")


@pytest.mark.parametrize("method", ["pipe", "cp_file", "put_file", "open", "write_text"])
def test_transaction_omits_the_file_of_a_failed_call(fs, path, method, monkeypatch):
    def raise_read_error(*arguments):
        raise OSError(errno.EIO, "injected read error")

    monkeypatch.setattr(fs, "get_file", raise_read_error)
    calls = {"pipe": lambda: fs.pipe(path, "not bytes"),
             "cp_file": lambda: fs.cp_file(f"{path}-source", path),
             "put_file": lambda: fs.put_file("/proc/self/mem", path),  # A read at offset 0 gives EIO.
             "write_text": lambda: fs.write_text(path, b"not text"),
             "open": lambda: fs.open(path, "w", encoding="unknown")}
    fs.pipe({path: b"old", f"{path}-source": b"source"})
    with fs.transaction:
        with pytest.raises((TypeError, OSError, LookupError)):
            calls[method]()
        fs.pipe(f"{path}-other", b"new")
    assert [fs.cat(path), fs.cat(f"{path}-other")] == [b"old", b"new"]


def test_pattern_after_a_double_slash_matches(fs, store_directory):
    fs.pipe({f"{store_directory}/a.nc": b"a", f"{store_directory}/b.txt": b"b"})
    contents = fs.cat([f"{store_directory}//*.nc", f"{store_directory}/b.txt"])
    assert list(contents.values()) == [b"a", b"b"]


def test_copy_omits_appends_that_another_thread_has_not_saved(fs, path):
    stop_event = threading.Event()

    def append_lines(file):
        while not stop_event.wait(0.0002):
            file.write(b"step\n")
            file.flush()

    with fs.open(path, "ab") as file, concurrent.futures.ThreadPoolExecutor() as executor:
        appends = executor.submit(append_lines, file)
        try:
            copies = []
            for _ in range(50):
                with contextlib.suppress(OSError):  # A save during a copy fails it.
                    fs.cp_file(path, f"{path}.copy")
                    copies.append(fs.cat_file(f"{path}.copy"))
        finally:
            stop_event.set()
        appends.result()
    assert copies and all(map(fs.cat_file(path).startswith, copies))


@pytest.mark.parametrize("block_size", [None, 0])
def test_array_without_a_buffer_format_is_written(fs, path, block_size):
    times = numpy.arange(4).astype("datetime64[s]")
    with fs.open(path, "wb", block_size) as file:
        assert file.write(times) == file.tell() == times.nbytes
    assert fs.cat_file(path) == times.tobytes()


@pytest.mark.parametrize("block_size", [None, 0, 4096])
def test_numpy_saves_and_loads_an_array(fs, path, block_size):
    expected = numpy.arange(100000)
    with fs.open(path, "wb", block_size) as file:
        numpy.save(file, expected)
    with fs.open(path, "rb", block_size) as file:
        numpy.testing.assert_array_equal(numpy.load(file), expected)
