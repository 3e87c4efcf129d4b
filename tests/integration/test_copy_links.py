"""`ridge cp` with hard links, symbolic links and permissions that differ between source and destination."""

import os
import signal
import stat
import subprocess

import pytest
from file_trees import CHUNK_SIZE, make_bytes
from harness import wait_until

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")


@pytest.fixture(params=["upload", "download", "store"])
def trees(request, shared_mounts, store_directory, tmp_path):
    """Returns the source and the destination directory, each as a local path and as an operand."""
    def make_tree(name, is_in_store):
        path = (shared_mounts[0] / store_directory.lstrip("/") if is_in_store else tmp_path) / name
        path.mkdir()
        return path, f"ridge:{store_directory}/{name}" if is_in_store else str(path)

    return make_tree("source", request.param != "upload"), make_tree("copy", request.param != "download")


def read_contents(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def copy_with_pause(cluster, first_path, first_copy, change, second_path, destination):
    """Copies two sources with one `cp -a`, and calls `change` between them."""
    process = cluster.spawn("cp", "-a", "--files-from", "-", destination, stdin=subprocess.PIPE, bufsize=0)
    process.stdin.write(f"{first_path}\n".encode())
    wait_until(first_copy.exists, "the first copy exists")
    change()
    process.communicate(f"{second_path}\n".encode(), timeout=60)
    assert process.returncode == 0


@pytest.mark.parametrize("option", ["-a", "-r"])
@pytest.mark.parametrize("make_link", [os.link, os.symlink])
def test_linked_destinations_get_separate_contents(shared_cluster, trees, option, make_link):
    (source, source_operand), (copy, copy_operand) = trees
    (copy / "step-1").write_bytes(b"old")
    (copy / "step-1").chmod(0o640)
    make_link(copy / "step-1", copy / "latest")
    make_link(copy / "step-1", copy / "large")
    (source / "step-1").write_bytes(b"step 1")
    (source / "step-2").write_bytes(b"step 2")
    (source / "large").write_bytes(make_bytes(CHUNK_SIZE + 1))
    os.link(source / "step-2", source / "latest")
    shared_cluster.run("cp", option, "-T", source_operand, copy_operand)
    assert read_contents(copy) == read_contents(source)
    assert (copy / "latest").samefile(copy / "step-2") == (option == "-a")
    expected_mode = (source / "step-1").stat().st_mode if option == "-a" else stat.S_IFREG | 0o640
    assert (copy / "step-1").stat().st_mode == expected_mode
    if option == "-a":
        assert (copy / "large").stat().st_mtime_ns == (source / "large").stat().st_mtime_ns


def test_directory_is_not_copied_through_a_symbolic_link(shared_cluster, trees):
    (source, source_operand), (copy, copy_operand) = trees
    for name in ("step-1", "latest"):
        (source / name).mkdir()
        (source / name / "data").write_text(name)
    (copy / "step-1").mkdir()
    (copy / "latest").symlink_to("step-1")
    result = shared_cluster.run("cp", "-a", "-T", source_operand, copy_operand, exit_code=3)
    assert b"is not a directory" in result.stderr
    assert (copy / "step-1/data").read_text() == "step-1"


@pytest.mark.parametrize("option", ["-a", "-r"])
def test_copy_into_a_snapshot_keeps_its_source(shared_cluster, shared_mounts, store_directory, option):
    root = shared_mounts[0] / store_directory.lstrip("/")
    for name in ("run", "snapshot"):
        (root / name).mkdir()
    (root / "run/previous").write_bytes(b"step 1")
    os.link(root / "run/previous", root / "snapshot/checkpoint")
    (root / "run/checkpoint").write_bytes(b"step 2")
    store = f"ridge:{store_directory}"
    shared_cluster.run("cp", option, "-T", f"{store}/run", f"{store}/snapshot")
    expected = {"previous": b"step 1", "checkpoint": b"step 2"}
    assert read_contents(root / "run") == read_contents(root / "snapshot") == expected


def test_later_name_is_not_linked_to_a_replacement_of_the_first_copy(shared_cluster, trees):
    (source, source_operand), (copy, copy_operand) = trees
    (source / "a").write_bytes(b"run 1")
    os.link(source / "a", source / "b")

    def replace_first_copy():
        (copy / "new").write_bytes(b"run 2")
        (copy / "new").rename(copy / "a")

    copy_with_pause(shared_cluster, f"{source_operand}/a", copy / "a", replace_first_copy,
                    f"{source_operand}/b", copy_operand)
    assert read_contents(copy) == {"a": b"run 2", "b": b"run 1"}


def test_hard_link_stays_in_a_renamed_destination(shared_cluster, shared_mounts, store_directory, tmp_path):
    root = shared_mounts[0] / store_directory.lstrip("/")
    (root / "current").mkdir()
    (tmp_path / "a").write_bytes(b"run 1")
    os.link(tmp_path / "a", tmp_path / "b")

    def start_next_run():
        (root / "current").rename(root / "run1")
        (root / "current").mkdir()
        (root / "current/a").write_bytes(b"run 2")

    copy_with_pause(shared_cluster, tmp_path / "a", root / "current/a", start_next_run, tmp_path / "b",
                    f"ridge:{store_directory}/current")
    assert (root / "run1/b").samefile(root / "run1/a")


def test_replaced_source_is_copied_with_its_own_mode_and_links(shared_cluster, store_directory, tmp_path):
    source, staging, copy = (tmp_path / name for name in ("source", "staging", "copy"))
    for directory in (source, staging, copy):
        directory.mkdir()
    names = [f"latest-{index}" for index in range(100)]
    for name in names:
        (source / f"stable-{name}").write_bytes(b"public")
        os.link(source / f"stable-{name}", source / name)
        os.truncate(source / name, CHUNK_SIZE)  # Most files then wait for the memory budget of `cp`.
        (staging / name).write_bytes(b"secret")
        (staging / name).chmod(0o600)
    store = f"ridge:{store_directory}"
    shared_cluster.run("cp", "-a", source, staging, store)
    process = shared_cluster.spawn("cp", "-a", "-T", f"{store}/source", copy)
    # The renames then fall between the listing and the read of some files.
    wait_until(lambda: any(copy.iterdir()), "the copy has started", interval_s=0.001)
    process.send_signal(signal.SIGSTOP)
    shared_cluster.run("mv", *(f"{store}/staging/{name}" for name in names), f"{store}/source")
    process.send_signal(signal.SIGCONT)
    assert process.wait(timeout=120) == 0
    assert {path.read_bytes()[:6] for path in copy.glob("stable-*")} == {b"public"}
    assert {path.read_bytes()[:6] for path in copy.iterdir() if path.stat().st_mode & 0o77} == {b"public"}


def test_private_contents_do_not_enter_a_public_file(shared_cluster, trees):
    (source, source_operand), (copy, copy_operand) = trees
    (source / "file").write_bytes(b"secret")
    (source / "file").chmod(0o600)
    (copy / "file").write_bytes(b"public")
    (copy / "file").chmod(0o644)
    with open(copy / "file", "rb") as reader:
        shared_cluster.run("cp", "-p", f"{source_operand}/file", f"{copy_operand}/file")
        assert reader.read() == b"public"
    assert (copy / "file").read_bytes() == b"secret"
    assert stat.S_IMODE((copy / "file").stat().st_mode) == 0o600


def test_repeated_archive_copy_keeps_the_inode(shared_cluster, store_directory, tmp_path):
    inode_ids = set()
    for contents in (b"first", b"second"):
        (tmp_path / "file").write_bytes(contents)
        shared_cluster.run("cp", "-a", "-T", tmp_path, f"ridge:{store_directory}/copy")
        inode_ids.add(shared_cluster.run_json("stat", f"ridge:{store_directory}/copy/file")[0]["inode"])
    assert len(inode_ids) == 1


@requires_root
def test_owner_over_quota_leaves_the_destination_unchanged(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=3)
    cluster.write_file("/file", b"public")
    cluster.run("quota", "set", "--user", 1001, "--bytes", 1)
    (tmp_path / "file").write_bytes(b"secret")
    (tmp_path / "file").chmod(0o600)
    os.chown(tmp_path / "file", 1001, 1001)
    assert b"quota" in cluster.run("cp", "-a", tmp_path / "file", "ridge:/file", exit_code=3).stderr
    assert cluster.read_file("/file") == b"public"
