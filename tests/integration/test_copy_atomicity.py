"""A copy holds one version of its source, and a copy that fails leaves its destination alone."""

import subprocess

import pytest

from file_trees import MIB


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
