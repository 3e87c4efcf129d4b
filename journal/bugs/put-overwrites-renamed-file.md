# A put overwrote a file that had been renamed away

**Found by:** a model that did not write the code.

**Symptom:** during `ridge cp NEW ridge:/run/latest`, another client renamed `latest` to `archive`. The copy succeeded, `archive`
had the new contents, and `latest` did not exist.

**Cause:** if the name leads to an inode of another shard, the put uploads again and commits by inode number. That commit did not
check the name.

**Fix:** the commit carries the name, and the shard refuses it unless the inode still has it. The put then starts again by name.

**Test:** `WholeFile.KeepsFileOfAnotherShardThatIsRenamedDuringThePut`, in the simulator; it fails without the shard's check.

**Cost:** one more upload for each such rename, and an error after 8 attempts.
