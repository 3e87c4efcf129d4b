# An override left directory entries that could not be removed

Found by a model that did not write the code. Open.

- **Symptom.** An override of one shard discarded directories whose entries were in an intact shard. A listing of the parent with attributes failed, and the
  entries could not be removed.
- **Cause.** `plan_unlinking` took a missing directory for a concurrent change, and retried. A listing failed if an unchanged name had no inode.
- **Test.** `known_issue_override_leaves_dangling_entry`.
