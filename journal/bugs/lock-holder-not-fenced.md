# A holder that did not make the lock call was not fenced

Found by a model that did not write the code.

**Symptom.** After a pause of the mount, these overwrote the next holder's data: a process whose child had locked their shared descriptor, one that had
received it through a socket, and an orphaned descendant of a holder.

**Cause.** Fences went to the caller, to the opening thread, and at a close to children. Each case that this tracking missed had no fence.

**Fix.** That of [the daemons](daemon-not-fenced.md): a request carries the fences of the files that its process or an ancestor has open.
An orphan without the descriptor is found by its process group.

**Limit.** Descriptors are cached for a second, so a write in the first second after `SCM_RIGHTS` can lack the fence
(the case `receiver` of `test_lost_lock_fences_and_marks_only_its_holders_changes`, an expected failure).
Without the cache each write would read /proc, and [exhaust its budget](descriptor-search-regressions.md). A version that read again at each change while half of the budget was left
fenced the receiver alone, but not beside the test's other cases, so it was dropped. A process that has left both its
ancestors and their process group, and has closed the descriptor, has no link to the lock.

**Test.** `test_every_holder_of_a_lost_lock_is_fenced`.
