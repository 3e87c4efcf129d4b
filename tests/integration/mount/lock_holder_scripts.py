"""A lock holder's script, and statements for its arguments."""

import contextlib
import os
import subprocess
import sys

from lock_support import SCRIPT_PREFIX
from mount_support import open_descriptor

# Arguments: the directory, the kind of lock, the statements that take it, and those that follow its loss.
HOLDER_SCRIPT = SCRIPT_PREFIX + """
import errno, faulthandler, fcntl, mmap, resource, socket, time
from concurrent.futures import ThreadPoolExecutor
os.chdir(sys.argv[1])
os.setsid()
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
faulthandler.enable(sys.stdout)
def open_lock_file():
    return os.open("lock", os.O_RDWR)
def lock_file(descriptor):
    take_lock(descriptor, sys.argv[2])
    return descriptor
def run_child(function):
    if os.fork() == 0:
        function()
        os._exit(0)
    assert os.wait()[1] == 0
def run_thread(function):
    with ThreadPoolExecutor() as executor:
        return executor.submit(function).result()
def exit_parent():
    parent_id = os.getpid()
    if os.fork() != 0:
        os._exit(0)
    while os.getppid() == parent_id:
        time.sleep(0.01)
def continue_in_child():
    reader, writer = os.pipe()
    if os.fork() != 0:
        os.close(writer)
        os.read(reader, 1)
        os._exit(0)
exec(sys.argv[3])
print("ready")
input()
try:
    exec(sys.argv[4])
except OSError as error:
    print(errno.errorcode[error.errno])
"""
LOCK = "descriptor = lock_file(open_lock_file())"
LOCK_IN_CHILD = "run_child(lambda: lock_file(descriptor))"
MAP = "mapping = mmap.mmap(os.open('data', os.O_RDWR), 4)"
MAP_IN_THREAD = "mapping = run_thread(lambda: mmap.mmap(os.open('data', os.O_RDWR), 4))"
STORE = "mapping[:] = b'late'; mapping.flush()"
WRITE = "os.write(os.open('data', os.O_WRONLY | os.O_SYNC), b'late')"
LOCK_INTO_SOCKET = ("sender, receiver = socket.socketpair();"
                    "run_child(lambda: socket.send_fds(sender, [b'x'], [lock_file(open_lock_file())]))")
# The mount can drop the page at any time, and refuses the holder's fault. A system call then gets EFAULT
# instead of SIGBUS, so the holder can ask for the page and try again.
STORE_INTO_CACHED_PAGE = """
source = os.memfd_create("source")
os.write(source, b"late")
while True:
    try:
        assert os.preadv(source, [mapping], 0) == 4
        break
    except OSError as error:
        print(errno.errorcode[error.errno])
        input()
"""


def read_page_as_other_user(descriptor):
    """A lost lock fails only the reads of its own user."""
    source = f"import mmap; print(mmap.mmap({descriptor}, 4, prot=mmap.PROT_READ)[:].decode(), end='')"
    return subprocess.check_output([sys.executable, "-c", source], pass_fds=[descriptor], user=65534, cwd="/")


def resume_holder(holder, data_path):
    """Returns its output. It brings the page for STORE_INTO_CACHED_PAGE into the kernel's cache."""
    with contextlib.ExitStack() as stack:
        print(file=holder.stdin, flush=True)
        while (line := holder.stdout.readline()) == "EFAULT\n":
            descriptor = stack.enter_context(open_descriptor(data_path, os.O_RDONLY))
            assert read_page_as_other_user(descriptor) == b"next"
            print(file=holder.stdin, flush=True)
        holder.stdin.close()
        output = line + holder.stdout.read()
        holder.wait()
        with contextlib.suppress(OSError):  # The descriptor shares a failed save.
            stack.close()
    return output
