# Patches with their own redundancy

## Problem

Only a chunk of one layer, or of a few exact tiles ([076](076-tiled-chunks.md)), could be protected. Two faults followed.

- W8. A partial write with immediate sync committed one copy and then asked for a resync. A server loss in between lost a file that had been protected.
- S3. Each small synced overwrite made resync fold 8 MiB.

## Design

Every layer may have copies and parity. Parity is in sync when each layer has it. A commit attaches the writer's further copies to
every mirror that is current in the chunk. For an immediate file the shard refuses a commit without them, and zeroing changes all
in-sync mirrors at once.

Catching up, merging and folding became one operation: write what changed after a base generation as one layer, and insert it above
the layers up to the snapshot's generation. A layer states what its ranges held at its generation, so the insertion is right whatever
else the copy has. Dropping the replaced layers by generation is wrong, because a copy that was merged differently may need them.

| Question | Option | Verdict |
| --- | --- | --- |
| Placement | Compare the visible bytes of all layers | Rejected. A patch that unites 20 writes must avoid up to 20 domains, and small clusters have none left. |
| | Keep the current copies aligned, with the same layer generations | Chosen. The rule still compares one generation. A merge rewrites the primary too. |
| Too few domains for an immediate write | Commit with weak placement | Rejected. That is W8 again. |
| | Wait 60 s, then fail without a change | Chosen. The old `EPERM` was the shard's `kRefused`. |
| When to fold | At a layer count | Rejected by arithmetic. 16 times the changed bytes needs 273 layers of 4 KiB with two mirrors, and each commit and read pays for them. |
| | Size-tiered merges above 32 layers; a fold once a third of the bytes is hidden | Chosen. |

## Measured

G11: synced 4 KiB overwrites at random offsets of a 16 MiB file, 2 ms apart, through a mount, on 12 servers. The figures are the bytes that
resync wrote for each changed byte, before writers stored any delayed redundancy. One run each.

| Policy | 22a004f (5 s) | Patches (4,000 writes) |
| --- | --- | --- |
| `-N 2` | 64 | 7.2 |
| 8+2 | 46 | 4.4 |
| `-N 2`, immediate | 4,096 | 7.4 |
| 8+2, immediate | 2,560 | 4.6 |
| `-N 2 --ec 8+2` | 90 | 8.9 |

S3's reproduction, with 64-byte writes, fell from about 150,000 to 357 bytes a write.

G5: seconds to protected, in memory with TLS, on 90 servers and 60 clients, with writers storing the redundancy. The machine had a load of 20 to 30.

| Burst | First run | Second run | Against the create burst |
| --- | --- | --- | --- |
| `small --scale 0.15` | 0.93 | 1.05 | |
| `rewrite --scale 0.15` | 1.22 | 1.09 | 1.32, 1.03 |
| `large --scale 0.16` | 0.43 | 0.83 | |
| `shared --scale 0.3` | 0.64 | 1.22 | 1.46, 1.46 |

At half that size, one run of each gave 0.99 and 1.00.

Commit 1f34181 stores a record once its writer skips to a later chunk, instead of at the close. Three later pairs, at a load of about 40, took 0.85, 1.10 and 0.82 s
without it and 0.80, 1.03 and 0.86 s with it, so afe6ef8 removes it. `large` took 0.73, 0.74 and 0.58 s beside them: ratios of 1.16 to 1.49. `shared` has four
times the blobs, and its clients hold 3.3 GiB instead of 1.1.

## What went wrong: placement

Workers prefer domains that the chunk does not use, and only that makes `-N 2 --ec 2+1` tolerate more than one loss. A chunk of many layers uses every
domain, and the black-box test found such a file with a tolerance of one. The preference now considers the layers of one generation.

## What went wrong: space

A small chunk may hide as many bytes as it shows, so that one partial rewrite never causes a fold. A test then got `ENOSPC` with 70% of
live data. It took three steps.

1. The limit shrinks as the chunk's target fills. Not enough: chunks that were patched earlier kept their hidden bytes.
2. The shard indexes such chunks, and queues them once a target has less than 10% free. Not enough: hundreds of folds started at once, each
   stored one of its two copies, and all failed.
3. Concurrent merges may use only a quarter of the resync reserve, and the blobs of a failed merge are deleted at once.

## Checks

The simulation watches immediate files while their writes run. Sampling their layout as a separate operation missed the planted bug in 100 seeds;
watching finds it at seed 3. With merges from five layers on, 42 of 150 seeds add parity below a newer layer, which no random run did before.
