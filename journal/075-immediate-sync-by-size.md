# Delayed or immediate sync, by file size

## Problem

Delayed sync costs a task and a second commit for each file, which matters for small files, and a second transfer of the
data for parity, which matters for large ones. Immediate sync makes the writer wait for the redundancy. A size threshold
might get the better half of each.

## Measured

`ridge bench checkpoint`, alternately; each cell has three runs in order. The first four rows ran at scale 0.15 on an
otherwise idle 32-core virtual machine. The others ran on one with a load average near 100, where only CPU and memory
are dependable: `small` at scale 0.07, and `steady` (5,000 small and 100 large files) at 0.1.

| Burst | Immediate for | Durable, s | Protected, s | CPU for a file, ms | Storage memory, GiB |
| --- | --- | --- | --- | --- | --- |
| `small -N 2` | None | 3.18, 4.40, 2.44 | 3.53, 5.75, 3.35 | 0.40, 0.61, 0.35 | 2.7 |
| `small -N 2` | All | 5.13, 4.95, 3.59 | 5.14, 4.96, 3.60 | 0.45, 0.46, 0.29 | 1.2 |
| `large`, 8+2 | None | 3.12, 2.95, 2.74 | 3.13, 2.97, 2.76 | 33, 34, 31 | 1.9 |
| `large`, 8+2 | All | 3.63, 2.48, 2.75 | 3.64, 2.49, 2.76 | 29, 23, 23 | 0.9 |
| `small`, 8+2 | None | 2.01, 1.76, 1.78 | 2.44, 2.06, 2.05 | 0.60, 0.59, 0.62 | 0.7 |
| `small`, 8+2 | All | 1.68, 1.54, 1.57 | 1.69, 1.55, 1.58 | 0.36, 0.40, 0.37 | 0.4 |
| `steady`, 8+2 | None | 0.77, 0.56, 0.67 | 0.89, 0.56, 0.68 | 1.15, 1.07, 1.01 | 1.3 |
| `steady`, 8+2 | Below 1 MiB | 0.68, 0.59, 0.51 | 0.69, 0.60, 0.51 | 0.78, 0.75, 0.67 | 1.3 |
| `steady`, 8+2 | Above 1 MiB | 0.65, 0.63, 0.60 | 0.66, 0.64, 0.61 | 1.00, 0.91, 0.93 | 0.9 |
| `steady`, 8+2 | All | 0.54, 0.53, 0.60 | 0.54, 0.53, 0.61 | 0.66, 0.60, 0.61 | 0.7 |

We looked for a crossover size and found none. The layout decides. With a second mirror, immediate sync makes writers
wait 13 to 61% longer. With parity alone it is about as fast or faster at both sizes, because delayed parity is written during
the burst anyway. The CPU gain comes mostly from small files, and the memory gain from large ones.

## Decision

Delayed stays the default at every size. It is the behaviour that `--sync delayed` names, it wins for mirrors, and a
writer sends each byte once. These runs were on loopback, so they do not show what 25 to 70% more bytes cost on a client's
network link.

A directory with parity alone, whose clients have bandwidth to spare, should use `--sync immediate`. `immediate_below`
takes most of the CPU gain for few extra bytes, and `immediate_above` most of the memory gain, so both stay as client settings.
