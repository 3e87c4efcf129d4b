# cp could not replace a local file whose group is unmapped

Found by a model-run check.

**Symptom.** In a rootless container, `ridge cp` onto the user's own file gave "Invalid argument".

**Cause.** `copy_permissions` tolerated only EPERM from `fchown`. An id that the user namespace does not map gives EINVAL.

**Fix.** Both mean that the copy cannot keep the group.

**Test.** `test_copy_replaces_a_file_whose_group_is_unmapped`.
