# The baseline, and the first speed work

## The baseline

Tag `baseline`, commit `ee1b22c`: the first version that ran both bursts at 1,000 processes and verified them
after the server loss.

`ridge bench checkpoint --workload small|large --window 2M`, on an idle 32-core virtual machine, alternating with
commit `8ef6e65`. Each cell has the three runs in order.

| | `baseline` | `8ef6e65` |
| --- | --- | --- |
| small: durable, s | 39.8, 30.7, 38.9 | 26.2, 26.3, 28.0 |
| small: protected, s | 39.8, 30.7, 39.0 | 31.3, 31.2, 34.1 |
| small: `disk_limit_s` | 31.1, 25.8, 25.4 | 29.7, 32.0, 36.1 |
| small: CPU for a file, µs | 736, 597, 659 | 643, 586, 609 |
| small: peak memory, GB | 17.4, 17.9, 17.5 | 21.9, 22.3, 21.8 |
| small: exposure p99, s | 4.5, 3.8, 4.1 | 23.2, 23.2, 25.3 |
| small: disk reads / logical bytes | 0.05, 0.04, 0.04 | 0.22, 0.23, 0.22 |
| large: durable, s | 19.6, 11.5, 21.8 | 12.0, 10.7, 12.0 |
| large: protected, s | 19.6, 11.5, 21.8 | 12.1, 10.7, 12.0 |
| large: `disk_limit_s` | 9.6, 20.4, 22.2 | 20.0, 21.9, 21.0 |

The first and third baseline runs waited 71 and 170 s for the host's CPUs, against 8 to 29 s in the others. So only
the gain in `small`'s time to durable is clear of the noise; the rest lies within the baseline's range.

The probe is the least stable figure: the same 32.7 GB took 18.0 to 41.4 s in nine runs. `large` beats it, which
means that it understates this disk at times. Why is not known. The disk seems to slow from about 1.1 GB/s to 0.35 GB/s
after some 30 GB of new blocks.

## What each change gained

Single runs on a busy machine, `small` at scale 0.3 to 0.4 with all 1,000 processes. Memory is repeatable; CPU and
times are not.

| Change | Result | Kept |
| --- | --- | --- |
| None: first profile | Page faults were a third of the client and storage CPU. Every page that a burst touches for the first time costs about 6 µs here, so memory is CPU. | |
| The generator keeps 2 MiB in flight, not 8 | Peak memory 27.1 to 13.6 GB (the first at scale 0.4, the second at 0.3), storage CPU 484 to 306 µs. This is the load, not the system, so both sides above use it. | Yes |
| No copy into the resync cache; one reused batch buffer | Storage memory 9.1 to 8.1 GB. No measurable CPU change. The two were not measured apart. | Yes |
| Transparent huge pages (`thp:always`) | Memory 12.5 to 27.4 GB, storage CPU 320 to 367 µs. | No |
| A cheaper move of `ByteChain` (4% of storage CPU); a vectorized generator (19% of client CPU) | Client CPU 136 to 156 µs before and 118 to 122 after, in the table above. | Yes |
| Pacing resync behind writers ([071](071-resync-pacing.md)) | Durable falls from 1.00 to 0.82 to 0.84 of protected. It costs 19 s of exposure, 4 GB of cache and rereading a fifth of the data. | Yes |

The first reused buffer was rewritten while the simulated disk still held its bytes. It is now reused only by its
sole owner.

## What limits it now

- **Durable.** Pacing holds resync to 31% of the writers early in the burst. But about two thirds of the copies are
  done when the last writer ends. The likely cause is that a shard whose own clients have finished stops pacing; it has no signal of other
  shards' writers. Not yet tried: such a signal in the workers' replies.
- **CPU.** The profile is flat: system calls and wake-ups are 26 to 30% in every role, and no function is above 6% on the
  servers. With 1,000 processes each wake-up carries few requests. The same metadata code costs 25 µs for an empty
  file when batches are large, and 190 µs here.
- **Analysts.** 600 targets each have a write in the one device queue, and none can see the others.

## Unit size

A unit is at least 8 KiB. By arithmetic for the `small` sizes at 8+2, a minimum of 4 KiB stores about 1.35x with up to
ten requests for a file, 8 KiB about 1.55x with about five, and 64 KiB nearly 3x with three. Not measured.
