# A stored layout that decodes but is invalid killed the metadata node

- **Found by** a model-run test of [journal 815](../815-quarantined-files.md) in the simulator.
- **Symptom.** A parity mirror without a geometry gave SIGFPE at each load of its inode. A current copy of an unknown mirror
  aborted the reading client, or made each leader of the shard end its term.
- **Cause.** The load computes the inode's charge before any check, and a signal is no failed check. The check for a current copy
  came before `normalize_chunk()`, which drops the copies of unknown mirrors.
- **Fix.** `layout/validation.h` checks each inode and chunk where it is decoded. An invalid one is treated like one that does not decode.
  It has only conditions that the layout rules already assume. A normalized chunk is checked for its current copy.
- **Test.** `MutatedRecord.*`. `RIDGE_SEED_COUNT=1400` runs every mutation of one field.
- **Cost.** One walk of the mirrors and ranges for each decoded record, without allocation. Not measured.
- **Still open.** A wrong `deferred_bytes` or queue entry is subtracted from the shard's totals, which then refuse new writes:
  `known_issue_damaged_counter_refuses_writes`. An invalid inode cannot be removed, and keeps its entry in the resync queue:
  `known_issue_invalid_inode_blocks_resync_wait`.
