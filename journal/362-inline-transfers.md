# Disk transfers on the event loop (rejected)

## Problem

An unbatched put wakes three times on its server: the loop, the io_uring worker, and the loop again. In a profile of `small --depth 1` on a busy machine,
a server spent 794 µs for a file. Submission took 48 of them, the worker's own loop 32, and `epoll_wait` 58.

## Design

A direct transfer that is alone on its loop runs as a plain `pwritev2` or `preadv2` between two rounds of coroutines.

- It starts once a transfer on a worker has ended within 1 ms.
- A call that sleeps for over 200 µs ends it for 2,000 times that wait. `getrusage` tells sleep from preemption.
- If a call hangs, the standby thread of [201](201-sick-metadata-nodes.md) runs the loop after 50 to 100 ms.

## Result

`small --depth 2` with 150 servers and 100 clients, in memory with TLS, on three idle 8-core virtual machines, in random order. Each figure is the CPU time of all
processes for a file, in µs, over 3 s in the middle of a burst.

| Machine | On a worker | On the loop |
| --- | --- | --- |
| 1 | 879, 899, 994 | 854, 860, 876, 877 |
| 2 | 1,179, 1,225, 1,270 | 1,028, 1,114, 1,233 |
| 3 | 942, 960, 1,031, 1,172 | 971, 1,004, 1,055 |

The medians change by -3%, -9% and +1%. We had expected a quarter. With full batches and with `large`, any gain was below the noise.

That gain needs a disk that makes a write durable within 200 µs, and a stall of that disk would stop the server's other targets for up to 100 ms. So it is not
worth a switch. Commit 2fc2318 adds it, and 08fbe0d removes it. The latency of one put on an idle cluster was not measured.
