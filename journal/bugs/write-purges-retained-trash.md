# After a restore, one write purged the whole trash and freed nothing

Found by a model-run check that filled a restored cluster.

**Cause.** The blobs of the files in a restored backup's trash are retained for 24 hours, because another backup may have those files.
The purge for a writer counted them as freed, saw no new space, and doubled its rounds until the trash was empty.

**Fix.** A shard does not offer such a file to a writer while the retention lasts.

**Test.** `test_writer_keeps_the_trash_whose_blobs_a_restore_retains`.

**Cost.** A file that is restored from that trash, rewritten and removed again within the retention is also kept, although its new blobs could be freed.
