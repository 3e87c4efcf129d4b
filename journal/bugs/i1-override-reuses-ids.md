# I1: an override reused inode numbers, blob ids and map epochs

Found by a model that did not write the code. After `metadata override` on a survivor that lagged, an old descriptor overwrote
an unrelated file, and servers ignored the map because its epoch was below theirs.

**Cause.** The survivor continued from its own counters. Only a restore skipped values.

**Fix.** Both kinds of override start an incarnation, whose number is in the term (docs/formats/backup.md). The first leader adapts the keys as
after a restore, and replays the change log if there is one. A follower used to accept any append below its commit index, so
a node that returned with the discarded history kept it. It now deletes its replica.

**Tests.** `Incarnations.Override*` and `Incarnations.NodesThatReturnAfterAnOverrideDiscardTheirHistory`.

**Cost.** With a change log, an overridden shard waits for the targets that may hold it. File locks end. One new key, and one field in appends.
