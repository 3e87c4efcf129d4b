# A1: a shifted append left an in-sync mirror incomplete

Found by a model that did not write the code.

**Symptom.** Two mounts appended across a chunk boundary. Mirror 2 was reported as in sync without a part of the append, and
reads from it returned zeros.

**Cause.** The shard moved both pieces of the append into one chunk and generation. The first carried its copy, which raised
mirror 2 to that generation. The second did not.

**Fix.** Such a commit is a conflict, and the writer cuts it again. Besides, `mark_omitted_bytes()` compares the copies
whenever a chunk is loaded or stored, and gives a copy an unsaved layer for the bytes that it lacks. Reads, repair, `lost
list` and the confirmation of `mirror delete` already treat that layer as a missing blob, and `fsck` names it. A shard that
opens an older store rechecks every chunk once. Damage cannot be found if 0.3.0 has deleted the complete mirror, has copied
the zeros into it, or has since written only to the incomplete one (`prefer`), which looks like a hole punch.

**Rejected or wrong.** Marking the incomplete copy as stale can leave a file without an in-sync mirror, which the editor
asserts against. Requiring equal ranges is wrong, because a fold stores small holes as zeros in one mirror only;
`Chunk::padded_generation` records that.

**Test.** `OmittedBytes` in `tests/unit/layout`, `mount/test_shifted_appends.py`, and `test_incomplete_mirror_*`, which open
a store that 0.3.0 damaged. The planted bug is `append-pieces-share-a-chunk`.

**Cost.** Two stored fields, one scan of all chunks after the upgrade, a comparison of ranges for each chunk access, and a
second store of such an append. Not measured.
