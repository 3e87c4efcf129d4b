# Space for delayed redundancy, and waiting for space

## Problem

W15: on 22a004f the target that took a blob reserved the space of its copies in memory, until resync read the blob.
Both reported cases and their siblings follow from that:

| The reservation | So |
| --- | --- |
| was in memory | a restart dropped it |
| could not tell a pause from a blob that resync never reads | it expired after an hour, and past 262,144 blobs |
| was made by a put | `mirror extend` reserved nothing |
| ended at resync's read | a task that then failed had none. A client that stores its own parity would never end it |
| was on the target with the data | it held the one place where the copy cannot go. Four empty servers beside 12 full ones accepted 8+2 files |

S1: a put that did not fit failed at once, although deleted blobs (4 to 8 s), closed and unlinked files (3 to 6 s) or garbage
in segments were about to be freed.

## Options

These were compared by reasoning. Only the last was built.

| Option | Verdict |
| --- | --- |
| Store the reservation in the record header | Fixes the restart alone. Its end is not durable, so a restart would have to ask the shards about every blob |
| Reserve on the destination | Exact, but it costs a request for each copy and fixes the placement early |
| The shard admits commits by the map's free space | The map lags by a second. The reproduction fills its cluster in two |
| The root group grants credit from a share of the free space | Exact, but the credit must shrink in steps as the cluster fills, with a wait of seconds in each |
| Shards count what is missing; the resync reserve covers the lag | Chosen |

## Design

Each chunk's flags hold the bytes that its stale mirrors lack, so the total D is durable and is checked by `fsck`. The placement
rule forbids at most w - 1 domains for a unit, where w is the domain count of the layout. The root group finds the least H
such that the sum of min(free, H), without the w - 1 largest domains, is at least D. If each target keeps H, a unit can fail only
after D bytes were placed, so none fails.

Writes that H does not cover yet must fit in the resync reserves by the same rule. Each of n targets may use 1/n of that in
3 to 6 s. Beyond it the put succeeds but refuses the deferral, and the client stores the redundancy itself. That is exact, and
leaves no garbage. The reserve's cap rose from 128 MiB to 16 GiB, so that a production burst stays delayed.

The bound is the worst case. With 8+2 on 12 domains it holds four times D, and on 600 domains 1.02 times. With a paused resync,
`max_backlog_size` limits that loss to a quarter of the capacity. The old throttle, which depended on resync's reads, is gone.
H changes in steps of an eighth of a reserve, so a burst on a cluster with ample space does not change the map.

A writer without space asks the root group whether any shard is deleting or resyncing. It fails only after an attempt that began
when none was. A target with garbage starts compaction and answers kBusy.

## Wrong guesses

- I took the deletion queue for all of the shard's reclaimable space. The simulation tests passed, and through a mount
  9 writes after a deletion and 118 of the churn still failed. A file that a mount has closed counts as open until the second
  keep-alive. An unlink now counts as activity for 9 s.
- Waiting alone removed the errors, but the first write after a deletion took 5.0 s. On a cluster with little space, the grace period now
  ends after 50 ms, and a client sends two early keep-alives after an unlink.

## Limits

A commit that comes over 3 to 6 s after its put can be uncovered for a moment, and so can the writes of a shard that cannot
reach the root group. Chunks that 22a004f left stale count only once they are stored again. Repair reserves nothing: by the
worst-case bound, one lost server of 12 would stop all writers at 60% full.
