# cp took a failed lookup for a missing destination

Found by a model-run check of 0.5.0.

**Symptom.** After an outage of one shard, `ridge cp -r step-12 ridge:/run` copied into `/run` instead of `/run/step-12`, overwrote files there and exited with 0.

**Cause.** `resolve_destination` took every error of its lookup for absence. The checks against copying a directory into itself or a file onto itself, `LocalTarget::open`
and the dry run of `mirror create` did the same.

**Fix.** Only `kNotFound` means that the destination is absent. Any other error fails every operand. The checks skip only the errors that prove that a path names nothing (`is_path_error`).

**Test.** `test_failed_lookup_of_the_destination_is_not_its_absence`. It injects EIO into the lookup of a local destination, which needs no timing.
