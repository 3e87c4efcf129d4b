# An independent check of the promises

A language model that wrote none of the code made this check, on Linux 7.3. It covers the changes since 37ebdf7.

## Changes to fault tests

| Verdict | Changes |
| --- | --- |
| Stricter | Three exemptions removed (b3fd653); duplicated operator commands (1cd8060); whole domains killed; three kills for one in the stored-format test (d6a1919); the lock and lease workloads |
| As strict | The collector's second pass (2415a9b); counts from layouts (b0b0298); old metadata disks (8e5ca64; 37 of 60 seeds with `--fault old-meta-disk` roll one back); the transfer test's servers (8ae78bd, 52a78f3); the directory of the user-key test (2afda21) |
| Looser, then compensated | `split-from-cached-layout` accepts six messages instead of three (7e0ec17), and no planted bug triggered the last-copy check. dd55b5c adds one that must |
| Narrower | The pacing test sets a share of 35% and no longer uses the default (3ad9f8d). Sanitizer builds skip the package tests |

## The gap: leases

The black-box workload never calls `chmod` or checks a `stat`, and no integration test covered leases.
`tests/integration/mount/test_mount_leases.py` now polls ten kinds of value through two mounts and the library, and changes
them while holders are paused and while their leader is paused or killed. It passed 9 of 9 runs. It failed for each of five planted
defects: a lease used after its expiry, a reply before the recall, and each of the three kinds of recall ignored.

## Runs on real processes

Except for the first, these used temporary scripts. Clusters had 3 metadata nodes and 3 to 12 storage servers.

The figures are from commit 3e48eb0. Each check also ran on an earlier commit.

| Promise | Workload and faults | Result |
| --- | --- | --- |
| P1 to P5 | `blackbox.py run --duration 60 --seed 4 --mounts 3`: 4,239 requests, 111 faults | No violation |
| Reads, lookups, permissions and mappings are current | 42 values polled by two mounts and two libraries: 273,997 operations, 12 faults (clients paused and cut off, leaders paused and killed, all metadata nodes killed) | No error. 56 old sizes, all of finding 2 |
| A client that cannot reach a leader uses a relay | 3 of those faults | 19,324 reads during them |
| Writers get no error during a conversion | 6,991 saves by 9 writers, 52 conversions, 11 faults, then two servers wiped | No writer error or wrong byte. 4 conversions failed and named a killed server |
| Parity of large records | 338 records of 0.6 to 3 MB in 24 files, some overwritten, 9 faults, then two servers wiped twice | All bytes right; `mirror verify` and `fsck` clean |
| `backup diff` names what a restore takes back | 900 changes during 9 faults, then every metadata disk wiped | Exactly those 900. Every file not listed as lost had its old bytes |
| An unlinked file stays readable | 48 files opened after repeated lookups, with metadata restarts | All readable |
| Locks; names in a directory that grows past the partition threshold | 995 locked increments on three mounts, 4,000 creates, 9 faults | No lost increment, no stale lookup |

Three earlier lease histories had 1,023,835 operations and 49 faults. Eight stale mapped pages or kernel sizes in them were on
mounts that had been silent for 3 s, which is the documented exception to P2.

Not checked on real processes: clock rates, `half-connected` verdicts, and relayed requests of user keys. Slow targets
were checked only by the existing `test_failure_detection.py`.

## Findings

1. **Healthy mounts lost their watches.** Two mounts that resized one file each waited 3 s for the other's refresh, and the
   shard ended both watches. Mappings of another file then returned old bytes in 868 of 870 reads. Eight processes that
   called `fstat` in a loop also ended a watch. After d669915 the same scripts gave no ended watch and no stale read.
2. **`stat` returns an old size while the same mount resizes the file.** Two processes extended a file with `fallocate` in a
   loop. After another mount's extension had returned, `fstat` missed it in 91 of 211 calls, and in 810 of 1,623 on a
   write-only descriptor. A truncation that waits for a paused mount shows it too, also with `-o noleases`. `pread` and the mode were
   current. After e5c388b it missed 0 of 378 and 0 of 352. [mount.md](../docs/consistency.md#calls-that-use-the-kernels-cache) states the cases that remain.

Both were traced from two anomalies in the first lease history, which had 282,707 operations. Its other reports were an error of the
checker, which counted a mount's reads of its own buffered writes as saved.

After both fixes, on b10ba9d, a lease history of 237,004 operations and 11 faults had no stale read or error, and a black-box
run (seed 5) of 6,366 requests and 112 faults had no violation.
