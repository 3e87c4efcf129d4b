# O_TRUNC emptied a read-only file

Found by a model that did not write the code, in [the fix for late sizes](link-lowers-kernel-size.md). No release has it.

**Symptom.** On a user's mount, `open` with `O_RDONLY | O_TRUNC` emptied a file of mode 0444, if the thread had an unused writable descriptor from before the `chmod`.

**Cause.** The mount assigned the truncation to that descriptor, which needs no permission check.

**Fix.** Without `default_permissions`, the mount checks write access unless it sees that the call is a writable open.

**Test.** `test_earlier_descriptor_does_not_permit_a_truncating_open`.

**Cost.** One more request for each `O_TRUNC` of a caller that such a mount cannot inspect.
