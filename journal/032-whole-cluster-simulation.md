# The whole-cluster run and what it found

## The checker

Several clients write the same files at once, and a crash leaves a write's outcome unknown.

| Option | Outcome |
| --- | --- |
| One writer for each file, and a byte string as the model | Rejected. It never races two clients on one chunk. |
| A search for a linearization of the whole history | Rejected. Unknown outcomes make it exponential. |
| Cut each file into cells whose bytes name their write, and check each cell as a register | Chosen. Unique values make the check linear. It is weaker than a full search: it does not compare the order that two readers see for concurrent partial writes, and it cannot tell a missing file from zeros. |

The first 160 seeds all passed, on code that had never run together, which suggested a checker that cannot fail. So
a fault was planted: the simulated disk acknowledged the syncs of targets without making them durable. 16 of 20 seeds
then failed.

## Bugs

| Found by | Bug | Fix |
| --- | --- | --- |
| First start of a cluster | Raft and session keep-alives used the same route, so one service replaced the other and every group lost its leader. | Distinct routes. |
| Failover test, 8 of 800 leader faults | A new leader took over 3 s. Nodes that start together tick in phase, so equal timeouts split the vote. | Jittered ticks, and a quick retry after a split vote. |
| Node test, seed 167 | The readiness check passed when one thread of each server had registered. | It counts targets. |
| Seed 388 | `fsck` called a running server unreachable, 23 s after that server's power loss. The idle pooled connection was reset at its first use. Every single call to a target had this flaw. | `call_target` sends once more after a closed connection, but not after silence, which would double the wait for a paused server. |
