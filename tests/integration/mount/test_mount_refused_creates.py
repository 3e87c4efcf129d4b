"""Concurrent creates in one directory that its shard refuses."""

import collections
import time

import pytest
from mount_support import pause_processes, start_python

PROCESS_COUNT = 100
# Arguments: the directory and the number of processes. Each keeps one new file open, and then tries to create
# three others. The first step makes the mount use reserved inode ids.
CREATOR_SCRIPT = """
import errno, os, sys
directory, process_count = sys.argv[1], int(sys.argv[2])
reader, writer = os.pipe()
for index in range(process_count):
    if os.fork() == 0:
        os.open(f"{directory}/{index}", os.O_RDWR | os.O_CREAT)
        os.write(writer, b"x")
        sys.stdin.read()
        for attempt in range(3):
            try:
                os.open(f"{directory}/{index}-{attempt}", os.O_WRONLY | os.O_CREAT)
                result = "created"
            except OSError as error:
                result = errno.errorcode[error.errno]
            os.write(1, f"{result}\\n".encode())
        os._exit(0)
    os.read(reader, 1)
print("ready")
"""


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["noleases", "leases"])
@pytest.mark.parametrize("pause_s", [0, 2.5])
def test_creates_over_a_quota_give_edquot(start_cluster, mode: str, pause_s: float) -> None:
    """The pause makes the kernel's retries wait over 2 s for the directory's lock, as a long queue does."""
    cluster = start_cluster(storage_count=2)
    directory = cluster.mount("-o", mode) / "run"
    directory.mkdir()
    cluster.run("quota", "set", "ridge:/run", "--files", str(PROCESS_COUNT + 1))
    metadata_pid = cluster.list_nodes()["meta-0"]["pid"]
    with start_python(CREATOR_SCRIPT, directory, PROCESS_COUNT) as creators:
        assert creators.stdout.readline() == "ready\n"
        creators.stdin.close()
        lines = [creators.stdout.readline() for _ in range(PROCESS_COUNT // 2)]
        with pause_processes(metadata_pid):
            time.sleep(pause_s)
        results = collections.Counter(line.strip() for line in lines + creators.stdout.readlines())
    assert dict(results) == {"created": 1, "EDQUOT": 3 * PROCESS_COUNT - 1}
