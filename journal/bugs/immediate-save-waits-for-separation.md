# With one server down, an immediate save after a truncation gave EIO

Found by a model that did not write the code.

**Symptom.** With `-N 2 --ec 2+1 --sync immediate` and one of six servers down, `fsync` after `ftruncate` gave EIO after 60 s, although all mirrors were in sync.
Files of that outage counted as unprotected, and `resync wait` did not return.

**Cause.** Six units shared five domains, and the down server counted as an unused domain. Resync failed on the move to it, which is optional.

**Fix.** Only a target that is up accepts colocated blobs; the [scan of colocated chunks](unprotected-after-the-waits.md) queues the move when one returns.
A requested resync ignores the failure of such a move, which covers the seconds before a server is marked as down.

**Test.** `Redundancy.ImmediateFileIsProtectedWhileTheOnlyUnusedDomainIsDown`.

**Cost.** None known.
