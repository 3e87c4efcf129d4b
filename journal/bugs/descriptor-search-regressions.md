# Three defects of the search for a lock's holders

Found by a model that did not write the code, in [that search](daemon-not-fenced.md). No release had it.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| One `read` by 120 nested processes with 3,000 descriptors each blocked the mount for 64 s, which ended its locks | The event loop waited for each process's descriptors | A budget of 1.5 s, refilled at a tenth of the time. Without budget it uses older results, or gives a change all fences | None: it would need a timing threshold |
| A lost shared lock failed the reads and writes of other users who had opened the file themselves | Descriptors were matched by inode, and each read checked the file's fence | A process's own opens without a lock do not count. A `read` checks only its caller's fences | `test_lost_lock_spares_a_process_with_its_own_open` |
| An unlock skipped the writes of a process that had just received the descriptor | Its cached descriptors were a second old | An unlock by a process that does not descend from the lock's caller saves all buffered writes | `test_unlock_saves_the_writes_of_a_new_receiver` |

**Cost.** The event loop still waits for these reads, so other requests can stall for up to 2.5 s.
With the 120 processes, that `read` now took 2.0 s, and another process's `statvfs` at most 0.9 s (one run).
The case `many-descriptors` of `test_lost_lock_fences_and_marks_only_its_holders_changes` shows a change that fails without need.
