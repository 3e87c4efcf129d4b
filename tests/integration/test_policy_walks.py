"""`policy set` of a tree that changes meanwhile."""

import subprocess

from harness import COMMAND_TIMEOUT_S

# Their lines exceed the buffers of the command and of a pipe.
BLOCKING_DIRECTORY_COUNT = 8000


def list_settings(cluster, path):
    return {(row["trash_s"], row["sync"]) for row in cluster.run_json("policy", "get", "-r", f"ridge:{path}")}


def test_directory_that_moves_behind_the_walk_is_changed(shared_cluster, store_directory, tmp_path):
    long_path = "/".join(["d" * 250] * 4)
    for index in range(BLOCKING_DIRECTORY_COUNT):
        (tmp_path / long_path / str(index)).mkdir(parents=True)
    shared_cluster.run("cp", "-rT", tmp_path, f"ridge:{store_directory}")
    source_paths = [f"ridge:{store_directory}/{long_path}/{index}/moved" for index in range(0, 8000, 100)]
    shared_cluster.run("mkdir", "-p", *(f"{path}-{index}/child" for index, path in enumerate(source_paths)))
    command = shared_cluster.spawn("policy", "set", "-r", f"ridge:{store_directory}", "--trash", "1h",
                                   "--sync", "immediate", stdout=subprocess.PIPE)
    while long_path.encode() not in command.stdout.readline():
        pass
    shared_cluster.run("mv", *(f"{path}-{index}" for index, path in enumerate(source_paths)),
                       f"ridge:{store_directory}")
    command.communicate(timeout=COMMAND_TIMEOUT_S)
    # It reports a directory that is renamed between its visit and its listing.
    assert command.returncode == 3 or list_settings(shared_cluster, store_directory) == {(3600, "immediate")}
    assert command.returncode in (0, 3)
