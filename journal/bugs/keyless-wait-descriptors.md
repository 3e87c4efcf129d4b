# A wait without a key ran out of descriptors

**Found by:** a model that did not write the code. It came from the fix that keeps a waited directory across renames.

**Symptom:** with more directory operands than the descriptor limit, `resync wait` and `layout -r` reported "Too many open files".

**Cause:** each directory stayed open until the command ended.

**Fix:** directories stay open up to half of the limit. A further one is opened for each pass, and must then have the same device and inode number.

**Test:** the two tests of a wait in `test_resource_limits.py`. Both failed before.

**Cost:** those further directories are walked one at a time, and the rename of one fails the wait.
