# Permissions after a restore

The change log had each inode's permissions, but only `backup diff` read them. A restore undid each `chmod`, `chown` and `setfacl`.

| Option | Why not |
| --- | --- |
| Apply the last permissions | An owner who redacts a file and then opens it would have the earlier contents exposed. The same holds for a directory's removed entries |
| Intersect all logged permissions | A `chmod 000` that was undone would stay |
| **Intersect the backup's with the last ones** | Chosen. Owner, group and default ACL are the last ones |

A later owner is the exception, because an owner can `chmod`. A directory or a changed file that not everyone could read goes to root. The backup's owner would regain an access that was revoked.

The first draft ignored that Linux disregards an ACL with an empty mask. `PermissionIntersection.GrantsOnlyWhatBothGrant` compares random results with `find_denied_access`.

The log has no record of the copies of a partitioned directory, and a replaying shard serves no request. Logging the copies would not help the logs of format 5.
So the directory's shard starts the entry scan that also follows an override. The copies lag for its first delay of 2 s, and until it reaches the directory.

Not covered: a move into a private directory, an inode whose creation was only prepared at the backup, and directories that were in the trash then.
