# The C and Python interfaces, and their first figures

## Zarr hides read errors

Zarr 2.13's `FSStore` turns every `OSError` into "no such chunk", and its batched read drops failed keys. With a
conventional file system, an unavailable chunk would read as fill values, and a partial write would then save those
values. So `cat`, which fsspec's mapper uses, raises an exception that is not an `OSError`. fsspec's own `exists`,
`isfile` and `find` also swallow errors, and are overridden. The cost: `except OSError` around `cat` does not catch
these failures.

## Borrowed buffers

The transport can hold a slice after its call was abandoned, for example on a paused server. So "valid until the
result" is not a safe contract for a put's data. Waiting for the last reference could hang. A put copies by default,
and takes a release function otherwise; Python uses that for buffers of 64 KiB or more.

## First figures

12 storage and 3 metadata processes, 8+2, one client, a path 4 directories deep (the coroutine client used a
directory's inode). **The 32-core machine had a load average of 160 to 210 from other builds and benchmarks**, so
these are single runs that show no limit of the design; repeats differed by a factor of 2 to 6. They must be taken again
on an idle machine, with `tests/benchmarks/api`. CPU is that of the client process.

| Job | Coroutines | C | Python |
| --- | --- | --- | --- |
| 10,000 puts of 32 KiB, batched | 6,054/s, 113 us | 5,164/s, 144 us | 4,720/s, 161 us |
| The same gets | 3,959/s, 199 us | 2,919/s, 291 us | 3,449/s, 271 us |
| One put at a time | | 114/s | 83/s |
| One get at a time | | 250/s | 166/s |
| Write 512 MiB in 1 MiB calls, and sync | 767 MiB/s | 412 MiB/s | 183 MiB/s |
| Read it in 1 MiB calls | 533 MiB/s | 591 MiB/s | 515 MiB/s |
| Random 4 KiB reads, one at a time | 1,275/s | 772/s | 637/s |
| Append 4 KiB and sync | 178/s | 203/s | 176/s |
| Buffered 4 KiB writes | | 39,282/s | |

## What was tried

**Looking up all components of a path at once: kept.** A remembered inode only lets the next lookup start early; all
are still checked. In simulation, a get 5 directories deep takes 5 network round trips instead of 13. On loopback on the
loaded machine the gain was within the noise: the medians of three alternating runs were 1,587, 1,477 and 1,786 us before,
and 1,381, 1,723 and 1,611 us after.

**Bounding the running requests of a queue: no gain, not kept.** The profile of 10,000 concurrent requests is flat, with
malloc (about 15%) and timer trees (about 5%) on top, which suggested cache misses. It was one semaphore in the queue.
Files a second in three alternating runs:

| Bound | Put | Get |
| --- | --- | --- |
| 256 | 2,753, 3,678, 3,653 | 1,562, 2,321, 3,067 |
| 1,024 | 2,555, 4,047, 4,804 | 1,431, 2,133, 2,297 |
| None | 3,017, 4,362, 5,105 | 2,544, 3,808, 3,027 |

A bound saved about 20% of the CPU of a put, and lost throughput.

## Not yet tried

- A 32 KiB file at 8+2 is four units, so its get is four storage calls. A larger minimum unit would trade space for that.
- Each `ridge_write` is a round trip to the loop thread (24 us of CPU). Small writes could be posted without waiting.
- The library uses the application's allocator, not jemalloc as the `ridge` executable does.
