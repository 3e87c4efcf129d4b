# The mount discarded the state of running calls at each 8,192nd thread

Found by a model-run check, by reading. It was not reproduced through a mount.

**Cause.** `BoundedCache` emptied itself when it was full, and ended threads fill it. A rename between its lookups and its request then lost the expected target, so that [a live directory could list as empty](live-directory-marked-as-dead.md). The record of a retry could be lost in the same way.

**Fix.** The cache has two generations, so an entry outlasts the insertion of 8,192 other keys. Each such cache can now hold twice as many entries.

**Test.** `ThreadLookupsTest.KeepsTheLookupsOfARenameWhileOtherThreadsStart`.
