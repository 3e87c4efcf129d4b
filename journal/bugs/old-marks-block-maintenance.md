# Marks of earlier releases blocked maintenance

**Problem.** One append that had failed under 0.4.0 still made `wait-to-stop` and `server remove` fail for the whole cluster.

**Fix.** For those two waits, the shard reads the chunks of its lost files, up to the first one that blocks. A file does not block if each stored blob is on a target that
is up and not draining, and, for a stop, its saved bytes have redundancy.

| Option | Why not |
| --- | --- |
| Convert marks to flags | The marked bytes would read as zeros, or the saved ones would become unreadable |
| Ignore every marked file | A removal could take the last copy of its saved bytes |
| The same rule for `repair wait` | Resync writes the same layers for bytes that were really lost, which that command must report |

## A marked file without redundancy blocked the stop of every server (F10)

Found by a model-run test of the upgrade from 0.4.0.

**Cause.** Resync copies nothing of a marked chunk, so saved bytes with one copy stay so. The shard does not know which server is to be stopped.

**Fix.** If a shard reports lost files, `wait-to-stop` reads their chunks itself and applies the same rule, but requires redundancy only of chunks with a blob on the stopped servers.
A new field of the shard's request would not do, because the command is needed before `upgrade finalize`.

**Cost.** One request for each marked file, up to the first one that blocks. The servers of such a chunk still get exit code 3, until the file is replaced or removed.

**Test.** `test_marked_file_without_redundancy_blocks_only_the_stop_of_its_servers`.
