# A capped write delayed the unlocks of all users

Found by a model-run check of the [fix for asynchronous writes](asynchronous-writes-follow-unlock.md), before its release.

**Symptom.** A process under a bandwidth cap wrote in one thread and closed files in another. Unlocks of other users on that mount took up to 46 s.

**Cause.** After any FLUSH, unlocks waited for the earlier writes of its process, including those that waited for their cap.

**Fix.** Only the FLUSH of an exit has that effect. The mount recognizes it by `FDSize: 0` in the thread's status, and assumes it if the status cannot be read.
The writes of that process then pass their cap, and their user pays afterwards.

**Rejected.** Letting a write pass after any FLUSH: a process that keeps closing files would have no cap. Ignoring writes that wait for their cap: they would follow the unlock.

**Tests.** `test_capped_write_does_not_delay_the_unlock_of_another_user`, and the capped case of `test_asynchronous_writes_of_a_killed_holder_precede_its_unlock`.

**Cost.** A process that exits can exceed its cap by the writes that it has submitted.
