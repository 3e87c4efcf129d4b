# A simulation in which each seed draws its own mix

## Problem

The first whole-cluster run had one cluster shape, one workload and only faults that keep synced data. A seed cost
1.9 s of CPU, so 100,000 seeds would have taken 53 CPU hours.

## Cost of a seed

The profile was mostly bulk data: the Mersenne twister that filled cells (8%), and copies, zeroing and checksums of
files of up to 8.8 MB (over 20%).

| Change | Reason |
| --- | --- |
| Cells of a multi-chunk file are spread over the chunks, with holes between them | Eight chunks need 128 bytes. One seed in 100 still has dense files of 8.8 MB |
| `RIDGE_STEP_SIZE` makes pages and steps 2 chunks | Deferred sweeps started at 64 chunks, which no run had. Now 76% of seeds defer one |
| About 250 operations in 1 to 20 s, with short timeouts, instead of 40 s with the defaults | Idle heartbeats cost CPU, and a short failure delay reaches repair sooner |
| Mostly one thread, 1 to 3 shards, and a single metadata node in 30% of seeds | Fewer heartbeats |
| The network passes slices on, and jemalloc replaces malloc | Two copies of each message; malloc was about 12% |

Together: 0.11 to 0.13 s a seed (6,000 seeds in 690 s of CPU; 1,000 in 126 s with small steps), on a busy machine. The
changes were made at once, so their single gains are not known.

## What counts as loss

| Option | Outcome |
| --- | --- |
| Never exceed the policy's tolerance, and forbid all loss | Rejected. With delayed sync, one lost disk can rightly lose a fresh write, and mirror commands change the tolerance. |
| Track which disks hold each write | Rejected. It repeats the layout rules, with their bugs. |
| Hold the cluster to its own reports | Chosen. Files stop changing at random times. A reported `fault_tolerance` for a generation must hold against all domains damaged in the run. Three seeds in eight allow no damage, and then nothing may be lost. |

## Planted bugs

A macro marks each, and only the files with the macro are compiled twice. Patches applied at build time would leave the
product code untouched, but any nearby edit would break the build.

With uniformly random faults, 80 seeds caught 10 of 15 bugs. The five misses showed gaps, mostly in the faults:

| Missed | Why | Change | Failing seeds of 120 |
| --- | --- | --- | --- |
| `commit-without-quorum` | An isolated leader lost its clients too, or returned before an election | `isolate-leader` keeps some clients and lasts at least 1 s | 24 |
| `read-from-deposed-leader` | The old leader steps down before a client has moved | The same fault slows its clock | 1 |
| `vote-from-old-disk` | The two other nodes always had the entries | A second node is down meanwhile, and the third crashes afterwards | 24 |
| `participant-aborts-alone` | Rare | `--fault one-way-partition` | 1 |
| `no-parity-identity-check` | The planted code mostly chose the right layer | It chooses the newest | 7 |

Dropping the shard's deletions was a bad choice of bug: the target's second full pass collects those blobs anyway.

## Wrong guesses

- The first run hung for ten minutes in a client's retry loop that never suspended. Each seed now has a CPU limit.
- A fuzzer with ASan, linked against libraries without it, crashed at once in `absl::btree_map`, whose layout depends
  on ASan. The fuzzers of an ordinary build have only UBSan.
