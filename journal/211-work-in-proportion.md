# A server's trouble costs only its own blobs (S8, S12)

## Problem

journal/072 chose one index key for each group of 128 inodes. Finding a target's chunks read every group, and all inodes of each group that
matched. With 8+2 on random targets nearly every group matched. A restart, a flap, a loss, `status` and `lost list` each paid that.

## Changes

| Work | Before | Now |
| --- | --- | --- |
| Finding a target's groups | Every group key | A key for each target and group, written only for the group's first and last blob there |
| Inside a group | 128 inodes | A 32-bit mask for each target: at most 4 inodes for a blob |
| A flap (down, then up, same process) | Asked for all of its blobs; a full garbage pass | Nothing. It lost nothing, and its deletions were kept |
| Deletions for a down target | Rewritten through Raft every 4 s | Written once under a key of the target, and moved back once |
| Periodic garbage collection | Every grant, every 3 to 6 hours | The change log and 1,024 grants, by a rotating cursor. No known case needs more, so it is only an audit |
| `resync wait FILE` | Waited for the whole scan | Checks the file's own blobs (journal/210) |
| `status` with a server down | A scan for each request, cut off at 10 s | One background scan; a result that took over 1 s is reused for 8 times that long |

`WorkOfOneServer` counts the records that the shards read for `status`, `resync wait`, a restart and a loss of a server that holds blobs of up to 10 files.
The count is the same with 300 and with 3,000 files in the store, and at most 20. A flap reads none.

journal/072 rejected keys for each target and group as "close to one for each blob". Write sets (journal/213) remove that objection: a group is one session's files.

An exact bit for each inode was rejected by reasoning. It adds up to 24 bytes for each target to a record that every log entry rewrites, against 6 for the mask.

An old store gets its keys in the background, and searches read all groups until then. So does a search for over 256 targets, as after a restart of the whole cluster.

## Deep trees

`fsck` walked from each directory to the root: 12.5 million requests for a depth of 5,000. It now reads each ancestor once for a page of inodes.
That depth takes 1.5 s on a busy machine, against over 35 s.

`rm -r` had no such fault with an administrator's key. On 22a004f, without an `fsck` before it, it took 10.0 s, and the `mkdir` calls 15 s: 5,000 two-phase commits in series.
The 35 s were probably measured while the shards still ran the abandoned `fsck`. It now takes 9.5 s after an `fsck`.
