# Independent, model-run check with power loss

A model that wrote none of the checked code ran this check. It then wrote the fixes of findings 1 and 3. No person reviewed it.
Round 1 ran on 829d78e with the change of 4a74862, and round 2 on 82a9581. TLS was on, and caches had their defaults.

## The promises

| Source | Promise | Checked by |
| --- | --- | --- |
| Requirements | P1 to P5, F3 | Histories |
| | F1: 500,000 stale files; F2: 40,000 splits beside writers | Script |
| Interface | `cp` is durable; `resync wait`, also for paths, and `fault_tolerance` state real protection | Histories, script |
| | `status` and `lost list` agree with what can be read | Histories, script |
| promises.md, api.md | Power loss, partitions and old disks cost only time; puts, appends and renames are atomic; locks hold | Histories |
| mount.md | `close` is durable, also with `-o deferred_creates`; prefetched files are current | Histories |
| | Mappings, truncation, `fallocate`, appends and kernel copies act as on a local file | `file_exerciser.py` |
| backup.md | A verified backup restores; `backup diff` names every change or fails; unchanged files are intact | `blackbox.py run --restore` |
| quotas.md | Usage is exact after faults; writes never pass a limit | Script |
| | Clock rates, full clusters, permissions, faulty writers, `ridge top`, keyless waits, mappings of a cut-off mount, a restore after a power loss | Not checked |

## Method

The black-box clients sent one request at a time and overwrote their files, so they missed the main job. I added burst writers, whose
files are written once, and the restore. The scripts were temporary.

**The checker can fail.** One cluster of round 1 had its storage servers' `fdatasync` and `O_DIRECT` disabled by a preloaded library.
The same power losses cost it 7,575 files, and the checker reported 2,325 unexplained failed reads.

## Histories on separate VMs

Each cluster had 12 storage servers and 2 client hosts. Power losses hit one node, ten storage servers or all nodes, also with capped disks.
Partitions were two-way and one-way, and one cut off a client host for 36 s. After the first audit, all nodes lost power again and two servers were wiped.

| Round | Metadata nodes, variant | Requests | Power losses, partitions | Client kills and pauses | Lost before the wipe | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 3, change log | 243,035 | 12, 6 | 233 | 0 | 2 (finding 6) |
| 1 | 5, deferred creates | 238,392 | 12, 6 | 248 | 0 | 1 (finding 6) |
| 2 | 3, change log | 89,746 | 4, 1 | 179 | 0 | 0 |
| 2 | 5, deferred creates | 114,932 | 4, 1 | 172 | 0 | 0 |
| 2 | 3, one quota | 139,906 | 4, 1 | 175 | 0 | 0 |

Round 2 is weaker than planned. My script gave the storage servers wrong addresses, so no file data was stored in the first 84 of 195 s. The table
omits the faults of that time. I also first recorded the wipe 2 s early, which made the checker report one legal loss.

## Runs on one machine

| Check | Round 1 | Round 2 |
| --- | --- | --- |
| `blackbox.py run --burst-writers N --restore --cut-off-clients` | Two long runs on nearby commits, 134,497 requests: finding 1. In six on VMs no client connected (`arp_ignore`, fixed); one still showed finding 5 | Six runs, 566,107 requests, 470 node and 1,145 client faults: finding 5 once |
| `file_exerciser.py`, 1,000 calls a seed, after the fixes of findings 2 and 3 | 1,088 seeds pass | 727 seeds pass |
| Stop up to 2 servers, ask `layout`, `status` and `resync wait`, kill up to 3 more, read all | 342 rounds, no wrong answer | 123 rounds, also with pauses, no wrong answer |
| F1 with three restarts during resync, then two servers wiped | 500,000 files right | The same |
| F2 | 36,078 split, 3,922 refused, none wrongly | 36,344 and 3,656 |
| Nested quotas: 9 processes write and rename during metadata faults | | 19 rounds: exact usage after 15 s, no overshoot by writes; finding 4 |

Quota usage was above the sum of the sizes right after the load in 2 of 6 earlier rounds. I assume unlinked open files, which count, and did not confirm it.

The extended checker had two errors of its own. It compared restored files by path, but `backup diff` names a renamed file by its path in the backup.
It also took a mount's read of its own buffered write as proof of a save, in two runs of round 2. I checked those two histories again, and did not repeat the runs.

## Findings

| | Fault | State |
| --- | --- | --- |
| 1 | **Hidden loss.** A restarted target forgot which blobs were corrupt, and the shard cleared their flags. A lost file then had `fault_tolerance` 1, and `resync wait` gave 0. Also in 22a004f | Fixed in 2453c90: a missing blob is read before it counts again. Damage that no shard has recorded by the restart still waits for the next read or scrub |
| 2 | `SEEK_DATA` skipped dirty mapped pages | Fixed in 189ea09 |
| 3 | Write-back of a mapped page during `open(O_TRUNC)` brought back the old size and bytes. Also in 22a004f | Fixed in 4a74862. Two timing-based tests passed without the fix; the third delays the truncation with a paused lease holder |
| 4 | With renames between quota trees, calls wait 15 to 60 s, and 8 gave EIO in 19 rounds of 10 s | Fixed in 36b96d2. Nine more rounds had no EIO and no call over 15 s |
| 5 | After many repaired single faults and two wipes, `backup diff` reported missing log batches (2 of 12 runs on VMs). By reading, pages that bit rot or an old disk destroyed are never copied again | Open. The answer is honest, but `--restore` reports it |
| 6 | While few servers are up, resync of `-N 2 --ec 2+1` puts one mirror's parity beside the other mirror. `fault_tolerance` stays at 1 | Open, and stated in architecture.md. The checker still expects 2 |

## Changes to existing fault tests, 2142576 to 36b96d2

| Change | As strict? |
| --- | --- |
| The simulation waits 200 ms before its readiness check (journal 320) | Yes. Faults have ended by then, and no assertion, workload or seed changed. It lets the harness see a server exit, whose disk it was always meant to replace |
| Restarts during metadata damage; the backup check; the layout model's bounds; whole logs searched for crashes; `ItsDeletionsCostNothingWhileItIsDown` | Stricter |
| Two more workloads and one more fault in the simulation | Each old one has a slightly smaller share. All planted bugs remain |
| Immediate files get mirror changes again, and one more file gets none | Yes |
| Hand-made commits carry receipts; wrong parity is refused instead of found; restore tests expect changes to wait for the log, and fill disks instead of failing writes | Yes, for the new rules |
| `test_backup_is_restored_after_resync` accepts exit code 0 or "sealed page" for every archive | **No.** Each archive should have one expected outcome |
| `FullTargetsAllowDeletionsAndDiffReportsThatItMayLackThem` also accepts a complete list (36b96d2) | **No.** Both answers are safe, but the test no longer has to reach the report in its name |
| User keys may call three more methods | Not reviewed for security |
| The lost-lock test waited for resync (82a9581) | **No.** 1272aad fixed the product and restored the test |
| Two checks are skipped under sanitizers | Yes in normal builds |
| `blackbox_local_run` has a burst writer and a restore | Mine, so not independently reviewed. It removes no client or fault |
