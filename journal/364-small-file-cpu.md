# The CPU time of a burst, and one fast server (G7, G14, G16, G18)

## Roofline and profile

The stream probe stores a small file's 64 KiB in about 150 µs of one core (2.4 s × 32 cores / 500,000). A burst is bound by CPU time, so G16 and G7 both
ask for about 300 µs, where 2142576 took 420 to 460.

`small --scale 0.125` with 2142576 on 4 cores of a busy machine, which inflates all figures by about 1.6:

| Role | µs for a file | Kernel | Our code | libc, mostly copies | TLS | jemalloc | Largest item |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Storage | 304 | 153 | 61 | 33 | 29 | 21 | `fallocate` 48; the writes 26 |
| Client | 240 | 64 | 89 | 34 | 25 | 23 | `send` 47 |
| Metadata | 140 | 38 | 74 | 8 | 10 | 8 | `send` 15 |

No function of ours has over 3% of a client or a storage server. With one file at a time for each client, the same code takes 794, 862 and 953 µs.

## A hole instead of preallocation

[050](050-append-path.md) had measured that `ftruncate` saves as many requests on ext4 as `fallocate`. It also keeps a direct write from extending the file, which was the reason
of [252](252-server-data-path.md) to keep preallocation. On tmpfs the write now allocates its own pages, without a step before it. The space budget no longer counts unused allocations.

One server with one target: `large -N 1 --storage 1 --clients 16 --meta 1 --scale 0.5 --tls` in memory, in GB/s, alternately, at a load average of 9 to 17.
"Now" also has the receipts and other changes since 2142576.

| | Write | Read back |
| --- | --- | --- |
| The probe with 4 streams | 4.62, 4.57, 4.38 | |
| 2142576 | 2.84, 3.21, 2.92 | 6.08, 6.91, 6.60 |
| Now | 4.82, 4.88, 4.61 | 6.66, 6.81, 6.34 |

So G18 is met for a server. The next table has the change's own gain: one program with both methods, `--scale 0.25` in memory with TLS, alternately, on 8 cores of the 32.
The other cores were mostly not running the benchmark, so these costs are lower than those of a full-size run.

| Burst | Extension | Protected, s | Stream limit, s | Storage CPU for a file, µs | All CPU, µs |
| --- | --- | --- | --- | --- | --- |
| `large` | `fallocate` | 1.67, 2.19 | 0.85, 1.49 | 7759, 10266 | 12969, 17053 |
| `large` | Hole | 1.63, 2.10 | 0.84, 0.88 | 7413, 9581 | 12603, 16310 |
| `small` | `fallocate` | 4.33 | 2.43 | 137 | 272 |
| `small` | Hole | 4.12 | 2.49 | 127 | 257 |

Wrong guess: that the 20% in `fallocate` would go away. Most of it is page allocation, which moved into the write.

On ext4 (`--scale 0.1`, an idle 8-core virtual machine, together with the huge pages of [363](363-huge-pages.md)), `small` took 2.66, 3.34 and 3.51 s against 3.51, 3.81 and 3.94 before.
`large` took 1.43 and 1.58 s against 1.22 and 1.82. With 4+2 on 18 servers and the disk of the idle 32-core machine, 800 large files took 5.13 and 4.62 s with holes,
and 4.45 and 5.03 s with `fallocate`. XFS, and the fragmentation of a hard disk, were not measured.

## At full size

First bursts of commit 9f75bbd on an idle 32-core machine. The first of the three runs followed one on a starved host.

| Burst | Protected, s | Multiple of the stream limit | CPU for a file, ms | Memory, GiB |
| --- | --- | --- | --- | --- |
| `large` | 6.13, 3.40, 3.55 | 3.9, 2.4, 2.3 | 46, 25, 26 | 11.6 to 11.7 |
| `small` | 10.22, 8.21, 7.68 | 4.0, 3.4, 3.1 | 0.62, 0.50, 0.46 | 12.5 to 12.6 |

G7, G14 and G16 are missed. The times are about a tenth above the 2.8 to 3.2 s and 6.9 to 7.5 s of d085fab, which ran on another machine and not alternately with these.
The fingerprints of [360](360-receipts.md) explain up to 5% in `large`. The rest is unexplained.

## Other attempts

| Attempt | Result | Kept |
| --- | --- | --- |
| [Transfers on the event loop](362-inline-transfers.md) | About 4% when unbatched | No |
| [Huge pages](363-huge-pages.md) | Up to 22% on a busy machine, and little on an idle one | For code |
| The link monitor keeps its sampling interval across short pauses | Its samples were 9.5 of an unbatched client's 862 µs, without their wake-ups. Not measured alone | Yes |
| jemalloc with larger thread caches; with smaller ones | No change in CPU time; none in memory | No |
| CUBIC instead of this kernel's BBR, whose pacing we suspected behind 5% of a client | No change in two runs side by side | No |
| `SCHED_BATCH` for all processes | 11 to 15% less CPU time when unbatched, on a busy machine | No: it helps only where hundreds of processes share a core |

Not tried: link-time optimization, which would repeat code generation for each of over 20 test programs; copying a small blob into its batch while it is still in the cache (at most 11 of 304 µs).

## Memory

With two files in flight, a client has 4.6 MiB and a server 6.4. At full depth they peak at 10 and 11.5 MiB. G14 allows 10.2 on average, with the metadata nodes.
The benchmark adds up peaks that do not coincide. Nothing here lowered them.

## Measuring

On a machine that also compiles, equal runs differed by 40%, and by 15% when run side by side. On idle virtual machines the storage CPU of equal runs still varied twofold,
probably because the hypervisor takes back free memory. Freeing a file of touched pages at the pace of the burst did not cure that.
