"""POSIX ACLs behave as on a local file system, and archive copies keep them."""

import contextlib
import errno
import os
import random
import stat
import tempfile
from pathlib import Path

import pytest
from acl_support import (ACCESS_ACL, DEFAULT_ACL, create_archive_tree, describe_archive_tree, draw_acl,
                         encode_acl, read_xattrs, set_acl)
from harness import make_command
from mount_support import KERNEL_VERSION, PYTHON, expect_error, requires_root, run_program, start_python
from test_mount_compound_open import FILE_COUNT, count_requests
from test_mount_users import USER_ID, run_with_user_mount

pytestmark = requires_root

IDS = [1001, 1002, 1003, 1004]
CALLS_SCRIPT = """
import os, sys
def create_file(path):
    os.close(os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY, 0o666))
def open_file(flags):
    return lambda path: os.close(os.open(path + "/file", flags))
def check_access(mode):
    return lambda path: os.access(path + "/file", mode)
new_name = f"/new-{os.getuid()}"
calls = [*map(open_file, range(3)), *map(check_access, range(1, 8)), lambda path: sorted(os.listdir(path)),
         lambda path: os.truncate(path + "/file", 0), lambda path: create_file(path + new_name),
         lambda path: os.mkdir(path + new_name + "-directory", 0o1775),
         lambda path: os.mkfifo(path + new_name + "-fifo", 0o664),
         lambda path: os.rename(path + new_name, path + new_name + "-renamed"),
         lambda path: os.setxattr(path + "/file", "user.name", b"value"),
         lambda path: os.chmod(path + "/file", 0o2654),
         lambda path: os.removexattr(path, "system.posix_acl_default")]
for path in sorted(os.listdir(".")):
    for index, call in enumerate(calls):
        try:
            print(path, index, call(path))
        except OSError as error:
            print(path, index, error.strerror)
"""


@pytest.fixture
def local_directory():
    """Unlike tmp_path, other users can reach it."""
    with tempfile.TemporaryDirectory() as name:
        os.chmod(name, 0o755)
        try:
            set_acl(Path(name), "u::7,g::5,o::5")
        except OSError:
            pytest.skip("the local file system has no ACLs")
        yield Path(name)


def run_as(user_id, *arguments, group_ids=(), **options):
    return run_program(*arguments, user=user_id, group=user_id, extra_groups=list(group_ids), **options)


def create_random_tree(root, seed):
    generator = random.Random(seed)
    for index in range(25):
        directory = root / str(index)
        directory.mkdir()
        (directory / "file").touch()
        for path in (directory, directory / "file"):
            os.chown(path, generator.choice([0, 0, *IDS]), generator.choice(IDS))
            path.chmod(generator.choice([0, 0o2000]))
            set_acl(path, draw_acl(generator, IDS))
        if generator.random() < 0.6:
            set_acl(directory, draw_acl(generator, IDS), DEFAULT_ACL)


def describe_permissions(root):
    return {name: (*values[:3], values[5]) for name, values in describe_archive_tree(root).items()}


@pytest.mark.parametrize("mount_index", [0, 1])
def test_random_acls_give_the_decisions_of_a_local_file_system(directories, local_directory, mount_index):
    create_random_tree(local_directory, mount_index)
    create_random_tree(directories[1 - mount_index], mount_index)
    directories[0].chmod(0o755)
    generator = random.Random(mount_index)
    for user_id in IDS:
        options = {"group_ids": generator.sample(IDS, generator.randint(0, 3)),
                   "umask": generator.choice([0, 0o022, 0o077])}
        outputs = [run_as(user_id, PYTHON, "-S", "-c", CALLS_SCRIPT, cwd=root, **options).splitlines()
                   for root in (directories[mount_index], local_directory)]
        assert outputs[0] == outputs[1]
    assert describe_permissions(directories[1 - mount_index]) == describe_permissions(local_directory)


@pytest.mark.parametrize("mount_index", [0, 1])
def test_change_of_an_ancestors_acl_applies_at_once(directories, mount_index):
    (directories[0] / "top" / "leaf").mkdir(parents=True)
    os.mkfifo(directories[0] / "top" / "leaf" / "fifo")
    directories[0].chmod(0o755)
    script = "test -r top/leaf/fifo; echo $?; cd -P top && test -e leaf; echo $?"
    for access in (5, 0, 5, 4, 1):
        # The mode stays the same.
        set_acl(directories[1 - mount_index] / "top", f"u::7,u:1001:{access},g::5,m::5,o::5")
        output = run_as(1001, "sh", "-c", script, cwd=directories[mount_index]).split()
        assert [status == b"0" for status in output] == [bool(access & 1)] * 2


@pytest.mark.parametrize("mount_index", [0, 1])
def test_concurrent_checks_do_not_bring_back_an_earlier_acl(directories, mount_index):
    prefix = "import os, sys\nos.chdir(sys.argv[1]); os.setgid(1001); os.setuid(1001)\n"
    with contextlib.ExitStack() as stack:
        *_, checker = (stack.enter_context(start_python(prefix + script, directories[mount_index]))
                       for script in ["while True: os.access('.', os.R_OK)"] * 2
                       + ["for _ in sys.stdin: print(int(os.access('.', os.R_OK)))"])
        for index in range(100):
            set_acl(directories[1 - mount_index], f"u::7,u:1001:{1 + 4 * (index % 2)},g::5,m::5,o::5")
            print(file=checker.stdin, flush=True)
            assert int(checker.stdout.readline()) == index % 2


MAPPING_SCRIPT = f"""
import mmap, os, sys
os.setgid({USER_ID}); os.setuid({USER_ID})
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 3, prot=mmap.PROT_READ)
for _ in sys.stdin:
    print(mapping[:].decode())
"""


@pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="shared mappings need Linux 6.6")
def test_users_mount_updates_a_mapping_that_an_acl_allowed():
    def check_mount(_, user_mount, root_mount):
        (root_mount / "file").write_text("old")
        set_acl(root_mount / "file", f"u::6,u:{USER_ID}:4,g::0,m::4,o::0")
        with start_python(MAPPING_SCRIPT, user_mount / "file") as reader:
            for access, text in ((4, "one"), (4, "two"), (0, "end")):
                set_acl(root_mount / "file", f"u::6,u:{USER_ID}:{access},g::0,m::4,o::0")
                with (root_mount / "file").open("r+") as file:
                    file.write(text)
                print(file=reader.stdin, flush=True)
                assert reader.stdout.readline() == text + "\n"

    run_with_user_mount(check_mount)


def test_setfacl_and_getfacl_agree_with_a_local_file_system(directories, local_directory):
    script = """
mkdir directory; touch file
setfacl -m u:1001:rw,g:1002:r file; setfacl -d -m g:1002:rwx directory; touch directory/file
chmod g-w file; getfacl -n file directory directory/file; ls -ln file | cut -c-11
setfacl -x u:1001 file; setfacl -k directory; setfacl -b directory/file
getfacl -n file directory directory/file
"""
    outputs = [run_program("sh", "-ec", script, cwd=root) for root in (directories[0], local_directory)]
    assert outputs[0] == outputs[1]
    assert b"user:1001:rw-\t#effective:r--" in outputs[0]


def test_acl_above_the_limit_is_refused(directories):
    def make_acl(count):
        return ",".join(["u::7", *(f"u:{index}:4" for index in range(count)), "g::5,m::5,o::5"])

    set_acl(directories[0], make_acl(32))
    with expect_error(errno.ENOSPC):
        set_acl(directories[0], make_acl(33))
    assert read_xattrs(directories[1]) == {ACCESS_ACL: encode_acl(make_acl(32))}


def test_permission_checks_send_no_request_for_an_acl(start_cluster):
    mount_point = start_cluster(storage_count=1).mount("-o", "noleases")
    mount_point.chmod(0o777)
    samples = []
    for owner_id in (0, 1001):
        directory = mount_point / str(owner_id) / "directory"
        directory.mkdir(parents=True)
        for path in (directory.parent, directory, *(directory / f"file-{n}" for n in range(FILE_COUNT))):
            path.touch()
            os.chown(path, owner_id, owner_id)
        # The kernel asks for the ACL only if the caller is not the owner.
        samples.append(count_requests(mount_point, lambda name: (directory / name).read_bytes()))
    assert samples[0] == samples[1]


def test_rsync_copies_a_tree_in_and_out(directories, local_directory):
    create_archive_tree(local_directory / "source")
    expected = describe_archive_tree(local_directory / "source")
    run_program("rsync", "-aHAXS", f"{local_directory}/source/", directories[0] / "copy")
    assert describe_archive_tree(directories[1] / "copy") == expected
    run_program("rsync", "-aHAXS", f"{directories[1]}/copy/", local_directory / "result")
    assert describe_archive_tree(local_directory / "result") == expected


def test_cp_copies_a_tree_in_within_and_out(shared_cluster, directories, local_directory):
    create_archive_tree(local_directory / "source")
    expected = describe_archive_tree(local_directory / "source")
    for directory in (directories[0], local_directory):
        set_acl(directory, "u::7,u:1009:7,g::5,m::7,o::5", DEFAULT_ACL)
    store = f"ridge:/{directories[0].name}"
    for _ in ("new", "existing"):
        for source, destination, path in (
            (local_directory / "source", f"{store}/copy", directories[0] / "copy"),
            (f"{store}/copy", f"{store}/second", directories[1] / "second"),
            (f"{store}/second", local_directory / "result", local_directory / "result"),
        ):
            shared_cluster.run("cp", "-a", "-T", source, destination)
            assert describe_archive_tree(path) == expected


def test_user_key_obeys_acls_and_copies_without_owners(shared_cluster, directories, local_directory):
    key_path = local_directory / "user.toml"
    shared_cluster.run("key", "create", "--config", shared_cluster.directory / "node.toml", "--role", "user",
                       "--uid", 1005, "--gid", "1005,2002", key_path)
    create_archive_tree(directories[0] / "source")
    directories[0].chmod(0o777)
    store = f"ridge:/{directories[0].name}"
    run_program(*make_command("--config", key_path, "cp", "-a", f"{store}/source/shared",
                              f"{store}/source/program", store))
    assert read_xattrs(directories[1] / "shared") == read_xattrs(directories[1] / "source" / "shared")
    status = (directories[1] / "program").stat()
    assert (status.st_uid, status.st_gid, stat.S_IMODE(status.st_mode)) == (1005, 2002, 0o2755)
    set_acl(directories[0] / "source" / "shared", "u::6,u:1005:0,g::4,m::4,o::4")
    result = shared_cluster.run("--config", key_path, "cat", f"{store}/source/shared", exit_code=3)
    assert b"with an ACL" in result.stderr


def test_commands_apply_the_default_acl_instead_of_the_umask(shared_cluster, directories):
    set_acl(directories[0], "u::7,g::5,g:1002:7,m::7,o::0", DEFAULT_ACL)
    store = f"ridge:/{directories[0].name}"
    for arguments in (("mkdir", "-p", f"{store}/a/b"), ("cp", "-", f"{store}/a/b/file")):
        run_program(*make_command(*arguments), env=shared_cluster.environment, umask=0o077, input=b"")
    [row] = shared_cluster.run_json("stat", f"{store}/a/b/file")
    assert row["acl"] == "user::rw-,group::r-x,group:1002:rwx,mask::rw-,other::---"
