# Quotas of users and groups, and of stored bytes

**Problem.** Only trees had quotas, and they counted logical bytes. A user stored 755 MB under a quota of 100 MiB by asking for eight mirrors.

## Users and groups

The reservations of [journal 311](311-quotas.md) need only a counter on each shard, so `QuotaEnforcer` is now keyed by a tree, a uid or a gid.
The ledger already counted uids, and got a counter for each gid. Owners need no search for ancestors, so setting such a quota visits no directory.
`chown` is the one operation that moves usage between owners. It is checked with the size that the same request sets.

## Mirrors

| Option | Result |
| --- | --- |
| A limit on the mirror count | Not built. A rename brings in files and policies that were set elsewhere, a conversion needs one mirror more for a while, and a create under a wider policy would have to fail or lose redundancy |
| Count the bytes of the blobs | Not built. Resync would change the usage, so it could be refused or pass the limit |
| Count the size times the layout's nominal factor | Chosen. It is a function of the inode, so renames, `fsck` and the reservations treat it as a third member of `Usage` |

The nominal parity is P/K of the size. The real parity of a tiny file is larger, up to P times 16 KiB, but is not monotonic in the size, and a truncation
must never need quota. A limit on files bounds that difference.

The cost of the further counter was not measured.
