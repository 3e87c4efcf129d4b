# Bursts at full size with the disk window

`ridge bench checkpoint --workload NAME --window 2M --json`, commit `3e48eb0`, on an idle 32-core AMD EPYC virtual machine with
one virtio disk. `large` and `small` ran alternately, and their cells have the three runs in order. No read was wrong.

| | `small` | `large` | `rewrite`, one run | `steady`, one run |
| --- | --- | --- | --- | --- |
| Durable, s | 26.0, 22.2, 28.2 | 13.6, 14.8, 18.8 | 29.3 | 13.2 |
| Protected, s | 35.8, 35.6, 37.6 | 13.7, 15.0, 18.9 | 71.4 | 17.3 |
| Probe before, s | 17.5, 20.7, 28.7 | 13.5, 13.9, 15.2 | 8.0 | 2.5 |
| Probe after, s | 14.0, 36.0, 37.6 | 14.0, 14.1, 8.0 | 18.3 | 2.5 |
| Protected / faster probe (goal 1.3) | 2.56, 1.73, 1.31 | 1.02, 1.08, 2.36 | | |
| Durable / its logical share (goal 1.5) | 3.73, 2.15, 1.97 | 1.26, 1.33, 2.93 | | |
| Analyst p99, idle, ms | 2.2, 2.2, 2.2 | 2.9, 2.9, 3.5 | 2.1 | 2.6 |
| Analyst p50, burst, ms | 1.5, 1.5, 1.4 | 3.7, 1.7, 1.9 | 1.4 | 2.0 |
| Analyst p99, burst, ms (goal 20) | 31.1, 22.2, 22.3 | 197, 22.4, 19.4 | 55.5 | 81.9 |
| Close p99, s | 4.7, 4.4, 4.9 | 4.6, 5.3, 5.0 | 4.0 | 4.1 |
| Exposure p99, s | 27.6, 21.3, 27.6 | 4.1, 4.5, 4.1 | 42.5 | 21.3 |
| CPU for a file, ms | 0.75, 0.78, 0.78 | 55.7, 41.0, 46.2 | 1.43 | 4.34 |
| Peak memory, GiB | 15.3, 15.4, 15.3 | 17.3, 17.7, 17.3 | 17.1 | 23.1 |
| Write amplification | 2.16 | 1.26 | 4.06 | 1.83 |
| Read amplification | 0.50 | 0.01 | 1.71 | 0.28 |
| Cold read-back, s | 16.4, 15.9, 16.7 | 4.6, 5.1, 5.2 | 18.0 | 19.0 |

The first `large` run was the machine's first run. `rewrite` took 1.86 times its create burst (38.4 s). The first four bursts of
`steady` were durable in 5.2, 7.5, 8.2 and 5.1 s, and left 1.3, 2.6, 3.7 and 6.0 GB unprotected.

## What limits them

The device's counters, sampled every 2 s, show it busy for 80 to 100% of each burst, in two phases. It writes 1.3 to 2.4 GB/s for the
first 12 to 16 GB, then 0.4 to 0.5 GB/s for 4 to 18 s, and then alternates. A plain writer sees the same slow phase
([053](053-huge-page-buffers.md)), but how much of it a run meets varies: the probe took 14 to 38 s for the same bytes, while `small` stayed within 2 s.

- **`small` and `large`.** The slow phase takes a quarter to a half of the time. In the fast phase the probe reaches 2.3 to 5.6 GB/s, and the
  window costs 13 to 27% ([054](054-disk-window.md)). Paced resync also reads half of `small` back from the disk.
  The times are no better than those of [004](004-baseline.md): 30.7 to 39.8 s and 11.5 to 21.8 s for `baseline`, and 31.2 to 34.1 s and
  10.7 to 12.1 s for `8ef6e65`. Those ran on another machine of this kind, not alternately with these. Scale 1 was not run without the window.
- **Analysts.** In the slow phase the minimum window and one batch take about 14 ms. A smaller minimum was not tried.
- **`rewrite`.** It reads 1.7 bytes for each written one, and the disk was in its slow phase for most of the burst, which follows
  the create burst at once.
- **`steady`.** With compaction yielding, write amplification fell from 3.22 to 1.45 in one run, and was 1.83 here, where the clock also covers the
  backlog of the earlier bursts. Wrong guess: that hardly shortened the last burst (19.7 s before, 17.0 and 17.3 s now). It ran at 0.4 GB/s
  throughout. The backlog rose with each burst, so five bursts do not show that it is bounded.
