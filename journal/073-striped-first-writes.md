# Striped first writes, or whole chunks that resync stripes

## Problem

Until its parity exists, a striped chunk depends on up to eight servers, and it costs the writer up to eight requests.
A whole chunk depends on one server, but resync must write it again.

## Measured

`ridge bench checkpoint --ec 8+2`, alternately without and with `--client-setting unstriped_below=9000000`. Each cell
has three runs in order. `large` ran at scale 0.15 on an otherwise idle 32-core virtual machine, and `small` at scale 0.07
on one with a load average above 100.

| Burst | First write | Durable, s | Protected, s | Exposure p99, s | Write amplification | CPU for a file, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `large` | Striped | 3.12, 2.95, 2.74 | 3.13, 2.97, 2.76 | 0.5, 0.5, 0.5 | 1.26 | 33, 34, 31 |
| `large` | Whole | 5.94, 5.51, 6.16 | 5.96, 5.54, 6.20 | 1.9, 1.6, 3.2 | 2.27 | 46, 40, 41 |
| `small` | Striped | 2.01, 1.76, 1.78 | 2.44, 2.06, 2.05 | 1.0, 0.9, 0.7 | 1.77 | 0.60, 0.59, 0.62 |
| `small` | Whole | 1.66, 1.35, 1.51 | 2.52, 2.17, 2.33 | 1.7, 1.6, 1.7 | 2.64 | 0.55, 0.54, 0.57 |

`scripts/measure-burst-loss DIRECTORY small|large [unstriped_below=9000000]` destroys one of 40 servers halfway through
a burst. Nine alternating runs on the busy machine, with the pacer of `3ad9f8d` ([071](071-resync-pacing.md)):

| Burst | First write | Files lost | Mean |
| --- | --- | --- | --- |
| 50,000 small files | Striped | 1163, 1611, 186, 196, 732, 1196, 517, 1075, 648 | 814 |
| 50,000 small files | Whole | 269, 708, 419, 579, 619, 368, 433, 443, 592 | 492 |
| 400 large files | Striped | 0, 0, 4, 0, 2, 0, 1, 0, 2 | 1.0 |
| 400 large files | Whole | 0, 1, 1, 1, 2, 0, 0, 2, 0 | 0.8 |

We expected whole chunks to lose an eighth as many large files. The counts show no difference: each file depends on
fewer servers, but is exposed three to six times as long.

## Decision

Striped is the default: large files are protected twice as fast, and small ones 3 to 12% sooner. Whole chunks make
small files durable 15 to 23% sooner and lost 40% fewer of them, with a wide spread, so they stay behind
`unstriped_below`.
