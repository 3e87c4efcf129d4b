"""A lock holder's script, and statements for its arguments."""

from lock_support import SCRIPT_PREFIX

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
