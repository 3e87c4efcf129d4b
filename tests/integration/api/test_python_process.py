"""The binding at exit, under signals, and with the caller's buffers."""

import subprocess
import sys

import pytest

from api_environment import PACKAGE_DIRECTORY, connect_file_system
from harness import COMMAND_TIMEOUT_S, wait_until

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
