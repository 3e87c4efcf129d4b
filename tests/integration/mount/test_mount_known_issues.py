"""Open bugs of the mount. The README lists them under "Known issues"."""

import contextlib
import os
import time

from known_issues import check_outcome, mark_known_issue
from mount_support import mount_in_foreground, open_descriptor, start_python


def test_incremental_backup_sees_a_later_save(directories):
    path, other_path = (directory / "file" for directory in directories)
    path.write_bytes(b"old")
    with open_descriptor(path, os.O_WRONLY) as writer:
        os.write(writer, b"new")
        backup_time_ns = time.time_ns()
        backup_contents = other_path.read_bytes()
    status = other_path.stat()
    if max(status.st_mtime_ns, status.st_ctime_ns) >= backup_time_ns:
        backup_contents = other_path.read_bytes()
    check_outcome(backup_contents, b"new")


@mark_known_issue("the kernel checks a rename for a cycle in its cached tree")
def test_former_parent_moves_into_a_working_directory(directories):
    (directories[0] / "parent/child").mkdir(parents=True)
    with open_descriptor(directories[0] / "parent/child", os.O_RDONLY) as child:
        (directories[1] / "parent/child").rename(directories[1] / "child")
        with contextlib.suppress(OSError):
            os.rename(directories[0] / "parent", "moved", dst_dir_fd=child)
    check_outcome(os.listdir(directories[1] / "child"), ["moved"])


@mark_known_issue("the kernel decrements a link count that already reflects the unlink",
                  is_deterministic=False)
def test_link_succeeds_after_an_unlink_beside_fstat(shared_cluster, directories, mount_point):
    source = """
import os, random, sys, time
descriptor = os.open(sys.argv[1], os.O_PATH)
print("opened")
while True:
    os.fstat(descriptor)
    time.sleep(random.uniform(0, 0.002))
"""
    mount_in_foreground(shared_cluster, mount_point, "-o", "noallow_other")
    path, link_path = (mount_point / directories[0].name / name for name in ("file", "link"))
    path.touch()
    with (start_python(source, path) as poller, start_python(source, path) as other_poller,
          open_descriptor(path, os.O_PATH) as descriptor,
          open_descriptor("/proc/self/fd", os.O_PATH) as descriptor_directory):
        assert poller.stdout.readline() == other_poller.stdout.readline() == "opened\n"
        for _ in range(200):
            with contextlib.suppress(FileNotFoundError):
                os.link(str(descriptor), link_path, src_dir_fd=descriptor_directory)
            check_outcome(link_path.exists(), True)
            link_path.unlink()
