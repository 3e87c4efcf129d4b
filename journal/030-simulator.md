# The simulator

## Problem

Fault tests need to crash any process at any suspension point, and a failure has to be reproducible.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Finding runnable processes | A wake-up event for each process; scanning all processes in each step | Scanning. A test may wake a coroutine of another process through a shared `Event`, which no wake-up event would see. The cost is linear in the process count: with 605 processes the scan was 28% of the profile, and with the usual 15 it does not matter. |
| File contents | Pages; extents of shared slices | Extents. The visible copy, the durable copy and old snapshots share one allocation, and a preallocated 1 TiB file takes no memory. |
| Unsynced writes at a crash | An independent draw for each write | That alone almost never keeps or drops all of many writes, which are the common real cases. Each file first draws a probability from 0, 1/3, 2/3 and 1. |
| Crash | One kind | Two. After `kill` peers see a closed connection at once; after `crash` they hear nothing. Failure detection takes a different path for each. |
| Time of a step | None | 1 us, so that a loop on `yield_now()` cannot stop the clock. |

## Wrong guess

Closed connections were swept from a list on each connect, which looked harmless. With 600 storage servers that
sweep was 28% of a 6.4 s run. It now runs only when the list has doubled.
