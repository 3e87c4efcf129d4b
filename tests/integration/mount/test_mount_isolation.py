"""What one user of a shared mount can learn about the files of another."""

import errno
import mmap
import os

from mount_support import PYTHON, libc, open_descriptor, requires_root, run_program

pytestmark = requires_root

IN_OPEN = 0x20
IN_CREATE = 0x100
CONCURRENT_CREATES = """
import os, sys
from concurrent.futures import ThreadPoolExecutor
with ThreadPoolExecutor(1) as pool:
    for index in range(8):
        os.open(f"{sys.argv[1]}/a{index}", os.O_WRONLY | os.O_CREAT)
        pool.submit(os.open, f"{sys.argv[1]}/b{index}", os.O_WRONLY | os.O_CREAT).result()
"""


def get_error_number(user_id, directory, statement):
    """Runs `statement` as `user_id` in `directory`, whose ancestors that user need not reach."""
    source = f"import ctypes, os\ntry: {statement}\nexcept OSError as error: print(error.errno)"
    return int(run_program(PYTHON, "-Ic", source, cwd=directory, user=user_id, group=user_id,
                           extra_groups=[]) or 0)


def test_refresh_reveals_no_name_to_a_watcher(shared_cluster, directories):
    mount_point = shared_cluster.mount()
    (directories[0] / "file").write_bytes(b"old")
    with (open_descriptor(mount_point / directories[0].name / "file", os.O_RDONLY) as reader,
          mmap.mmap(reader, 0, mmap.MAP_PRIVATE) as mapping,
          open(libc.inotify_init1(os.O_NONBLOCK), "rb", buffering=0) as events):
        assert libc.inotify_add_watch(events.fileno(), bytes(mount_point), IN_OPEN) >= 0
        assert mapping[:] == b"old"
        (directories[0] / "file").write_bytes(b"new")
        assert mapping[:] == b"new"
        assert events.read(4096) is None


def test_private_directory_cannot_be_watched(directories):
    statement = ("libc = ctypes.CDLL(None, use_errno=True); "
                 f"libc.inotify_add_watch(libc.inotify_init(), b'watched', {IN_CREATE}); "
                 "print(ctypes.get_errno())")
    (directories[0] / "watched").mkdir()
    for mode, expected in ((0o755, 0), (0o700, errno.EACCES)):
        (directories[1] / "watched").chmod(mode)
        assert get_error_number(1002, directories[0], statement) == expected


def test_new_owner_of_a_directory_may_change_it(directories):
    # New directories are spread over the shards.
    for name in map(str, range(4)):
        (directories[0] / name).mkdir()
        os.chown(directories[1] / name, 1001, 1001)
        assert get_error_number(1001, directories[0], f"os.chmod('{name}', 0o700)") == 0
