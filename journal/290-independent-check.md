# Independent, model-run check

A model that wrote none of the product code ran this check, in 25 minutes on one busy machine. No person reviewed it.

## The promises

| Source | Promise | Checked by |
| --- | --- | --- |
| Requirements | P1: saved data is durable, survives what its protection covers, and any loss is reported | Histories |
| | P2: no read is older than the last save, also after a pause or cut-off | Histories |
| | P3, F3: a rebuild uses only matching parity | Histories, `mirror verify` |
| | P4, F2: no split or delete removes the last in-sync copy, while clients write | Histories, with hundreds of splits and not 40,000 |
| | P5: resync finishes after crashes | Histories; killed and paused writers |
| | F1: 500,000 stale files | Not checked |
| promises.md | Atomic puts, appends and renames; writers change only their bytes; holes read as zeros; locks hold | Histories |
| | Losing a server or a metadata minority, and mirror commands, cost writers no error | Histories |
| | Immediate sync and `resync wait` protect; old disks never answer; scrub repairs; lost files can be cleared; no blob leaks | Histories, `fsck` |
| | A full cluster gives ENOSPC and still resyncs | By hand |
| | Delayed operator commands, clock rates, power loss, partitions between servers, permissions | Not checked |
| mount.md | `fsync` and `close` are durable; reads, lookups and listings see every earlier save | Histories |
| | Saves within about 2 s; failed saves are reported or marked; mappings follow saves; `fallocate` refuses | By hand |
| | A cut-off mount drops mapped pages; kernel copies; open unlinked files; signals | Not checked |

## Recorded histories

`blackbox.py run --tls` with default caches, for 180 to 200 s, with seeds 2901 to 2904. I added `--tls` and `--cut-off-clients`.
Every run had each kind of storage and metadata fault. No run was repeated or discarded.

| Run | Product | Storage + metadata nodes | Mounts, libraries | Requests | Node faults | Client kills, pauses, cut-offs | Failed reads | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | d085fab | 24 + 3 | 6, 8 | 39,175 | 48 | 24, 29, 0 | 10 | 0 |
| 2 | d085fab | 40 + 3 | 8, 6 | 47,177 | 51 | 28, 21, 33 | 30 | 0 |
| 3 | 21f6b4e | 60 + 5 | 8, 16 | 100,258 | 37 | 17, 35, 35 | 7 | 0 |
| 4 | f564721 | 32 + 3 | 8, 10 | 39,771 | 65 | 26, 23, 32 | 17 | 0 |

The checker attributed every failed read and listed loss to a fault. It is lenient about that for hot files, and accepts any error
from a paused or cut-off client. It never accepts wrong bytes.

## Findings

Neither returned wrong bytes or lost data. Both remain in the product; I corrected the documents.

1. **Files written during `resync pause` can end in sync.** With two mirrors, through a mount: 64 of 100 files of 1 MB on 4 x 256 MiB
   (22a004f: 0), 41 of 300 of 100 KB on 12 x 64 MiB, 4 of 40 of 9 MB on 4 x 1 GiB, and 0 of 20 of 9 MB on 12 x 256 MiB.
   By reading: `DeferralBudget` refuses past about 4% of the capacity in 3 to 6 s, and a pause keeps copies that are then required.
   Ignoring the budget would reopen W15, and waiting for it would throttle writers, so I changed neither.
2. **One flipped bit and a full restart stop a cluster of three metadata nodes.** Stop all nodes, flip a bit at offset 20 of meta-0's
   SST, and start them. meta-0 waits for a leader, and the others wait for meta-0 (2 of 2 tries). `metadata override --accept-data-loss` on
   both others recovered all 600 files. W1 asks that a damaged replica rebuilds itself. Latent damage is likeliest to be found at a start,
   and the upgrade is a full restart. Five nodes should tolerate it by the restart rule; I did not try that.

## Cases tried as a user, on d085fab

| Case | Result |
| --- | --- |
| W1 | Flips in two SSTs, a MANIFEST and a log, one node at a time: 600 files right each time. Finding 2 |
| W2 | With 3 servers of an 8+2 file paused or killed, or 2 killed, each form of `resync wait` exits with 1; with 3 for one copy |
| W3 | `--sync` keeps own and inherited 8+2 |
| W4 | Patch, back up, convert, add servers, rebalance, drain, wipe, restore: 49 of 49 right; the diff names the deleted one |
| W5 | Rollbacks of 1 to 4 s |
| W6 | 200 of 200 opens; swapping parent and child works |
| W7 | No stale page after 36 puts, punches and truncations of files renamed between directories |
| W8 | 0 of 256 files lost in 4 wipes. With too few servers, EIO after 60 s and a log line |
| W9 | Unlock and `fallocate` give ENOSPC. Stores after `close`, an exit without `close` and a shell redirection give EIO and are listed |
| W10 | Visible after 1.6 s |
| W11, W12, W13, W15 | The scripts pass. Links out of the mount and into another mount resolve as in the kernel |
| W14 | Only `status` under paused servers, which was right. The page and failed disks were not tried |
| W16, W17, W18 | Not tried: they need stalled requests, wrong clocks or a newer program |
| Writer resync | Mount killed 3 times and paused 3 times mid-burst: `resync wait` took at most 2.6 s; 454 of 454 saved files right after a wipe |
| M4 | Python, `ulimit -n 256`, 300 servers of which 157 held data, TLS: 3 x 2,400 reads right, at most 92 descriptors |

## Changes to existing fault tests, 22a004f to f564721

| Change | As strict? | Action |
| --- | --- | --- |
| No metadata node restarts while another awaits its rebuild (f564721) | **No.** It removes the schedule of failing seed 57301, which is finding 2, also for five nodes | Left; promises.md now states the limit |
| A quarter of the runs have long leases and 10% drift; four more workloads | No: fewer runs have rates of 0.2 to 5 | CI runs 400 seeds, not 300. Seeds 301 to 400 pass |
| Most immediate files with a fixed inode get no mirror changes; marks of failed saves are exempt from the loss check | Slightly less, in exchange for two new checks | Left |
| `RpcPool.ClosesOnlyIdleConnections` | No: its call no longer outlasted the idle timeout, and the window grew from 2 to 30 minutes | Both restored, as two tests |
| `Rebalancing.*` (new): 550 blobs, then 625, then 125% of the product's own estimate | No | 110% of an excess that the test computes; 8 seeds pass |
| `WorkOfOneServer.ItsDeletionsCostNothingWhileItIsDown` (new): 0 log entries, then under 10 | No, but its fault causes 30 | Left |
| `SmallRecordsAreFolded`: the limit plus one became twice the limit | No | 33 records |
| Layout model with two workers, without the second copy | Yes: the old model had none. A second copy with two workers is not in CI, and the documented search with 2 writers and 2 workers is gone | Left |
| Two model bugs searched in smaller bounds | Yes: they must still fail | |
| `file_watcher_test` became `content_lease_test` | Yes, with more cases, except that nothing asserts the catch-up after a stuck refresh | Left |
| Two planted bugs became unit tests | Both were new. All planted bugs of 22a004f remain | |
| `ImmediateSyncWaitsForRestartingServers`; `WritesOnTooFewDomains` without immediate sync | Yes, for the new rule that such a write fails without a change | |
| Expiry of the change log by run time; `AnExpiredChangeLogIsNotReportedAsALeak` merged into it | Yes | |
| Storage tests accept `kBusy` | Yes for data: it is a new refusal, and acknowledged blobs are still required | |
| `disk_window_test`, `resync_backlog_test`, `target_selector_test` deleted | `FullCluster.*`, `NewBlobs.*` and `WriteSets.*` succeed the last two, by their names. I saw no successor of the first | |
| `Transfer.*` and one `Resync.*` test turn writer resync off | Yes: they test the servers' path as before | |
| Stored-format archive regenerated; backup diff without a wait; audits without a cache; splice must succeed | Stricter | |
| Later, fbf72ba: `KeepsItsClaimWhileItsCopyWaitsForADisk` opens every connection first | Yes, by reading: its delays and assertions are unchanged | |
