# A damaged layout aborted each leader

- **Found by** a model-run reading of the assertions on stored state.
- **Symptom.** Resync of a chunk without a current copy ended with `assertion failed`, on each node in turn.
- **Cause.** Only the body of a request could fail a check without an abort.
- **Fix.** See [journal 815](../815-quarantined-files.md), also for the cost.
- **Tests.** `InconsistentMetadata.ResyncSkips*`, `InconsistentMetadata.FailedCheckIn*`.
