"""Names, attributes and permissions: changed on one mount, and checked on another."""

import errno
import os
import stat
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from mount_support import Directories, check_libc_result, expect_error, libc, open_descriptor, requires_root

AT_FDCWD = -100
RENAME_NOREPLACE = 1


def test_names_are_never_cached(directories: Directories) -> None:
    writer_path, reader_path = (directory / "a b\n\udcff" for directory in directories)
    assert not reader_path.exists()
    writer_path.touch()
    assert reader_path.is_file()
    writer_path.unlink()
    writer_path.mkdir()
    assert reader_path.is_dir()
    writer_path.chmod(0o710)
    assert stat.S_IMODE(reader_path.stat().st_mode) == 0o710
    writer_path.rmdir()
    assert not reader_path.exists()
    with expect_error(errno.ENAMETOOLONG):
        (directories[0] / ("x" * 256)).touch()


def test_long_name_is_refused_after_lookups_of_missing_names(directories: Directories) -> None:
    for directory in directories:
        for index in range(200):  # With leases, the mount then has the set of the directory's names.
            assert not (directory / f"missing-{index}").exists()
            with expect_error(errno.ENAMETOOLONG):
                (directory / f"{index:0256}").stat()


def test_reader_never_misses_a_file_that_is_replaced_by_rename(directories: Directories) -> None:
    def replace_repeatedly() -> None:
        for version in range(1, 300):
            (directories[0] / "new").write_text(str(version))
            (directories[0] / "new").rename(directories[0] / "file")

    (directories[0] / "file").write_text("0")
    versions = []
    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(replace_repeatedly)
        while not writer.done():
            assert (directories[1] / "file").stat().st_size > 0
            versions.append(int((directories[1] / "file").read_text()))
        writer.result()
    assert versions == sorted(versions)


def test_directory_moves_with_its_contents(directories: Directories) -> None:
    # Consecutive directories are on different shards.
    for index in range(6):
        (directories[0] / str(index)).mkdir()
    (directories[0] / "0/tree").mkdir()
    (directories[0] / "0/tree/file").write_text("contents")
    for index in range(1, 6):
        (directories[index % 2] / f"{index - 1}/tree").rename(directories[index % 2] / f"{index}/tree")
        other = directories[1 - index % 2]
        assert (other / f"{index}/tree/file").read_text() == "contents"
        assert not (other / f"{index - 1}/tree").exists()
    with expect_error(errno.ENOTEMPTY):
        (directories[0] / "0").rename(directories[0] / "5")
    with expect_error(errno.EEXIST):
        check_libc_result(libc.renameat2(AT_FDCWD, bytes(directories[0] / "0"), AT_FDCWD,
                                         bytes(directories[0] / "1"), RENAME_NOREPLACE))


def test_links_and_special_files(directories: Directories) -> None:
    first, second = directories
    (first / "other").mkdir()
    (first / "file").write_text("old")
    (first / "other/hard").hardlink_to(first / "file")
    (first / "symbolic").symlink_to("other/hard")
    os.mkfifo(first / "fifo")
    (second / "symbolic").write_text("new")
    assert (first / "file").read_text() == "new"
    assert (second / "file").stat().st_nlink == 2
    assert (second / "file").samefile(second / "other/hard")
    assert os.readlink(second / "symbolic") == "other/hard"
    assert (second / "fifo").is_fifo()


def test_times_survive_a_close(directories: Directories) -> None:
    times_ns = (-1_500_000_001, 1_234_567_890_123_456_789)
    with open_descriptor(directories[0] / "file", os.O_WRONLY | os.O_CREAT) as writer:
        os.write(writer, b"buffered")
        os.utime(writer, ns=times_ns)
    status = (directories[1] / "file").stat()
    assert (status.st_atime_ns, status.st_mtime_ns) == times_ns
    (directories[0] / "file").write_text("later")
    assert (directories[1] / "file").stat().st_mtime_ns > times_ns[1]


def test_extended_attributes(directories: Directories) -> None:
    first, second = directories
    os.setxattr(first, "user.empty", b"")
    os.setxattr(first, "user.large", b"\0\xff" * 5000)
    assert sorted(os.listxattr(second)) == ["user.empty", "user.large"]
    assert os.getxattr(second, "user.empty") == b""
    assert os.getxattr(second, "user.large") == b"\0\xff" * 5000
    with expect_error(errno.EEXIST):
        os.setxattr(second, "user.empty", b"x", os.XATTR_CREATE)
    os.removexattr(second, "user.empty")
    with expect_error(errno.ENODATA):
        os.getxattr(first, "user.empty")
    with expect_error(errno.ENODATA):
        os.removexattr(first, "user.empty")


def test_statfs_reports_space(directories: Directories) -> None:
    space = os.statvfs(directories[0])
    assert 0 < space.f_bavail <= space.f_blocks
    assert space.f_namemax == 255


def test_listing_has_each_stable_entry_once_while_others_change(directories: Directories) -> None:
    # RIDGE_LISTING_SIZE=1000000 runs it at full size.
    stable_names = [f"stable-{index}" for index in range(int(os.environ.get("RIDGE_LISTING_SIZE", 2500)))]
    stopped = threading.Event()

    def change_names() -> None:
        while not stopped.is_set():
            path = directories[0] / os.urandom(8).hex()
            path.touch()
            path.unlink()

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda index: os.mknod(directories[index % 2] / stable_names[index]),
                      range(len(stable_names))))
        changers = [pool.submit(change_names) for _ in range(2)]
        try:
            listings = [os.listdir(directories[1]) for _ in range(3)]
        finally:
            stopped.set()
        for changer in changers:
            changer.result()
    for names in listings:
        assert sorted(name for name in names if name.startswith("stable-")) == sorted(stable_names)


@requires_root
def test_other_users_get_the_permissions_of_the_mode(directories: Directories) -> None:
    first, second = directories
    user_id, group_id = 54321, 54322

    def is_permitted(script: str, extra_groups: tuple[int, ...] = ()) -> bool:
        # The directory is entered as root, because pytest's temporary directory is private.
        return subprocess.run(["sh", "-c", script], cwd=second, user=user_id, group=user_id,
                              extra_groups=extra_groups, capture_output=True).returncode == 0

    (first / "group").write_text("text")
    os.chown(first / "group", 0, group_id)
    (first / "group").chmod(0o640)
    assert not is_permitted("cat group") and not is_permitted("test -r group")
    assert is_permitted("cat group", (group_id,))
    assert not is_permitted("echo x >> group", (group_id,))
    assert not is_permitted("touch new") and not is_permitted("chmod 666 group")

    first.chmod(0o1777)
    assert is_permitted("test -w . && umask 277 && echo x > new")
    status = (first / "new").stat()
    assert (status.st_uid, stat.S_IMODE(status.st_mode), status.st_size) == (user_id, 0o400, 2)
    assert not is_permitted("rm -f group") and not is_permitted("chown 0 new")

    (first / "script").write_text("#!/bin/sh\n")
    (first / "script").chmod(0o744)
    assert not is_permitted("./script")
    (first / "script").chmod(0o4777)
    assert is_permitted("./script && echo >> script")
    assert stat.S_IMODE((first / "script").stat().st_mode) == 0o777

    first.chmod(0o700)
    assert not is_permitted("cat ./new") and not is_permitted("ls .")
