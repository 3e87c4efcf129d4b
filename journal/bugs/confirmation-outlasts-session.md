# A lost lock did not fence the next mount for up to 10 s

Found by the new test of [fenced tree jobs](running-command-passes-lock-fence.md).

**Symptom.** After a clean restart of a mount, a process whose lock another owner had just taken could change the files of each other shard that it had changed shortly before.

**Cause.** A shard caches the confirmation of a fence for a third of the session timeout. If the lock's own session asks, the confirmation only renews that session, whose close frees the lock at once.
The next mount sends the same fence, and so used the cached confirmation.

**Fix.** The cache keeps the confirmations for the lock's own session apart from those for others, which renew the lock without its session.

**Test.** `test_restart_fences_a_holder_on_the_shards_that_it_has_just_changed`, and the planted bug `confirmation-outlasts-session`.

**Cost.** One more confirmation for each shard in 10 s while both kinds of client use a fence.
