# A deferred create gave one file two inode ids

Found by a model-run check.

**Symptom.** With `-o deferred_creates`, after a metadata failover, a mapping of a new file missed other clients' saves, and `RWF_APPEND` overwrote them.

**Cause.** The mount's reserved ids outlived the leader that had granted them. The create then made a file with another id, and the recalls of that id did not reach the kernel's inode.

**Fix.** [Deferred creates are removed](../730-no-deferred-creates.md), which also gives the cost.

**Test.** `test_option_deferred_creates_defers_no_create`.
