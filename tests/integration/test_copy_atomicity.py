"""A copy holds one version of its source, and a copy that fails leaves its destination alone."""

import os
import struct
import subprocess

import pytest

from file_trees import MIB
from harness import COMMAND_TIMEOUT_S, STRACE, make_command, wait_until


@pytest.mark.parametrize("command", ["cat {}", "cp {} -"])
def test_read_fails_if_source_changes(shared_cluster, store_directory, tmp_path, command):
    source = f"ridge:{store_directory}/file"

    def upload_version(marker):
        with open(tmp_path / "version", "wb") as file:
            for offset in range(0, 256 * MIB, 8 * MIB):
                file.seek(offset)
                file.write(marker)
        shared_cluster.run("cp", tmp_path / "version", source)

    upload_version(b"A")
    reader = shared_cluster.spawn(*command.format(source).split(), stdout=subprocess.PIPE,
                                  stderr=subprocess.PIPE, bufsize=0)
    assert reader.stdout.read(1) == b"A"
    upload_version(b"B")
    data, message = reader.communicate()
    assert (reader.returncode, data.count(b"B")) == (3, 0) and b"changed" in message
    shared_cluster.run("rm", source)


def test_failed_sync_keeps_local_file(shared_cluster, store_directory, tmp_path):
    shared_cluster.write_file(f"{store_directory}/file", b"new")
    (tmp_path / "file").write_text("old")
    command = make_command("cp", f"ridge:{store_directory}/file", tmp_path)
    result = subprocess.run([*STRACE, "-f", "-e", "trace=fsync", "-e", "inject=fsync:error=EIO", *command],
                            env=shared_cluster.environment, timeout=COMMAND_TIMEOUT_S)
    assert ((tmp_path / "file").read_text(), os.listdir(tmp_path), result.returncode) == ("old", ["file"], 3)


def test_no_clobber_keeps_file_that_appears_meanwhile(shared_cluster, tmp_path):
    copy = shared_cluster.spawn("cp", "-n", "-", tmp_path / "file", stdin=subprocess.PIPE)
    wait_until(lambda: os.listdir(tmp_path), "the temporary file exists")
    (tmp_path / "file").write_text("local")
    copy.communicate(b"copied")
    assert (copy.returncode, os.listdir(tmp_path), (tmp_path / "file").read_text()) == (0, ["file"], "local")


def test_large_stream_replaces_contents_atomically(shared_cluster, store_directory):
    path, data = f"{store_directory}/file", os.urandom(MIB) * 49
    shared_cluster.write_file(path, b"old")
    inode = shared_cluster.run_json("stat", f"ridge:{path}")[0]["inode"]
    copy = shared_cluster.spawn("cp", "-", f"ridge:{path}", stdin=subprocess.PIPE)
    copy.stdin.write(data)
    copy.stdin.flush()
    copy.terminate()
    assert copy.wait(COMMAND_TIMEOUT_S) == 1
    assert shared_cluster.read_file(path)[:10] == b"old"
    shared_cluster.write_file(path, data)
    assert shared_cluster.read_file(path) == data
    assert shared_cluster.run_json("stat", f"ridge:{path}")[0]["inode"] == inode


def test_huge_sparse_upload_keeps_inode(shared_cluster, store_directory, tmp_path):
    path = f"{store_directory}/file"
    shared_cluster.write_file(path, b"old")
    inode = shared_cluster.run_json("stat", f"ridge:{path}")[0]["inode"]
    with open(tmp_path / "file", "wb") as file:
        file.seek(40 << 30)
        file.write(b"end")
    shared_cluster.run("cp", tmp_path / "file", f"ridge:{path}")
    attributes = shared_cluster.run_json("stat", f"ridge:{path}")[0]
    assert (attributes["inode"], attributes["size"]) == (inode, (40 << 30) + 3)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files away")
@pytest.mark.parametrize("groups, expected", [("2000", (2000, 0o664)), ("3000", (0, 0o644))])
def test_download_gives_no_other_group_access(shared_cluster, tmp_path, groups, expected):
    path = tmp_path / "file"
    path.touch()
    os.chown(path, 1001, 2000)
    path.chmod(0o664)
    subprocess.run(["setpriv", "--groups", groups, "--bounding-set=-chown", "--inh-caps=-chown",
                    *make_command("cp", "-", path)], input=b"new", env=shared_cluster.environment, check=True)
    assert (path.stat().st_gid, path.stat().st_mode & 0o777) == expected


def test_download_keeps_acl(shared_cluster, tmp_path):
    path = tmp_path / "file"
    path.touch()
    # The owner, user 1001, the group, the mask and others.
    entries = [(1, 6, -1), (2, 6, 1001), (4, 0, -1), (16, 6, -1), (32, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    try:
        os.setxattr(path, "system.posix_acl_access", acl)
    except OSError:
        pytest.skip("the file system has no ACLs")
    shared_cluster.run("cp", "-", path, stdin=b"new")
    assert os.getxattr(path, "system.posix_acl_access") == acl


def test_failed_lookup_of_the_destination_is_not_its_absence(shared_cluster, store_directory, tmp_path):
    shared_cluster.write_file(f"{store_directory}/namelist", b"of the source")
    (tmp_path / "namelist").write_text("of the destination")
    result = subprocess.run([*STRACE, "-f", "-P", tmp_path, "-e", "inject=%%stat:error=EIO",
                             *make_command("cp", "-r", f"ridge:{store_directory}", tmp_path)],
                            env=shared_cluster.environment, capture_output=True, timeout=COMMAND_TIMEOUT_S)
    assert (os.listdir(tmp_path), (tmp_path / "namelist").read_text()) == (["namelist"], "of the destination")
    assert result.returncode == 3 and b"Input/output error" in result.stderr.split(b"ridge: ")[-1]


@pytest.mark.parametrize("suffix, copy_path", [("/.", ""), ("", "/input")])
def test_later_source_directory_wins(shared_cluster, store_directory, tmp_path, suffix, copy_path):
    for name, contents in (("earlier", os.urandom(4 * MIB)), ("later", b"later")):
        (tmp_path / name / "input").mkdir(parents=True)
        for index in range(8):
            (tmp_path / name / "input" / str(index)).write_bytes(contents)
    shared_cluster.run("cp", "-r", f"{tmp_path}/earlier/input{suffix}", f"{tmp_path}/later/input{suffix}",
                       f"ridge:{store_directory}")
    for index in range(8):
        assert shared_cluster.read_file(f"{store_directory}{copy_path}/{index}")[:10] == b"later"


def test_cat_reports_the_failed_save_of_its_output(start_cluster):
    cluster = start_cluster(storage_count=2, has_trash=True)
    cluster.write_file("/source", os.urandom(500_000))
    cluster.run("mkdir", "ridge:/limited")
    cluster.run("quota", "set", "ridge:/limited", "--bytes", "64K")
    output = os.open(cluster.mount() / "limited/copy", os.O_WRONLY | os.O_CREAT)
    # The command starts once this process has closed its own descriptor.
    arguments = ["sh", "-c", 'read line; exec "$@"', "sh", *make_command("cat", "ridge:/source")]
    command = subprocess.Popen(arguments, env=cluster.environment, stdin=subprocess.PIPE, stdout=output,
                               stderr=subprocess.PIPE)
    os.close(output)
    assert b"quota" in command.communicate(b"\n", COMMAND_TIMEOUT_S)[1] and command.returncode == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a file of another group")
def test_copy_replaces_a_file_whose_group_is_unmapped(shared_cluster, store_directory, tmp_path):
    shared_cluster.write_file(f"{store_directory}/file", b"new")
    (tmp_path / "file").write_text("old")
    os.chown(tmp_path / "file", -1, 1001)
    command = make_command("cp", f"ridge:{store_directory}/file", tmp_path)
    subprocess.run(["unshare", "--map-root-user", *command], env=shared_cluster.environment, check=True,
                   timeout=COMMAND_TIMEOUT_S)
    assert (tmp_path / "file").read_text() == "new"
