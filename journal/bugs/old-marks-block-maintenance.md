# Marks of earlier releases blocked maintenance

**Problem.** One append that had failed under 0.4.0 still made `wait-to-stop` and `server remove` fail for the whole cluster.

**Fix.** For those two waits, the shard reads the chunks of its lost files, up to the first one that blocks. A file does not block if each stored blob is on a target that
is up and not draining, and, for a stop, its saved bytes have redundancy.

| Option | Why not |
| --- | --- |
| Convert marks to flags | The marked bytes would read as zeros, or the saved ones would become unreadable |
| Ignore every marked file | A removal could take the last copy of its saved bytes |
| The same rule for `repair wait` | Resync writes the same layers for bytes that were really lost, which that command must report |
