# One coherence protocol

## Problem

Leases covered the client's cache, and watches covered the kernel's size and pages (journals 171 and 163). Watches had
three faults of design.

- The writer had to send the notification. One path forgot (W7), and a writer that died after its commit notified nobody.
- A watch ended 3 s after a notification, on each shard in turn. One paused reader held a writer for 32 s (M2).
- A mount did not know that its watch had ended, so it kept its pages while it was cut off.

## Design

A content lease is a fourth kind of lease. It uses the same holder, recall queue and long poll. `WatchTable`, its two
requests and its second poll are gone.

| Question | Choice | Rejected |
| --- | --- | --- |
| Who recalls? | `FileEdit::finish`, whenever the data generation changes | |
| Who waits? | Only the reply to the change | Hiding the change from all readers, as other leases do. The holder must read the new size before it can acknowledge |
| Where is the wait? | In the shard. `FileWriter` alone defers it to a second request | Always in the shard. A drop of pages can wait for the mount's own commit queue, so two mounts would wait for each other |
| When does the wait end? | 3 s after the holder's last renewal, so all shards' waits overlap | A verdict that shards share needs messages between them, and still does not tell the mount |
| The period | Renewal every 0.8 s, valid for 2 s, only on shards with a file open for reading | The 400 ms of other leases: 2.7 times the renewals, and every failover would drop all pages. The 3 s keep-alive: the wait would be about 9 s |
| Does a renewal extend the other leases? | No | An idle mount would then add 500 ms to every failover |
| Acknowledgements | Cumulative, with a list of unfinished files | Cumulative only: a stuck refresh delayed all files, and needed its own timeout |
| Failover, session expiry, first renewal | One recall of "all files": the mount opens them again and compares generations | Refreshing all files disturbs readers of unchanged ones |

A burst of write-only files costs no message for content leases. A mount with one file open sends 1.25 renewals a second.
After the last close it only polls, for a minute. The first version erased its record after 5 s, so an occasional reader
paid a log write in nearly every open.

| Frames that an idle mount sent in 12 s, by `strace` | 22a004f | Now |
| --- | --- | --- |
| One file open | 36: 12 keep-alives, 23 pings, 1 poll | 46: 15 renewals more, 5 pings fewer |
| 72 s after the last close | 18 | 15 |

I did not run 2,000 idle mounts. With one open file each they would send 2,500 renewals a second in all.

## The model came first

`specs/contents.pml` has 1.0 million states, and removing any of seven rules violates it. Its first version found a fault
in my design: I checked the lease only when a page was handed to the kernel. A read that began without a valid lease, and
ended after a renewal, returned bytes from before a finished save. A page read now needs uninterrupted validity.

## Simulation

The check of journal/272 now applies under every fault, except while the holder's own process is paused.

| Planted bug | Leases of 20 or 80 ms | With a quarter of the runs at 400 ms or 1 s |
| --- | --- | --- |
| `pages-kept-after-expiry`, `--fault isolate` | not measured | 9 of 250 seeds |
| `content-leases-lost-in-failover`, `--fault isolate-leader` | 1 of 300 | 2 of 250 |
| No recall at session expiry | 0 of 300 | 0 of 250 |

Short leases ended before an election did, which hid the second. The third needs a session that expires while renewals
succeed. It was not kept as a planted bug: the model and `SavesWaitForTheRefreshWhileTheSessionKeepsExpiring` cover it.

`IsolatedMountCostsOneWaitAndDropsItsPagesInTime` saves 8 files on 4 shards in under 3.2 s of virtual time.
