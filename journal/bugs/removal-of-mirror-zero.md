# A conversion's removal of mirror 0 crashed the shard

**Found by:** not recorded. It was fixed in 02256f2, without a test.

**Symptom:** a request to delete mirror 0 as a step of a conversion ended the leader, if the file had parity. No command sends that request.

**Cause:** `check_retained_redundancy()` removed the mirror from a copy of the layout, with every mirror whose `source_mirror_id` was that id. That field is 0 in
each data mirror, so only parity remained, and the lookup of its source returned null.

**Fix:** the check skips an id that the file does not have, and the deletion then refuses it.

**Test:** `Conversion.RemovalOfMirrorZeroIsRefused`.

**Cost:** none.
