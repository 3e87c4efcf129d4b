# A second mapping removed the fence of mapped stores

Found by a model that did not write the code.

**Symptom.** A process that had lost its lock overwrote the next holder's data with `msync`, if an idle process had mapped the file after it.

**Cause.** The kernel writes pages back through the handle that was mapped last. The write-back took only that handle's fences.

**Fix.** It takes those of all `O_RDWR` handles of the file: of their openers, their last faulting threads, and the lock holders that descend from an opener.
If an opening thread has ended, it takes all fences of the mount.

**Test.** `test_second_mapping_removes_no_fence`.

**Cost.** While such a process keeps a lost lock, the other processes' stores into that file fail too.
