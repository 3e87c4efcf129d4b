# POSIX ACLs

**Problem.** `rsync -aHAX` from Lustre failed, and `ridge cp -a` dropped owners, hard links and extended attributes.

## Storage

An inode stores only what its ACL adds to the mode: the named users, the owning group and the named groups. The mode has the owner, the mask and the others.
So `chmod`, and the rule that gives earlier contents only to the owner, need no code for ACLs. One `Permissions` struct now serves the change log,
the path steps, the ancestor copies and the mount, and replaces three. Each comparison that noticed a `chmod` thus notices a `setfacl`.

| Option | Why not |
| --- | --- |
| Extended attributes | A partition's copy of a directory has none, and each check would read another key |
| The client applies the umask | It would have to know the directory's default ACL at the moment of the create. The umask is in `Credentials` instead |

Two rules of Linux are not in the POSIX draft's summary, and matter for equal decisions. An ACL with an empty mask is ignored, so a named user then gets the
permissions of others. And one group entry must grant both write and search to change a name, while listing and lookups may use two entries.

## The mount

With `FUSE_POSIX_ACL`, the kernel drops its cached ACL before each getattr of a permission check, and asks for it again unless the caller is the owner or the
group bits are empty. No reply avoids that request: ENOSYS would turn off all extended attributes. Without the flag, the kernel would refuse by the mode what an ACL grants.
`AclCache` answers it from the attributes of the preceding reply. If recent replies disagree, it asks the shard.

Requests for one call on `a/b/c/d/file`, whose inodes belong to root and have no ACL (strace of the mount, 100 calls):

| Call | Caller | FUSE before | FUSE after | Metadata, before and after |
| --- | --- | --- | --- | --- |
| `stat` | Owner | 11 | 11 | 2 |
| `stat` | Other user | 11 | 16 | 2 |
| `open` and `close` | Owner | 14 | 14 | 1 |
| `open` and `close` | Other user | 14 | 20 | 1 |

The best of three runs of the other user's `stat` went from 274 to 373 us, and of `open` from 302 to 398 us. The machine was heavily loaded, and the worst runs took up to three times as long.
`ls -l` of coreutils 9.1 asks for each file's ACL by path, which was not measured.

## `ridge cp -a`

The copier lists the attribute changes from the most complete down: with owner and group, with the group, with neither. Each endpoint makes the first that is permitted,
so the fallback and the set-ID rule exist once. A new file has no group or other permissions that its source denies until that change. An upload that
already has all attributes needs no further request.
