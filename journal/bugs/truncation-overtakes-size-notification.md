# A truncation's reply overtook a size notification

Found by running a test under load. The [fix for mapped stores](resize-loses-mapped-stores.md) had added that notification.

**Symptom.** Another mount appended while this one ran loops of `ftruncate` and `sendfile`. In 4 of 48 runs, `sendfile` returned zeros or failed with EINVAL.

**Cause.** By reading the code: a helper thread sends the notification, so it can reach the kernel after a newer reply. It then exposes the padding of a page.
If it arrives after a truncation has read the kernel's size, that reply lowers the size again, and zeroes a spliced page.

**Fix.** Setattr replies and padded pages wait until the kernel has the notification's size. A file's notifications run one at a time, and are skipped if the kernel already has their size.

**Test.** `test_local_change_hides_no_append_of_another_mount[ftruncate]` failed in 2 of 32 runs before, and in none of 96 after.
With 50 s of appends, it failed in 3 of 8 and none of 38. With truncations from another mount too, it failed in 4 of 12 and none of 12.

**Failed attempt.** Delays that `strace` injected into the notification, the size lookup and the drop did not reproduce it, so there is no deterministic test.

**Cost.** At least one local lookup for each such notification. A reply waits for up to 3 s for one. Not measured.
