# One user displaced the audit records of others

Found by a model that did not write the code.

**Symptom.** 70,000 changes of a user's own mirror flags erased another user's `mirror delete`.

**Cause.** All user keys shared one queue of 16 MiB.

**Fix.** [The largest share](../801-shares-of-shared-state.md) loses its oldest records.

**Test.** `Audit.KeepsTheRecordsOfOtherUsersAcrossACrash`.

**Cost.** Two more keys for each batch of records.
