# A server without a usable target reported corruption as an I/O error

- **Found by** the simulation on 95c6c43: seeds 20006872, 20013848, 20024213, 20028100, 20034442 and 20035733 ("unexpected exit").
- **Symptom.** Bit rot damaged both copies of both superblocks of a server. The server rightly exited, but with `kIo` and without
  the cause. The simulation accepts that code only after injected I/O errors, and replaces the disks only after `kCorrupt`.
- **Cause.** The error had a fixed code, whereas a server with one target returns that target's error. The real process did the
  same on bf94b79, in code that the simulation does not run. [Another fix](thread-without-disk-exits.md) moved it into the thread.
  The first guess, that changes to recovery made intact targets unusable, was wrong.
- **Fix.** The error keeps the code and the message of the last target that failed. The simulation is unchanged.
- **Test.** `StorageMembership.ServerWithOnlyCorruptTargetsExitsWithTheCause`, which fails without the fix.
- **Cost.** None.
