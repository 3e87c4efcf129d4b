# A download changed the group of a local file

**Found by:** a model that did not write the code.

**Symptom:** a member of the group downloaded onto another owner's 0660 file, which then belonged to the member's
primary group.

**Cause:** one `fchown` set owner and group, and its `EPERM` was ignored. An ACL was dropped too, which gave its mask to
the group.

**Fix:** the group is set alone if the owner cannot be, and the ACL is copied. If the group cannot be kept either, group
and others get only the permissions that both had.

**Test:** `test_download_gives_no_other_group_access` and `test_download_keeps_acl` in `test_copy_atomicity.py`.

**Cost:** two more system calls for an existing file.
