# A user's lock omitted its child with a third uid

Found by a model that did not write the code. No release had it.

**Symptom.** Under `flock FILE sudo -u OTHER`, the unlock did not save the child's writes. After a lost lock, also across a remount, the child overwrote the next holder's data.

**Cause.** A lock covered another ordinary uid only through its descriptor, and after a remount not at all.

**Fix.** [It covers the descendants of its user](../830-descendants-of-a-lock-user.md).

**Test.** `test_unlock_of_a_user_saves_writes_of_a_child_with_a_third_uid`, `test_unlock_of_a_user_saves_stores_into_an_earlier_mapping_of_a_child`,
`test_lost_lock_fences_descendants_with_a_third_uid`, and the planted bugs `delegate-is-not-fenced` and `lost-lock-fences-all-users`.

**Cost.** See that entry.
