# Two renames of one file succeeded after a lookup had waited

Found by a model that did not write the code.

**Symptom.** With `-o leases`, two mounts' `rename("new", "claimed")` both returned 0: in 4 of 8 rounds under `ridge limit`, and also after a metadata node was paused for 2 s.

**Cause.** The kernel took the source from its cache, and the lookup of the target returned the same inode. The mount refuses such a lookup if the inode has a recently leased name, and a name
stays recent for about 0.7 s. But it read those names after the request had waited for the cap, or for the shard in the cycle check. The cycle check read them late too, so a capped rename into a moved directory gave EINVAL.

**Fix.** `Dispatcher::start_lookup` takes the snapshot of the names, before anything can wait, and both checks use only that. The cycle check's own table is now part of the snapshot.

Keeping all names recent while any lookup waits would also have worked. But then an outage would give ESTALE to later calls that cannot have used those names.

**Tests.** `test_capped_rename_succeeds_once`, `test_capped_rename_follows_a_move`, `test_rename_during_an_outage_succeeds_once`.
