# A former owner could purge a directory's trash, and the HTTP port ignored denying ACLs

Found by model-run checks with two users.

**Cause.** A listing compared the caller with the directory's owner at each removal. The HTTP port looked paths up as a user without
groups, whom an ACL entry or a group's permissions never deny.

**Fix.** The present owner counts. For a removed directory, its token says whether the caller was its last owner, from format version 6 on.
The HTTP port requires that each directory above the name lets every class of users search it.

**Test.** `TrashPermissions.RightsOfADirectoryOwnerFollowAChown`, and `test_layout_below_a_directory_that_excludes_some_users_is_hidden`.

**Cost.** One read for each directory of a path on the HTTP port.
