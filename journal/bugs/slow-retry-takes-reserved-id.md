# With leases, a failover let the create of a new name give ESTALE

- **Found by** a model-run check of recorded histories, in two runs with metadata faults. Release 0.5.0 has the same code.
- **Symptom.** `open` with `O_CREAT` waited about 5 s and then gave ESTALE, although no other caller used the name or changed its path.
- **Cause.** A shard refused the assumed path, because the shard of an ancestor had no leader. The kernel's only retry waited for that shard for longer than `kRetryTime`.
  Its last lookup then counted as a new call, and erased the thread's retry record. So the create took a reserved id, which the new leader of its shard did not know.
- **Fix.** A lookup keeps an expired record. Its only effect is that the thread's next create takes no reserved id.
- **Test.** `test_create_with_leases_waits_for_the_shard_of_an_ancestor` failed in 3 of 3 runs before. It depends on the placement of the shards, so it can miss the bug.
- **Cost.** After an ESTALE, one later create of that thread can hold the kernel's directory lock.
