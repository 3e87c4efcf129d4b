# A loop of utime calls stalled other calls on the file

Found by a model that did not write the code, in the first fix of [the setattr bug](setattr-lowers-kernel-size.md).

**Symptom.** Beside four `utime` loops, a write took 2.9 s. With a `link` loop in the root, `stat` and `link` took 10 s.

**Cause.** Each write waited for a probe of the previous setattr's marker. Also, only an OPEN cached the hidden directory. On a mount that had only created files,
the probe waited for the root's lock, whose holder waited for the inode's lock, whose holder waited for the probe.

**Fix.** A write request [ends the wait for the marker](link-lowers-kernel-size.md). A create caches the hidden directory after its reply. The slowest call of the same loops then took 0.23 s.
The kernel can still [evict that directory](evicted-hidden-directory.md).

**Wrong guess.** Making each setattr wait for the blocked replies did not remove the 10 s stall, and slowed writes.

**Test.** `test_size_is_refreshed_while_the_root_directory_is_locked`, with new files.
