# One resync request for many small files

## Problem

Each small file costs the shard a request to a worker and a transaction. A request for many files might save much of that.

## Tried

Commit befb4c5 sends a worker's tasks of up to 256 KiB together: up to 32, and one request every 10 ms. Their results commit in one
iteration of the event loop. Commit 22edac8 removes it.

`small --tls --scale 0.1` in memory, with all resync on the servers, on a machine with a load of about 50. Microseconds of CPU for a file:

| Cluster | Requests | Clients | Metadata | Storage | Metadata / clients |
| --- | --- | --- | --- | --- | --- |
| 60 servers | Single | 127, 120, 93 | 164, 151, 110 | 401, 374, 308 | 1.29, 1.26, 1.18 |
| 60 servers | Batched | 114, 96 | 141, 115 | 375, 303 | 1.23, 1.21 |
| 12 servers | Single | 115, 103 | 186, 162 | 337, 305 | 1.62, 1.57 |
| 12 servers | Batched | 116, 87 | 184, 131 | 349, 257 | 1.59, 1.49 |

The clients do the same work in both, so their time measures the machine's noise. Relative to it, the shards gain about 3% and the servers nothing.

## Decision

Rejected. The transport already sends one iteration's requests in one write, and the log already puts their transactions in one entry. A batch
also makes 31 files wait for its slowest. Letting the writer store the redundancy removes the task altogether.
