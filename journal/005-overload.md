# Busy servers that looked dead

## Problem

The first full `large` run wrote and protected everything, and then failed its read-back: 719 reads gave up after
30 s, each with "no response for 2 s" from five or six servers that were running. `small` passed, and so did `large` at half
of the scale.

## First guess: hedging

Reads were hedged after at most 700 ms. With 400 readers on one disk every read took longer, so every read also
started a reconstruction, which reads eight units. That was a real fault. The cap is gone, the delay follows the mean
latency, and hedges come from a budget of 10% of the bytes read. But the next run failed in the same way, 597 times.

## Second guess: TCP memory

`nstat` showed no drops and no memory pressure during the read-back.

## Cause

Sampling the kernel wait channels showed up to 404 event loop threads in `blk_mq_get_tag`. A direct read that is
submitted inline blocks `io_uring_enter` when the device's queue is full. The server then answers no pings, the
client marks it as suspect and reads through parity, and the queue gets longer.

Every submission now has `IOSQE_ASYNC`, so a kernel worker waits instead. The next run verified 15 GB in 10.6 s. The
workers are about 4% of the CPU of a `small` burst.

No test reproduces a full device queue; the `large` benchmark at scale 1 does.
