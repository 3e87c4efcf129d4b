"""Patterns, file lists and standard output keep their exact meaning."""

import array
import fcntl
import subprocess
import termios

import pytest

from harness import wait_until


def test_rm_skips_unterminated_entry(shared_cluster, store_directory):
    for name in ("a.tmp", "b"):
        shared_cluster.write_file(f"{store_directory}/{name}", b"")
    file_list = f"ridge:{store_directory}/a.tmp\0ridge:{store_directory}/b".encode()
    result = shared_cluster.run("rm", "-0", "--files-from", "-", stdin=file_list, exit_code=1)
    assert b"truncated" in result.stderr
    assert shared_cluster.run("ls", f"ridge:{store_directory}").stdout == b"b\n"


def test_killed_find_leaves_whole_lines(shared_cluster, store_directory):
    paths = "".join(f"ridge:{store_directory}/{index:0200}\n" for index in range(1000))
    shared_cluster.run("mirror", "create", "--files-from", "-", stdin=paths.encode())
    finder = shared_cluster.spawn("find", f"ridge:{store_directory}", stdout=subprocess.PIPE, pipesize=4096)
    byte_count = array.array("i", [0])
    wait_until(lambda: fcntl.ioctl(finder.stdout, termios.FIONREAD, byte_count) or byte_count[0], "it prints")
    finder.kill()
    finder.wait()
    assert finder.stdout.read().endswith(b"\n")


def test_find_matches_patterns_exactly(shared_cluster, store_directory):
    for name in ("0.1", "++", "{}", "%%", "é.tmp", "ab.tmp", "\udcff.bin"):
        shared_cluster.write_file(f"{store_directory}/{name}", b"")
    for pattern, name in (("[0-9]*.[0-9]", "0.1"), ("++", "++"), ("{}", "{}"), ("%%", "%%"),
                          ("?.tmp", "é.tmp"), ("??.tmp", "ab.tmp"), ("?.bin", "\udcff.bin")):
        rows = shared_cluster.run_json("find", f"ridge:{store_directory}", "--name", pattern)
        assert [row["path"] for row in rows] == [f"{store_directory}/{name}"]


@pytest.mark.parametrize("option", ["--json", "-v"])
def test_copy_to_standard_output_prints_only_data(shared_cluster, store_directory, option):
    shared_cluster.write_file(f"{store_directory}/file", b"data")
    assert shared_cluster.run("cp", option, f"ridge:{store_directory}/file", "-").stdout == b"data"
