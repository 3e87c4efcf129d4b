# Validating each read, or read and directory leases

## Problem

Without a cache, a mount sends five metadata requests to read a small file (two lookups, the open, a layout check for
the data and one for the end of the file), and two lookups before it creates one. Each is a ReadIndex round, and every
path starts at the leader of the root directory's shard (journal/170).

## Design

docs/namespace.md describes the behaviour. These are the decisions behind it.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where is the cache? | In the client library | The kernel's caches. A FUSE timeout counts from the reply, so a mount that is paused between checking its lease and replying would leave stale entries behind. |
| What expires? | One 400 ms period for each client and shard covers leases that last 10 s | A short lease on each object needs a renewal for each; a long one makes a dead holder break G9 |
| When is a change applied? | At once. Its reply, and every reply that depends on it, waits for the recalls | Recalling first puts a round trip in series with the log write. Holding back the log entry stalls unrelated files. |
| How do recalls travel? | A long poll from the client | Clients do not listen on a port |
| Failover | One stored record makes the new leader wait 500 ms | Storing each lease makes every first read a log write |
| Eviction on the shard | None: leases end by time, and a full table grants nothing | Eviction by recall costs a scan one more message for each file |
| The lookup before a create | A lease on the hashes of the directory's names, which the holder extends with its own creates | Reading the caller's `O_CREAT` from /proc. Creating files locally, which lets two `O_EXCL` callers win if the holder is paused. |

A file is opened under a lease without a request, so the shard counts the end of each lease as an open. An unlinked
file that was only looked at therefore keeps its space for up to 9 s.

## Checks, and what they found

- `specs/lease.pml` has the grant, recall, renewal and failover rules. Removing any of four rules violates it.
- In the whole-cluster simulation half of the clients use leases. Its clocks run at 0.2 to 5 times the true rate, so it
  sets the allowed ratio to 25 and the period to 20 or 80 ms.
- That period is shorter than an election, so 300 seeds missed that the first version's failover wait ended at once. A
  unit test with a period of 15 s found it.
- Reading the code found two ways for another shard to reveal a change early: partitioning a directory, and a
  participant that asks for the outcome of a transaction. Both now wait for the recalls.
- With only its old workloads the simulation answered 5 reads a seed from leases, and missed both planted lease bugs.
  Clients that poll raise that to 150. 3,000 seeds pass at 0c7b715.

## Measurements

`MOUNT_OPTIONS=leases|noleases scripts/bench-mounts build/ridge DIR "-N 2" posix_zipf 400 4 0|10`, at 3b60a0d on an idle
32-core virtual machine, three runs each. 400 threads on 32 mounts pick among 20,000 files of 32 KiB, three directories
deep, by Zipf popularity. Overwrites follow the same popularity, which is the worst case for leases. No read was stale.

| Traffic | Design | Reads/s | Read p50, ms | Read p99, ms | Write p50, ms | Write p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Reads only | Validating | 15,205 to 17,343 | 22 to 25 | 39 to 49 | | |
| | Leases | 49,019 to 59,187 | 5.0 to 5.7 | 26 to 32 | | |
| 1% overwrites | Validating | 13,159 to 15,334 | 24 to 28 | 53 to 62 | 30 to 36 | 61 to 73 |
| | Leases | 24,080 to 30,383 | 10 to 13 | 49 to 60 | 30 to 40 | 83 to 105 |

Files that are read once gain 2x, and new files about 18% (journal/172).

The cost in faults, with two mounts on a busy machine, three times each:

| Slowest write, s | Validating | Leases |
| --- | --- | --- |
| A metadata node is killed | 1.41 to 1.67 | 1.63 to 1.85 |
| A metadata node is paused | 1.52 to 1.53 | 1.77 to 1.90 |
| The other mount is paused after a `stat` of the file | 0.01 to 0.47 | 0.50 |
| The other mount is paused after reading it | 3.0 to 3.2 | 3.5 |

The 3 s of the last row is the timeout for refreshing that mount's kernel cache, not a lease.

## Decision

Leases are on in the mount and in the C and Python libraries. Validating stays behind a switch, for clients whose clocks
can stop. The CLI and the native benchmark do not use leases.
