# One user's lifecycle rules aborted the metadata nodes

Found by a model-run check with a user in 60,000 groups.

**Symptom.** `lifecycle set` aborted the leader, and its retries aborted the next ones.

**Cause.** All rules are one record, each with its author's groups. Only their count had a limit, and a write of over 16 MiB failed an assertion.

**Fix.** The table may have 12 MiB, and the rules of a user other than root a sixteenth of that. Besides, a failed assertion in a
request's transaction now [fails that request](../700-failed-checks-on-a-leader.md).

**Test.** `InconsistentMetadata` in `tests/unit/security`. The request fuzzer also lacked 35 requests; a test now asks each service for its methods.

**Cost.** A user with 256 rules can have about 500 groups.
