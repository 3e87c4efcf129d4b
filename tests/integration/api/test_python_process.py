"""The binding at exit, under signals, and with the caller's buffers."""

import errno
import gc
import pickle
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from api_environment import PACKAGE_DIRECTORY, connect_file_system
from harness import COMMAND_TIMEOUT_S, IS_SANITIZED, wait_until

PRELUDE = """
import os, signal, sys, threading, ridgefs
fs = ridgefs.RidgeFileSystem(use_leases=False)
fs.exists("/")
"""
DAEMON_PROGRAM = """
has_started = threading.Event()
def poll_root():
    while fs.exists("/"):
        has_started.set()
for _ in range(4):
    threading.Thread(target=poll_root, daemon=True).start()
has_started.wait()
"""
INTERRUPTED_PROGRAM = """
from ridgefs.connection import Request, get_client
client, requests = get_client(fs.settings), (Request(ridgefs._binding.STAT, b"/file"),) * 20000
print(flush=True)
sys.stdin.read()
signal.signal(signal.SIGALRM, signal.default_int_handler)
try:
    signal.alarm(1)
    eval(sys.argv[1])
except KeyboardInterrupt:
    os._exit(42)
"""


def start_python(cluster, program, *arguments, **options):
    return subprocess.Popen([sys.executable, "-B", "-c", PRELUDE + program, *arguments],
                            env={**cluster.environment, "PYTHONPATH": str(PACKAGE_DIRECTORY)}, **options)


def test_exit_with_daemon_threads(shared_cluster):
    for _ in range(4):
        assert start_python(shared_cluster, DAEMON_PROGRAM).wait(COMMAND_TIMEOUT_S) == 0


def test_exit_saves_the_writes_of_a_daemon_thread(shared_cluster, store_directory):
    program = """
has_written = threading.Event()
def write_and_wait():
    file = fs.open(sys.argv[1], "wb")
    file.raw.write(b"contents")
    has_written.set()
    threading.Event().wait()
threading.Thread(target=write_and_wait, daemon=True).start()
has_written.wait()
"""
    assert start_python(shared_cluster, program, f"{store_directory}/file").wait(COMMAND_TIMEOUT_S) == 0
    assert shared_cluster.read_file(f"{store_directory}/file") == b"contents"


@pytest.mark.parametrize("call", ["fs.open('/file')", "client.execute_requests(requests)"])
def test_signal_interrupts_call_during_outage(start_cluster, call):
    cluster = start_cluster(storage_count=1)
    cluster.config_path.write_text(cluster.config_path.read_text() + 'request_timeout = "1h"\n')
    with start_python(cluster, INTERRUPTED_PROGRAM, call, stdin=subprocess.PIPE,
                      stdout=subprocess.PIPE) as caller:
        try:
            caller.stdout.readline()
            cluster.run_local("kill", "meta-0")
            caller.stdin.close()
            assert caller.wait(120) == 42
        finally:
            caller.kill()


def test_pipe_releases_mutable_buffer(start_cluster):
    fs = connect_file_system(start_cluster(storage_count=4))
    for _ in range(100):
        buffer = bytearray(b"x" * (1 << 20))
        fs.pipe("/file", buffer)
        buffer.clear()  # It raises BufferError while the buffer is exported.
    assert fs.size("/file") == 1 << 20


@pytest.mark.slow
def test_closed_files_are_freed_after_an_exit_without_handlers(start_cluster):
    cluster = start_cluster(storage_count=2)
    cluster.write_file("/read", b"contents")
    program = """
with fs.open("/read", "rb") as file:
    file.read()
with fs.open("/written", "wb") as file:
    file.write(os.urandom(12 << 20))
from concurrent.futures import ThreadPoolExecutor
paths = [f"/tree/{index}" for index in range(64)]
fs.pipe(dict.fromkeys([*paths, "/tree/source"], b"contents"))
with ThreadPoolExecutor(8) as pool:
    list(pool.map(lambda path: fs.open(path).close(), paths))
fs.copy("/tree/source", "/tree/copy")
os._exit(0)
"""
    assert start_python(cluster, program).wait(COMMAND_TIMEOUT_S) == 0
    cluster.run("rm", "-r", "ridge:/read", "ridge:/written", "ridge:/tree")
    wait_until(lambda: cluster.get_status()["file_count"] == 0, "the files are deleted", timeout_s=100)


@pytest.mark.parametrize("mode", ["w", "a", "w+"])
@pytest.mark.parametrize("holder", ["__main__", "builtins", "os", "sys"])
def test_exit_saves_the_buffer_of_an_open_file(shared_cluster, store_directory, mode, holder):
    program = """
import typing
class Station:
    def __init__(self): pass
typing.List[Station]  # Its cache keeps the globals alive until Python has cleared the modules.
sys.modules[sys.argv[3]].output = fs.open(sys.argv[1], sys.argv[2])
sys.modules[sys.argv[3]].output.write("contents")
"""
    path = f"{store_directory}/file"
    assert start_python(shared_cluster, program, path, mode, holder).wait(COMMAND_TIMEOUT_S) == 0
    assert shared_cluster.read_file(path) == b"contents"


def test_interrupted_open_has_no_later_effect(start_cluster):
    program = """
print(flush=True)
sys.stdin.readline()
signal.signal(signal.SIGALRM, signal.default_int_handler)
try:
    signal.alarm(1)
    fs.open("/file", "wb")
except KeyboardInterrupt:
    print(flush=True)
sys.stdin.readline()
fs.exists("/file")
fs.pipe("/other", b"contents")
"""
    cluster = start_cluster(storage_count=1)
    cluster.write_file("/file", b"contents")
    with start_python(cluster, program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as caller:
        for action in ("kill", "start"):
            caller.stdout.readline()
            cluster.run_local(action, "meta-0")
            caller.stdin.write(b"\n")
    assert cluster.read_file("/file") == b"contents"


def test_interrupted_flush_appends_its_bytes_once(shared_cluster, store_directory):
    program = """
signal.signal(signal.SIGALRM, signal.default_int_handler)
for index in range(50):
    path, record_count = f"{sys.argv[1]}/{index}", 0
    try:
        with fs.open(path, "ab") as file:
            file.write(b"0 ")
            signal.setitimer(signal.ITIMER_REAL, 0.01)
            while True:
                file.flush()
                record_count += 1
                file.write(b"%d " % record_count)
    except KeyboardInterrupt:
        records = [int(record) for record in fs.cat_file(path).split()]
    assert records == list(range(len(records))) and len(records) >= record_count, records[-3:]
"""
    assert start_python(shared_cluster, program, store_directory).wait(COMMAND_TIMEOUT_S) == 0


@pytest.mark.parametrize("mode", ["w", "a", "a+"])
@pytest.mark.parametrize("block_size", [None, 0])
def test_interrupted_flush_keeps_accepted_text(shared_cluster, store_directory, mode, block_size):
    """A profile function raises the exception where a signal handler could: as `RawFile.write` starts."""
    fs, path = connect_file_system(shared_cluster), f"{store_directory}/file"

    def interrupt_write(frame, event, _argument):
        if event == "call" and frame.f_code.co_name == "write":
            raise KeyboardInterrupt

    with fs.open(path, mode, block_size=block_size, encoding="utf-8") as file:
        file.write("contents")
        with pytest.raises(KeyboardInterrupt):
            sys.setprofile(interrupt_write)  # Its exception uninstalls it.
            file.flush()
    assert fs.cat_file(path) == b"contents"


def test_threads_share_the_position_of_an_unbuffered_writer(shared_cluster, store_directory):
    fs, path = connect_file_system(shared_cluster), f"{store_directory}/file"
    records = [b"%04d\n" % index for index in range(1000)]
    with fs.open(path, "wb", block_size=0) as file, ThreadPoolExecutor(4) as executor:
        assert set(executor.map(file.write, records)) == {5}
    assert sorted(fs.cat_file(path).splitlines(keepends=True)) == records


def test_failed_write_keeps_the_position(shared_cluster, store_directory):
    with connect_file_system(shared_cluster).open(f"{store_directory}/file", "wb", block_size=0) as file:
        file.seek(1 << 60)
        with pytest.raises(OSError):
            file.write(b"x")
        assert file.tell() == 1 << 60


def test_failed_write_keeps_the_position_after_another_write(shared_cluster, store_directory):
    """A profile function makes the second write where another thread could, and then fails the first."""
    fs, path = connect_file_system(shared_cluster), f"{store_directory}/file"

    def interrupt_write(frame, event, _argument):
        if event == "call" and frame.f_code.co_name == "_file":
            file.write(b"second")
            raise InterruptedError

    with fs.open(path, "wb", block_size=0) as file:
        with pytest.raises(InterruptedError):
            sys.setprofile(interrupt_write)  # Its exception uninstalls it.
            file.write(b"first")
        file.write(b"third-write")
    assert fs.cat_file(path) == bytes(len(b"first")) + b"secondthird-write"


def test_forked_child_reads_a_file_that_a_thread_was_reading(shared_cluster, store_directory):
    program = """
file, is_reading, has_forked = fs.open(sys.argv[1]), threading.Event(), threading.Event()
read = file.raw.read
def read_until_fork(size):
    file.raw.read = read
    is_reading.set()
    has_forked.wait()
file.raw.read = read_until_fork
threading.Thread(target=file.read).start()
is_reading.wait()
if os.fork() == 0:
    signal.alarm(120)
    os._exit(int(file.read() != b"contents"))
has_forked.set()
sys.exit(os.wait()[1] != 0)
"""
    shared_cluster.write_file(f"{store_directory}/file", b"contents")
    assert start_python(shared_cluster, program, f"{store_directory}/file").wait(COMMAND_TIMEOUT_S) == 0


def test_forked_child_closes_a_file_that_a_thread_was_writing(shared_cluster, store_directory):
    program = """
import errno
file, has_forked = fs.open(sys.argv[1], "ab", block_size=0), threading.Event()
def write_until_fork():
    while not has_forked.is_set():
        file.write(b"x")
        file.sync()
thread = threading.Thread(target=write_until_fork)
thread.start()
for _ in range(10):
    if os.fork() == 0:
        signal.alarm(60)
        try:
            file.close()
        except OSError as error:
            os._exit(error.errno)
        os._exit(0)
has_forked.set()
thread.join()
file.close()
exit_codes = [os.waitstatus_to_exitcode(os.wait()[1]) for _ in range(10)]
assert set(exit_codes) == {errno.ENOTCONN}, exit_codes
"""
    assert start_python(shared_cluster, program, f"{store_directory}/file").wait(COMMAND_TIMEOUT_S) == 0


def test_pickled_file_refuses_another_file_with_its_name(shared_cluster, store_directory):
    fs, path = connect_file_system(shared_cluster), f"{store_directory}/file"
    fs.pipe({path: b"first", f"{path}.new": b"second"})
    with fs.open(path) as file:
        pickled_file = pickle.dumps(file)
    assert pickle.loads(pickled_file).read() == b"first"
    fs.mv(f"{path}.new", path)
    with pytest.raises(OSError) as raised:
        pickle.loads(pickled_file)
    assert raised.value.errno == errno.ESTALE


def test_walk_does_not_descend_into_links(shared_cluster, shared_mounts, store_directory):
    root = shared_mounts[0] / store_directory[1:]
    (root / "directory").mkdir()
    (root / "directory/cycle").symlink_to("..")
    assert [*connect_file_system(shared_cluster).walk(store_directory)] == [
        (store_directory, ["directory"], []), (f"{store_directory}/directory", ["cycle"], [])]


def test_later_umask_applies(shared_cluster, store_directory):
    program = """
for umask in (0o077, 0o002):
    os.umask(umask)
    root = f"{sys.argv[1]}/{umask}"
    fs.mkdir(root)
    fs.pipe(f"{root}/put/file", b"contents")
    fs.put_file(os.__file__, f"{root}/upload/file")
    fs.cp_file(f"{root}/put/file", f"{root}/copy/file")
    fs.open(f"{root}/open/file", "wb").close()
    fs.mv(f"{root}/open/file", f"{root}/rename/file")
    with fs.transaction:
        fs.pipe(f"{root}/transaction/file", b"contents")
"""
    assert start_python(shared_cluster, program, store_directory, umask=0o022).wait(COMMAND_TIMEOUT_S) == 0
    fs = connect_file_system(shared_cluster)
    for umask in (0o077, 0o002):
        infos = fs.find(f"{store_directory}/{umask}", withdirs=True, detail=True).values()
        modes = {(info["type"], info["mode"] & 0o777) for info in infos}
        assert modes == {("directory", 0o777 & ~umask), ("file", 0o666 & ~umask)}


@pytest.mark.skipif(IS_SANITIZED, reason="UBSan needs a pipe to check a vptr")
def test_last_umask_applies_without_a_free_descriptor(shared_cluster, store_directory):
    program = """
import resource
os.umask(0o027)
fs.pipe(f"{sys.argv[1]}/first", b"contents")
fs.rm_file(f"{sys.argv[1]}/first")
resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))
fs.pipe(f"{sys.argv[1]}/file", b"")
"""
    assert start_python(shared_cluster, program, store_directory, umask=0o022).wait(COMMAND_TIMEOUT_S) == 0
    assert connect_file_system(shared_cluster).info(f"{store_directory}/file")["mode"] & 0o777 == 0o640


@pytest.mark.parametrize("call", ["fs.open('/file')", "with fs.transaction: fs.open('/file', 'wb')",
                                  "ridgefs.RidgeFileSystem(cache_bytes=1).exists('/')"])
def test_call_fails_in_a_child_that_a_signal_handler_forks(start_cluster, call):
    program = """
def fork_child(*_):
    if os.fork() != 0:
        os._exit(os.waitstatus_to_exitcode(os.wait()[1]))
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    signal.alarm(100)
print(flush=True)
sys.stdin.read()
signal.signal(signal.SIGALRM, fork_child)
parent_id = os.getpid()
try:
    signal.alarm(1)
    exec(sys.argv[1])
except (OSError, ridgefs.ConnectError):
    sys.exit(42 if os.getpid() != parent_id else 1)
"""
    cluster = start_cluster(storage_count=1)
    with start_python(cluster, program, call, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as caller:
        caller.stdout.readline()
        cluster.run_local("kill", "meta-0")
    assert caller.returncode == 42


@pytest.mark.parametrize("mode", ["wb", "w", "a+"])
@pytest.mark.parametrize("compression", [None, "gzip", "xz"])
def test_file_in_a_reference_cycle_is_saved(shared_cluster, store_directory, mode, compression):
    fs, path = connect_file_system(shared_cluster), f"{store_directory}/file"
    gc.collect()
    cycle = [fs.open(path, mode, compression=compression)]
    cycle[0].write(b"contents" if "b" in mode else "contents")
    cycle.append(cycle)
    del cycle
    gc.collect()
    with fs.open(path, compression=compression) as file:
        assert file.read() == b"contents"


def test_text_file_with_block_size_zero_in_a_reference_cycle_is_saved(shared_cluster, store_directory):
    fs, path = connect_file_system(shared_cluster), f"{store_directory}/file"
    gc.collect()
    cycle = [fs.open(path, "w", block_size=0)]
    cycle[0].write("contents")
    cycle.append(cycle)
    del cycle
    gc.collect()
    assert fs.cat_file(path) == b"contents"


def test_compressed_appends_of_two_files_stay_whole(shared_cluster, store_directory):
    fs, path = connect_file_system(shared_cluster), f"{store_directory}/log.gz"
    with fs.open(path, "ab", compression="gzip") as first, fs.open(path, "ab", compression="gzip") as second:
        first.write(b"first")
        second.write(b"second")
    with fs.open(path, compression="gzip") as file:
        assert file.read() == b"secondfirst"
