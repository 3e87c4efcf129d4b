# A second mapping removed the fence of mapped stores

Found by a model that did not write the code.

**Symptom.** A process that had lost its lock overwrote the next holder's data with `msync`, if an idle process had mapped the file after it.

**Cause.** The kernel writes pages back through the handle that was mapped last. The write-back took only that handle's fences.

**Fix.** It takes those of all `O_RDWR` handles of the file: of their openers, their last faulting threads, and the lock holders that descend from an opener.
If an opening process has ended, it takes those of the holders that have the file mapped.

The first fix took all fences of the mount in that case. A model that did not write the code found that one idle holder's lost lock then failed the stores of
every exiting process, and marked their pages as lost (`test_lost_lock_spares_the_mappings_of_other_processes`). A needless fence is not safe for a write-back.

**Open.** A daemon that has inherited the lock and the mapping from two ended processes is found only if its own page fault read the page
(the case `daemon` of `test_lost_lock_fences_and_marks_only_its_holders_changes`). With both from one process it was fenced.

**Test.** `test_second_mapping_removes_no_fence`. Its holders store by a system call and repeat it after EFAULT, so each store reaches a write-back even if the mount drops the page first.

**Cost.** While such a process keeps a lost lock, the other processes' stores into that file fail too. Each `O_RDWR` open reads one file of /proc.
