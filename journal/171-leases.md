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
