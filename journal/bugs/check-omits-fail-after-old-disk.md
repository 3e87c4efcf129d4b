# The check of a restore omitted the operator's step after an old disk

**Problem.** Simulation seed 80101962 reported `no convergence after the removal of an old disk`. A target had been added after the backup and removed again.
The restore did not wait for it, because the change log called it evacuated. Two seconds later all metadata nodes restarted beside a disk of an earlier
restore, adopted its higher term, and recovered as after an override. That recovery waited for the target, and its error named the command that ends the wait.

**Which side was wrong.** The check. A replay forgets the evacuated targets until it has checked its pages again, and
[the manual](../../docs/backup.md) states that a recovery can wait for a removed server until `ridge server fail`. The check gave that command after each restore, but not after this recovery.

**Fix.** It runs the same procedure there too, which declares only targets lost that are still not up after the wait. On the build that failed, the seed then gives that command once and passes.
