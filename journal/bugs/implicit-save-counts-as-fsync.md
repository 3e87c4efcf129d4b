# fsync succeeded for lost bytes after a save that the mount had begun

Found by a model-run check of the released programs.

**Symptom.** Near a quota, or for the first write under an exclusive `flock`, `fsync` succeeded although the only copy of the bytes was lost.

**Cause.** Those saves used `SyncKind::kSync`, which ends the record of the unsynced bytes of the descriptor.

**Fix.** They use `SyncKind::kImplicit`, as an unlock does. That includes `copy_file_range`.

**Test.** `test_save_that_the_mount_begins_does_not_hide_a_later_loss`.

**Cost.** The next `fsync` or `close` may need one more request.
