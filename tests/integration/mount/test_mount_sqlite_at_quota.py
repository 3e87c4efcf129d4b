"""SQLite's database reaches a quota in a checkpoint."""

import contextlib
import sqlite3

from mount_support import PYTHON, run_program

ROW_COUNT = 8
CHECKPOINT_SCRIPT = """
import contextlib, sqlite3, sys
with contextlib.closing(sqlite3.connect(sys.argv[1])) as database:
    with contextlib.suppress(sqlite3.OperationalError):
        database.execute(f"pragma wal_checkpoint({sys.argv[2]})")
"""


def open_database(path):
    return contextlib.closing(sqlite3.connect(path, isolation_level=None))


def test_partial_checkpoint_above_the_quota_keeps_commits(shared_cluster, shared_mounts, store_directory):
    shared_cluster.run("quota", "set", f"ridge:{store_directory}", "--bytes", "1200K")
    path = shared_mounts[0] / store_directory[1:] / "database"
    with open_database(path) as writer, open_database(path) as reader:
        writer.executescript("pragma journal_mode=wal; pragma synchronous=full; create table steps(data);"
                             "create table notes(id); pragma wal_checkpoint")
        for _ in range(ROW_COUNT):
            writer.execute("insert into steps values(randomblob(100000))")
        # A checkpoint that stops at a reader's snapshot calls no fsync on the database.
        reader.executescript("begin; select count(*) from steps")
        writer.execute("insert into notes values(1)")
        run_program(PYTHON, "-c", CHECKPOINT_SCRIPT, path, "passive")
        reader.execute("commit")
        shared_cluster.run("quota", "remove", f"ridge:{store_directory}")
        run_program(PYTHON, "-c", CHECKPOINT_SCRIPT, path, "truncate")
    with open_database(path) as database:
        assert database.execute("select count(*) from steps").fetchone() == (ROW_COUNT,)
