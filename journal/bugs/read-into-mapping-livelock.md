# A read into a shared mapping stalled for minutes and ended short

**Symptom.** Seen once in `test_read_into_a_mapping_is_saved`, on a loaded machine: four minutes, and then a short count.

**Cause.** No deadlock, but a livelock in [the mount's store](c1-read-into-mapping.md) into the caller's buffer. `process_vm_writev` faults in and pins up to
1 MiB, and only then copies. Each fault is a request to the mount. If another process maps the file meanwhile, the kernel detaches the first page, so the check
finds no stored byte and the whole attempt is repeated. The request failed after 1,000 attempts, and the kernel returned the count of the earlier requests.
The code assumed that an attempt is exposed only for the microseconds of its copy.

**How we knew.** From the limit of attempts and the duration. Then, at a load of about 70, five reads of 2 MiB beside one or three mapping processes took 0.4, 3.3 and
22.9 s, and twice until those processes were killed after 25 s.

**Fix.** After one failed attempt the mount stores a page at a time, for which the assumption holds. The limit counts only attempts without progress.
A store that nothing disturbs still takes one call. Seven such reads then took 0.4 to 2.2 s, at a load of about 90.

**Test.** `test_read_into_a_mapping_ends_beside_constant_invalidations`.
