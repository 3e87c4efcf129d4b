# Programs that make many small calls

## Problem

With the data cache (journal/221), the G19 programs send almost nothing to the servers, and were still many times slower than on a
local disk. In a profile of the mount, 35 to 45% of the samples were in waking the program or being woken, and 16 to 23% in RidgeFS's code.

**Roofline.** P2 forbids the kernel's cache for `read`, so each call is a round trip to the mount process. At a quarter of the full size `ncks` makes 5,300 calls, `ncatted` 16,000,
and the parallel netCDF job 23,000, whose writes the kernel serializes. The best round trip measured here is 40 us. That allows 0.2 s for `ncks`, 0.65 s for `ncatted` and 0.9 s for the
netCDF writes: 9, 7 and 3 times 22a004f. So 10 times is out of reach for these three on this virtual machine.

## Attempts

An idle 32-core machine, 12 servers, TLS, `--scale 0.25`, three alternating runs, in seconds:

| Job | 22a004f | Cache and read-ahead | And polling for 50 us |
| --- | --- | --- | --- |
| netCDF write | 2.27 to 3.01 | 2.10 to 2.71 | 1.14 to 1.22 |
| netCDF read | 3.42 to 4.36 | 0.54 to 2.31 | 0.47 to 0.51 |
| `ncatted` | 4.32 to 5.70 | 2.33 to 2.97 | 2.35 to 2.47 |
| `ncks` | 1.74 to 1.90 | 0.46 to 0.67 | 0.21 to 0.23 |
| `ncrcat` | 2.71 to 4.14 | 2.03 to 3.10 | 1.02 to 2.25 |
| Fortran | 6.77 to 9.16 | 1.13 to 1.49 | 0.81 to 0.96 |
| 16 readers, 1 MiB | 1.04 to 1.33 | 0.20 to 0.28 | 0.19 to 0.28 |
| 16 readers, 64 KiB | 1.44 to 1.91 | 0.43 to 0.58 | 0.38 to 0.48 |

The middle column also has the faster TLS, a cache hit that runs no coroutine, and reads that no longer wait for an unrelated commit. Those were not timed by themselves.
On a loaded machine polling changed nothing that could be measured. The mount polls only after 16 prompt reads and writes in a row, so a burst of small files never does.

`ncatted` gained nothing from polling, and varies from 0.9 to 2.6 s between runs. The guess was that the program wakes up later than the 50 us. A temporary edit polled for 200 us and ran
the event loop meanwhile. It changed nothing: `ncatted` took 1.16 to 2.28 s against 1.47 to 2.06, and `ncrcat` 1.51 to 2.29 against 2.00 to 2.30. `strace` shows one request for each call, and few to
servers. The cause of its 130 us for a call is unknown.

The tree jobs gained little from a cold mount, and `ls -lR` became 17% slower (docs/interface-performance.md). That was not profiled.

## Large reads and small files

| Same runs | 22a004f | Now |
| --- | --- | --- |
| One `fio` stream of 256 MiB with verification, GB/s | 0.45 to 0.52 | 0.84 to 0.99 |
| Four streams, GB/s. The probe with four streams: 2.8 to 3.9 | 0.63 to 1.04 | 2.44 to 2.55 |
| Python, 100 files of 3.75 MB in one batch, no TLS, MB/s | 253 to 757 | 796 to 955 |
| The same without huge pages for the results | | 685 to 855 |
| 40,000 small files through 32 mounts, reads/s | 27,800 to 33,900 | 30,500, 34,300, and 15,600 while the host withheld CPUs |

- **G18 for reads is missed**, at about 65% of the probe. Of the mount's CPU, 23% is the kernel pinning and filling the reader's pages, which the probe does not do.
- **Python** was bound by page faults: one thread touched every result, and began only when nearly all had arrived, because all gets were in flight at once. Gets are now admitted 128 MiB at a
  time, and up to four threads copy. The cache's first 512 MiB are fresh pages too.
- **G12 is missed and unchanged.** Each file is read once, so a cache cannot help. The machine spends 0.75 ms of CPU on a file, and 63,000 a second allows 0.5. On the working machine that was 0.40 in the mount,
  0.16 in storage, 0.09 in metadata and 0.16 in the generator. The profile is flat, with 27% in scheduling and wake-ups. Dropping `FUSE_FLUSH` for read-only descriptors would save one request, but the kernel releases
  POSIX locks only through it. Nothing was built.
