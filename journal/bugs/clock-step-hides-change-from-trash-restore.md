# A clock step hid a file's change from `trash restore`

Found by a model-run check.

**Symptom.** A directory's owner restored a hard link that was removed under a clock that was ahead, and read contents that were written later through a private name.

**Cause.** The check asked for a later change time, but the change time falls with the clock.

**Fix.** Any other change time counts as a change.

**Cost.** None.

**Test.** `TrashPermissions.ChangeAfterABackwardClockJumpCounts`.
