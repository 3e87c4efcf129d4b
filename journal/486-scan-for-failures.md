# 486. A failure has its own scan

## Problem

A shard ran one pass over its target index at a time. A restart's pass visits every blob of the restarted targets and waits for their answers,
and a failure's repair began only after it. Its steps also edited each file, which raised the p99 of `stat` from 1.2 to 33 ms.

## Decision

Failed targets have a second pass with its own stored cursor, which asks no server. The routine pass reads 32 KiB of records in a step instead of 512 KiB,
and if it only verifies, it edits only the chunks whose blobs are missing or have returned.

Rejected, by reasoning: a pass for each target, because a staggered restart would read each file once for each of its servers; and a `resync wait`
that ignores the routine pass, because it would call files protected whose blobs are gone.

## Limits

The map does not distinguish corruption from a restart, so a corrupt blob's repair can still wait for one routine pass.
[580](580-fair-queues.md) has the effect on the latency of requests.
