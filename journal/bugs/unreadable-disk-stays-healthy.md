# A disk that failed every read but took writes stayed healthy

Found by a model that did not write the code.

- **Symptom.** All waits exited with 0, and stopping another server made files unreadable.
- **Cause.** A successful test write counted as proof that the disk worked.
- **Fix.** The rewritten block must be readable. A closed target passes the same check before it starts again.
- **Test.** `UnreadableCopy.IdleDiskThatFailsOnlyReadsIsRepaired`.
