"""Appends that another mount moves relative to a chunk boundary."""

import os

CHUNK_SIZE = 8 << 20


def test_each_mirror_has_an_append_whose_pieces_move_into_one_chunk(start_cluster):
    cluster = start_cluster(storage_count=3)
    first_mount, second_mount = cluster.mount(), cluster.mount()
    for index in range(40):
        path = first_mount / str(index)
        path.touch()
        os.truncate(path, CHUNK_SIZE - 100)
        with path.open("ab", buffering=0) as file:
            with (second_mount / path.name).open("ab") as other_file:
                other_file.write(b"b" * 100)
            # A mount that has just written sends copies together with the data.
            (first_mount / "other").write_bytes(b"w")
            file.write(b"a" * 1_000_000)
    cluster.wait_for_resync()
    cluster.run("mirror", "verify", "-r", "ridge:/")
    for index in range(40):
        assert cluster.read_file(f"/{index}").count(b"a", CHUNK_SIZE) == 1_000_000
