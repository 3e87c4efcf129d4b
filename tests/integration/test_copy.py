import os
import signal
import stat
import struct
import subprocess
import tempfile
import uuid
from collections.abc import Callable
from pathlib import Path

import pytest
from acl_support import set_acl
from file_trees import CHUNK_SIZE, MIB, UNUSUAL_NAMES, describe_tree, make_bytes, read_files, write_files
from harness import COMMAND_TIMEOUT_S, Cluster, make_command, parse_json_lines, wait_until


def make_mixed_tree(root: Path) -> None:
    write_files(root / "a" / "b", 300)
    (root / "empty-directory").mkdir()
    (root / "empty-file").touch()
    for name in UNUSUAL_NAMES:
        (root / name).write_bytes(os.fsencode(name))
    for size in (CHUNK_SIZE - 1, CHUNK_SIZE, CHUNK_SIZE + 1):
        (root / f"size-{size}").write_bytes(make_bytes(size))
    (root / "relative-link").symlink_to("a/b/file-0")
    (root / "directory-link").symlink_to("a")
    (root / "dangling-link").symlink_to("/no/such/file")
    os.mkfifo(root / "fifo")
    (root / "a/b/file-1").chmod(0o755)
    (root / "a/b/file-2").chmod(0o400)
    (root / "a").chmod(0o555)


def test_tree_is_identical_after_upload_and_store_copy_and_download(
    shared_cluster: Cluster, store_directory: str, tmp_path: Path
) -> None:
    make_mixed_tree(tmp_path / "source")
    expected_tree = describe_tree(tmp_path / "source")
    results = shared_cluster.run_json("cp", "-r", tmp_path / "source", f"ridge:{store_directory}")
    assert {result["result"] for result in results} == {"ok"}
    assert sorted(result["path"] for result in results) == sorted(
        [f"{store_directory}/source"] + [f"{store_directory}/source/{name}" for name in expected_tree]
    )
    shared_cluster.run("cp", "-r", f"ridge:{store_directory}/source", f"ridge:{store_directory}/copy")
    for _ in range(2 if os.geteuid() == 0 else 1):  # Only root can overwrite the read-only entries.
        shared_cluster.run("cp", "-rT", f"ridge:{store_directory}/copy", tmp_path / "result")
        assert describe_tree(tmp_path / "result") == expected_tree


def test_destination_rules_follow_cp(shared_cluster: Cluster, store_directory: str, tmp_path: Path) -> None:
    write_files(tmp_path / "source", 1)
    store = f"ridge:{store_directory}"
    shared_cluster.run("cp", "-r", "source/", f"{store}/new", cwd=tmp_path)
    shared_cluster.run("cp", "-r", "source/", f"{store}/new/", cwd=tmp_path)
    shared_cluster.run("cp", "-r", "source/.", store, cwd=tmp_path)
    assert shared_cluster.run("find", store).stdout.decode().count("\n") == 3
    shared_cluster.run("stat", f"{store}/file-0", f"{store}/new/file-0", f"{store}/new/source/file-0")

    assert b"pass -r" in shared_cluster.run("cp", tmp_path / "source", store, exit_code=3).stderr
    shared_cluster.run("cp", tmp_path / "source/file-0", f"{store}/missing/", exit_code=3)
    shared_cluster.run("cp", f"{store}/file-0", f"{store}/new/file-0", tmp_path / "missing", exit_code=1)
    shared_cluster.run("cp", "-r", tmp_path / "source", f"{store}/file-0", exit_code=3)
    result = shared_cluster.run("cp", f"{store}/file-0", f"{store}/new/file-0", tmp_path, exit_code=3)
    assert b"earlier source" in result.stderr


def test_operands_that_look_like_options(
    shared_cluster: Cluster, store_directory: str, tmp_path: Path
) -> None:
    names = ["-r", "[a,b]", "{}", "++", "status"]
    for name in names:
        (tmp_path / name).write_text(name)
    shared_cluster.run("cp", "--", *names, f"ridge:{store_directory}", cwd=tmp_path)
    assert [shared_cluster.read_file(f"{store_directory}/{name}").decode() for name in names] == names


def test_refuses_same_file_and_copy_into_itself(shared_cluster: Cluster, store_directory: str) -> None:
    store = f"ridge:{store_directory}"
    shared_cluster.run("mkdir", "-p", f"{store}/a/b")
    shared_cluster.write_file(f"{store_directory}/a/file", b"contents")
    assert b"same file" in shared_cluster.run("cp", f"{store}/a/file", f"{store}/a/b/..", exit_code=3).stderr
    assert b"same file" in shared_cluster.run("cp", "-r", f"{store}/a", store, exit_code=3).stderr
    assert (
        b"into itself" in shared_cluster.run("cp", "-r", f"{store}/a", f"{store}/a/b/c", exit_code=3).stderr
    )
    assert shared_cluster.run("ls", f"{store}/a/b").stdout == b""
    assert shared_cluster.read_file(f"{store_directory}/a/file") == b"contents"


@pytest.mark.parametrize("size", [0, 5, 5 * CHUNK_SIZE + 3])
def test_streams_create_and_overwrite(shared_cluster: Cluster, store_directory: str, size: int) -> None:
    path = f"{store_directory}/file"
    inodes = set()
    for source in ("-", "/dev/stdin"):
        contents = make_bytes(size, source)
        shared_cluster.run("cp", source, f"ridge:{path}", stdin=contents)
        assert shared_cluster.run("cp", f"ridge:{path}", "/dev/stdout").stdout == contents
        inodes.add(shared_cluster.run_json("stat", f"ridge:{path}")[0]["inode"])
    assert len(inodes) == 1


def test_copies_file_that_reports_no_size(shared_cluster: Cluster, store_directory: str) -> None:
    shared_cluster.run("cp", "/proc/version", f"ridge:{store_directory}")
    assert shared_cluster.read_file(f"{store_directory}/version") == Path("/proc/version").read_bytes()


def test_sparse_file_stays_sparse(shared_cluster: Cluster, store_directory: str, tmp_path: Path) -> None:
    size = 1 << 40
    extents = {offset: make_bytes(5000, offset) for offset in (3 * MIB + 1, CHUNK_SIZE - 100, size // 2)}
    with (tmp_path / "sparse").open("wb") as file:
        file.truncate(size)
        for offset, data in extents.items():
            os.pwrite(file.fileno(), data, offset)
    for _ in ("create", "overwrite"):
        shared_cluster.run("cp", tmp_path / "sparse", f"ridge:{store_directory}/a")
        shared_cluster.run("cp", f"ridge:{store_directory}/a", f"ridge:{store_directory}/b")
        shared_cluster.run("cp", f"ridge:{store_directory}/b", tmp_path / "result")
        with (tmp_path / "result").open("rb") as result:
            attributes = os.fstat(result.fileno())
            assert attributes.st_size == size and attributes.st_blocks * 512 < 4 * MIB
            for offset, data in extents.items():
                assert os.pread(result.fileno(), len(data) + 2, offset - 1) == b"\0" + data + b"\0"


@pytest.mark.parametrize("time_s", [9 * 10**9, 10**10, -10**10])
def test_out_of_range_time_is_clamped(shared_cluster: Cluster, store_directory: str, time_s: int) -> None:
    max_time_s = 2**63 // 10**9 - 1
    # Unlike ext4, tmpfs stores any time.
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        os.utime(file.name, (time_s, time_s))
        assert os.stat(file.name).st_mtime == time_s
        shared_cluster.run("cp", "-p", file.name, f"ridge:{store_directory}/copy")
        shared_cluster.run("cp", "-p", f"ridge:{store_directory}/copy", file.name)
        assert os.stat(file.name).st_mtime == max(-max_time_s, min(time_s, max_time_s))


def test_modes_times_and_no_clobber(shared_cluster: Cluster, store_directory: str, tmp_path: Path) -> None:
    source, result, store = tmp_path / "source", tmp_path / "result", f"ridge:{store_directory}/file"
    source.write_bytes(b"first")
    source.chmod(0o666)
    os.utime(source, ns=(0, 1_500_000_000_123_456_789))
    shared_cluster.write_file(f"{store_directory}/file", b"existing")
    shared_cluster.run("cp", "-p", source, store)
    shared_cluster.run("cp", "-p", store, result)
    assert (stat.S_IMODE(result.stat().st_mode), result.stat().st_mtime_ns) == (
        0o666,
        source.stat().st_mtime_ns,
    )

    source.write_bytes(b"second")
    shared_cluster.run("cp", "-n", source, store)
    shared_cluster.run("cp", "--dry-run", source, store)
    shared_cluster.run("cp", "-n", store, source)
    assert (shared_cluster.run("cat", store).stdout, source.read_bytes()) == (b"first", b"second")

    source.chmod(0o640)
    (tmp_path / "link").symlink_to(source)
    shared_cluster.run("cp", store, tmp_path / "link")
    assert (source.read_bytes(), stat.S_IMODE(source.stat().st_mode)) == (b"first", 0o640)


def test_failure_of_one_source_does_not_stop_others(
    shared_cluster: Cluster, store_directory: str, tmp_path: Path
) -> None:
    write_files(tmp_path, 2)
    paths = b"\xef\xbb\xbffile-0\r\nmissing\r\nfile-1"
    result = shared_cluster.run(
        "cp",
        "--json",
        "--files-from",
        "-",
        f"ridge:{store_directory}",
        stdin=paths,
        cwd=tmp_path,
        exit_code=3,
    )
    assert {line["source"]: line["result"] for line in parse_json_lines(result.stdout)} == {
        "file-0": "ok",
        "missing": "error",
        "file-1": "ok",
    }


def test_failed_download_leaves_destination_unchanged(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(storage_count=1)
    cluster.write_file("/large", make_bytes(3 * CHUNK_SIZE))
    cluster.write_file("/small", b"new")
    assert b"No space left" in cluster.run("cp", "ridge:/small", "/dev/full", exit_code=3).stderr
    (tmp_path / "large").write_bytes(b"old")
    cluster.run_local("kill", "storage-0")
    cluster.run("cp", "ridge:/large", "ridge:/small", tmp_path, exit_code=3)
    assert read_files(tmp_path) == {"large": b"old"}


def test_interrupted_stream_leaves_no_file(shared_cluster: Cluster, store_directory: str) -> None:
    process = shared_cluster.spawn("cp", "-", f"ridge:{store_directory}/file", stdin=subprocess.PIPE)
    assert process.stdin is not None
    process.stdin.write(make_bytes(6 * CHUNK_SIZE))
    process.send_signal(signal.SIGINT)
    assert process.wait(120) == 1
    assert shared_cluster.run("ls", f"ridge:{store_directory}").stdout == b""


ACL_OWNER, ACL_USER, ACL_OWNING_GROUP, ACL_GROUP, ACL_MASK, ACL_OTHER = 1, 2, 4, 8, 16, 32


@pytest.mark.parametrize(("entries", "expected_mode"), [
    ({ACL_USER: 6, ACL_OWNING_GROUP: 0, ACL_MASK: 6, ACL_OTHER: 0}, 0o700),
    ({ACL_USER: 0, ACL_OWNING_GROUP: 4, ACL_MASK: 4, ACL_OTHER: 4}, 0o700),
    ({ACL_OWNING_GROUP: 5, ACL_GROUP: 1, ACL_MASK: 7, ACL_OTHER: 5}, 0o751),
    ({ACL_USER: 7, ACL_OWNING_GROUP: 7, ACL_MASK: 4, ACL_OTHER: 0}, 0o740),
])
def test_copy_grants_no_more_than_the_acl(
    shared_cluster: Cluster, tmp_path: Path, entries: dict[int, int], expected_mode: int
) -> None:
    source = tmp_path / "source"
    source.mkdir()
    (source / "file").touch()
    acl = struct.pack("<I", 2) + b"".join(
        struct.pack("<HHI", tag, permissions, 1234) for tag, permissions in {ACL_OWNER: 7, **entries}.items())
    for path in (source, source / "file"):
        os.setxattr(path, "system.posix_acl_access", acl)
    destination = f"ridge:/acl-{uuid.uuid4()}"
    shared_cluster.run("cp", "-r", source, destination)
    rows = shared_cluster.run_json("stat", destination, f"{destination}/file")
    assert [int(row["mode"], 8) for row in rows] == [expected_mode] * 2


@pytest.mark.parametrize("is_through_mount", [False, True])
def test_copy_skips_its_destination_in_a_mount_below_the_source(start_cluster, tmp_path, is_through_mount):
    cluster = start_cluster(storage_count=2, has_trash=True)
    cluster.write_file("/file", b"contents")
    mount_point = tmp_path / "mount"
    mount_point.mkdir()
    cluster.run("mount", mount_point)
    nested_path = mount_point / "copy/mount/copy"
    try:
        destination = mount_point / "copy" if is_through_mount else "ridge:/copy"
        copy = cluster.spawn("cp", "-r", tmp_path, destination, stderr=subprocess.PIPE)
        wait_until(lambda: copy.poll() is not None or nested_path.exists(), "the copy ends or recurses")
        copy.kill()
        assert not nested_path.exists()
        assert b"into itself" in copy.communicate()[1] and copy.returncode == 3
        assert cluster.read_file("/copy/mount/file") == b"contents"
    finally:
        subprocess.run(["fusermount3", "-uz", mount_point], check=True)


@pytest.mark.parametrize("data_offsets", [(), (0,), (MIB + 1, 4 * MIB - 4)])
def test_copy_keeps_the_holes_of_a_small_file(shared_cluster, shared_mounts, store_directory, tmp_path,
                                              data_offsets):
    with open(tmp_path / "file", "wb") as file:
        file.truncate(4 * MIB)
        for offset in data_offsets:
            os.pwrite(file.fileno(), b"data", offset)
    contents = (tmp_path / "file").read_bytes()
    root = f"ridge:{store_directory}"
    shared_cluster.write_file(f"{store_directory}/existing", b"earlier contents")
    shared_cluster.run("cp", tmp_path / "file", root)
    shared_cluster.run("cp", f"{root}/file", f"{root}/existing")
    shared_cluster.run("cp", f"{root}/existing", tmp_path / "copy")
    directory = shared_mounts[0] / store_directory[1:]
    for path in (directory / "file", directory / "existing", tmp_path / "copy"):
        assert path.stat().st_blocks * 512 < MIB and path.read_bytes() == contents
    assert shared_cluster.run("cp", f"{root}/file", "-").stdout == contents


def test_copy_of_a_file_whose_acl_has_an_unmapped_user(shared_cluster, shared_mounts, store_directory,
                                                       tmp_path):
    (tmp_path / "file").touch()
    set_acl(tmp_path / "file", "u::6,u:1001:0,g::4,m::4,o::4")
    # -p cannot keep the entry, so it fails. Neither copy gives that user access.
    for name, options, exit_code in (("plain", (), 0), ("preserved", ("-p",), 3)):
        command = make_command("cp", *options, tmp_path / "file", f"ridge:{store_directory}/{name}")
        copy = subprocess.run(["unshare", "--map-root-user", *command], env=shared_cluster.environment,
                              timeout=COMMAND_TIMEOUT_S)
        assert copy.returncode == exit_code
        assert (shared_mounts[0] / store_directory[1:] / name).stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("is_upload", [False, True])
def test_existing_directory_stays_restricted_if_its_acl_cannot_be_copied(
        shared_cluster, shared_mounts, store_directory, tmp_path, is_upload):
    source = tmp_path / "source"
    source.mkdir()
    (source / "file").write_bytes(b"secret")
    set_acl(source, "u::7,u:1001:0,g::5,m::7,o::5")
    target = (shared_mounts[0] / store_directory[1:] if is_upload else tmp_path) / "target"
    target.mkdir()
    target.chmod(0o755)
    command = make_command("cp", "-aT", source, f"ridge:{store_directory}/target" if is_upload else target)
    copy = subprocess.run(["unshare", "--map-root-user", *command], env=shared_cluster.environment,
                          timeout=COMMAND_TIMEOUT_S)
    assert copy.returncode == 3
    assert target.stat().st_mode & 0o777 == 0o700
