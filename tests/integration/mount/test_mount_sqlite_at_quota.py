"""SQLite's database reaches a quota in a checkpoint."""

import contextlib
import sqlite3

import pytest
from mount_support import PYTHON, run_program

ROW_COUNT = 8
CHECKPOINT_SCRIPT = """
import contextlib, os, sqlite3, sys
with contextlib.closing(sqlite3.connect(sys.argv[1])) as database:
    for filler_path in sys.argv[3:]:
        os.truncate(filler_path, 63 << 20)
    with contextlib.suppress(sqlite3.OperationalError):
        database.execute(f"pragma wal_checkpoint({sys.argv[2]})")
"""


def open_database(path):
    return contextlib.closing(sqlite3.connect(path, isolation_level=None))


def count_rows_after_partial_checkpoint(cluster, mount_point, directory, quota_size, run_checkpoint):
    """`run_checkpoint` gets the database's path, and runs a passive checkpoint that exceeds `quota_size`."""
    cluster.run("quota", "set", f"ridge:{directory}", "--bytes", quota_size)
    path = mount_point / directory[1:] / "database"
    with open_database(path) as writer, open_database(path) as reader:
        writer.executescript("pragma journal_mode=wal; pragma synchronous=full; create table steps(data);"
                             "create table notes(id); pragma wal_checkpoint")
        for _ in range(ROW_COUNT):
            writer.execute("insert into steps values(randomblob(100000))")
        # A checkpoint that stops at a reader's snapshot calls no fsync on the database.
        reader.executescript("begin; select count(*) from steps")
        writer.execute("insert into notes values(1)")
        run_checkpoint(path)
        reader.execute("commit")
        cluster.run("quota", "remove", f"ridge:{directory}")
        run_program(PYTHON, "-c", CHECKPOINT_SCRIPT, path, "truncate")
    with open_database(path) as database:
        return database.execute("select count(*) from steps").fetchone()[0]


def test_partial_checkpoint_above_the_quota_keeps_commits(shared_cluster, shared_mounts, store_directory):
    row_count = count_rows_after_partial_checkpoint(
        shared_cluster, shared_mounts[0], store_directory, "1200K",
        lambda path: run_program(PYTHON, "-c", CHECKPOINT_SCRIPT, path, "passive"))
    assert row_count == ROW_COUNT


@pytest.mark.parametrize("mount_index", [0, 1], ids=["same mount", "other mount"])
def test_partial_checkpoint_after_the_growth_of_another_file_keeps_commits(
    shared_cluster, shared_mounts, store_directory, mount_index
):
    filler_path = shared_mounts[mount_index] / store_directory[1:] / "filler"
    filler_path.touch()
    row_count = count_rows_after_partial_checkpoint(
        shared_cluster, shared_mounts[0], store_directory, "64M",
        lambda path: run_program(PYTHON, "-c", CHECKPOINT_SCRIPT, path, "passive", filler_path))
    assert row_count == ROW_COUNT
