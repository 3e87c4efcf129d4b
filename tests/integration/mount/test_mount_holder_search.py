"""The search for a lock's holders among many descriptors and handles."""

import contextlib
import os
import subprocess

from harness import wait_until
from lock_holder_scripts import HOLDER_SCRIPT
from mount_support import mount_in_foreground, requires_root, start_python

SHARED_LOCK = "fcntl.flock(open_lock_file(), fcntl.LOCK_SH)"
READ = "open(sys.argv[1] + '/data').read()"
# The mount reads the descriptors of each new process.
READ_IN_CHILDREN = f"""
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
descriptors = [os.dup(0) for _ in range(4000)]
while True:
    run_child(lambda: {READ})
"""


def test_former_holder_is_fenced_without_search_budget(start_cluster, mount_point):
    def is_budget_exhausted():
        """The change of a process with unknown descriptors gets all fences."""
        return subprocess.run(["touch", mount_point / "probe"], stderr=subprocess.DEVNULL).returncode != 0

    cluster = start_cluster(storage_count=1)
    mount_process = mount_in_foreground(cluster, mount_point)
    for name in ("lock", "data"):
        (mount_point / name).write_bytes(b"init")
    with contextlib.ExitStack() as stack:
        holders = [stack.enter_context(start_python(HOLDER_SCRIPT, mount_point, "", SHARED_LOCK, READ))
                   for _ in range(4)]
        assert all(holder.stdout.readline() == "ready\n" for holder in holders)
        mount_process.terminate()
        mount_process.wait()
        mount_in_foreground(cluster, mount_point)
        stack.enter_context(start_python(HOLDER_SCRIPT, mount_point, "", READ_IN_CHILDREN, ""))
        for holder in holders:
            wait_until(is_budget_exhausted, "the budget is exhausted")
            assert holder.communicate("\n")[0] == "EIO\n"


@requires_root
def test_read_does_not_list_the_handles_for_each_locked_file(start_cluster, mount_point, tmp_path):
    def is_traced():
        os.statvfs(mount_point)
        return trace_path.exists() and trace_path.stat().st_size > 0

    trace_path = tmp_path / "trace"
    file_count, read_count = 200, 20
    mount_process = mount_in_foreground(start_cluster(storage_count=1), mount_point)
    (mount_point / "data").write_bytes(b"init")
    open_files = f"files = [open(str(index), 'a') for index in range({file_count})]"
    lock_files = f"{open_files}; [fcntl.flock(file, fcntl.LOCK_SH) for file in files]"
    # The close of a locked file ends the caching of the process's handles.
    read_after_close = ("files[0].close();"
                        f"print(len([os.pread(reader, 1, 0) for _ in range({read_count})])); input()")
    with contextlib.ExitStack() as stack:
        for source in (lock_files, open_files):
            process = stack.enter_context(start_python(
                HOLDER_SCRIPT, mount_point, "", f"{source}; reader = os.open('data', os.O_RDONLY)",
                read_after_close))
            assert process.stdout.readline() == "ready\n"
        # Each listing of a process's handles calls access(2) on /proc/PID/task/TID.
        with subprocess.Popen(["strace", "-qq", "-o", trace_path, "-p", str(mount_process.pid)]) as tracer:
            try:
                wait_until(is_traced, "strace is attached")
                print(file=process.stdin, flush=True)
                assert process.stdout.readline() == f"{read_count}\n"
            finally:
                tracer.terminate()
    assert 0 < trace_path.read_text().count(f"/proc/{process.pid}/task/") < file_count
