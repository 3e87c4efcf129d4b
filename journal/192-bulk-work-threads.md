# More than one core for an event loop

## Problem

A server with one target, and a mount, each ran on one thread. With TLS that limited them to about 1 GB/s.

## Options

| Option | Outcome |
| --- | --- |
| Several loops for one target or mount | Rejected. The blob index, leases and write buffers would need locks, which the simulation does not run. |
| I/O threads that own the sockets | Rejected by reasoning. Every small message would pay two thread switches, and 1,000 processes on a host would each need more threads. |
| **`run_bulk_work`: a function on bytes that leaves the loop only while such work takes over 30% of a core** | Chosen. Protocol state stays on one thread, and the simulation runs the function inline. |

The threshold is CPU time, not elapsed time or bytes. A process that shares 32 cores with 1,000 others then never offloads, and a slow machine offloads at a lower rate.
Encryption and the system call are one function, so the ciphertext stays in one core's cache.

## Gain

`rpc_benchmark`, TLS, 32 calls of 512 KiB on 16 connections between two loops; three alternating runs on a quiet 32-core machine.

| | GB/s | CPU for a call, ms |
| --- | --- | --- |
| 22a004f | 0.8 to 1.1 | 0.93 to 1.19 |
| With this and journal 191 | 4.6 to 5.7 | 1.07 to 1.29 |

One connection gains nothing (0.7 to 1.0 GB/s on both sides): its bytes are serial, and the thread switches cost what the faster cipher saves.
