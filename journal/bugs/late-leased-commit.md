# A commit that had timed out overwrote a later change

## Problem

Found by reading. A mount's commit under a range lease times out, and the mount discards its buffers. It then answers the recall or
releases the lease, and another client changes the file. If the commit was only delayed, it still has a valid incarnation, and is applied
without a recall.

Only `acknowledged_sequence` refused such a request. The answer to a recall does not carry it, a keep-alive does not store it, and it does
not advance past an older mutation that is still running.

`RangeLeasing.CommitThatTimedOutIsRefusedAfterTheAnswerToARecall` holds the commit in a one-way partition, while the mount's other requests use a relay.

## Fix

- Each mutation lists the abandoned ones above `acknowledged_sequence`. The shard stores a refusal for each.
- After a leased commit with an unknown outcome, the client repeats an empty mutation until one succeeds. Until then it answers no recall
  of a range lease on that shard, releases none, and its keep-alives end no open.

The common case has no further message or byte.

| Rejected | Reason |
| --- | --- |
| The shard checks that the commit's range is still leased | The mount may have leased it again after the other client's change |
| The answer to a recall carries the acknowledgement | It is no transaction, so a failover forgets it |
| A leased commit never times out | `fsync` would hang for the whole outage |
