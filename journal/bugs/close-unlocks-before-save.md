# A close released a lock before the writes under it were saved

Found by a model that did not write the code.

**Symptom.** The next holder read old bytes, and the late save then overwrote its own. It took either a write by the holder's child, or a fatal signal
while the `close` of the lock file was saving another file.

**Cause.** Unlock, FLUSH and RELEASE each had their own list of files to save. FLUSH covered one descriptor table, and RELEASE relied on a FLUSH that the signal had ended.

**Fix.** Every release and downgrade saves each file that was written with the lock's fence.

**Test.** `test_close_saves_the_writes_of_the_holders_child` and `test_killed_close_saves_before_it_unlocks`.

**Cost.** A `flock` or OFD lock outlasts its `close` until the descendants' writes are saved. A conflicting request waits 2 s for that before it fails.
