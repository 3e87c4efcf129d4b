# chmod or touch of a mapped file lost stores

Found by a model that did not write the code.

**Symptom.** While another mount appended, `futimens` or `fchmod` made stores into the new pages vanish or give SIGBUS, and `sendfile` end early.

**Cause.** `fuse_do_setattr` takes the reply's size even if a refresh has set a newer one, and truncates the page cache if the two differ. A recall was also
acknowledged during such a call although its refresh had not been applied.

**Fix.** The reply to a setattr without a size carries the kernel's present size, and a marked access time. Other replies with a size wait until a helper
thread reads that time from the kernel. The inode's lock would show the same, but a write that holds it also needs a reply. Such a setattr no longer ends a refresh early.

**Test.** `test_change_of_times_does_not_lower_the_kernel_size`. The finder's script lost 0 of 138,451 stores, against 5 of 64,953 and 103 SIGBUS before.

**Cost.** One or two more local lookups around `chmod`, `chown` and `utimensat` of an open file. In that script, the other mount made 483 appends in 20 s instead of 1,218, in one run each on a shared machine.

[`ForcedSizeTracker`](link-lowers-kernel-size.md) has since replaced this mechanism, and covers the other replies of this kind.
