# Unmounting 2,000 mounts of one host advanced by one mount a second

**Found by:** the `large` burst through 2,000 mounts, which never printed its result. [670](../670-two-thousand-mounts-on-one-host.md) has the phases.

**Symptom:** the write and the read had finished after 38 s. Then `umount --lazy` of the 2,000 mount points removed 55 of them in 55 s.

**Cause:** a mount holds a private bind mount, and must close it once it has no mount point left. To notice that, it read all of
`/proc/self/mountinfo` after each change of the host's mounts. So each unmount made 2,000 processes read 2,000 lines, under the lock
that the next unmount needs. The total is cubic in the mounts.

**Fix:** the mount asks `statmount(2)` whether its own mount still exists, and reads the table only if it does not. Before Linux 6.8 it must
read the table, and then pauses for 20 times as long as the read took. It waits for a change in `epoll`, not with 20 polls a second.

**Rejected:** a `stat` of the mount point instead. It holds a reference, so a concurrent `umount` could fail with EBUSY.

**Test:** `test_other_mounts_cause_no_read_of_the_mount_table`, which failed before.
