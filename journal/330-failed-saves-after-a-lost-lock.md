# A failed save of a client that has lost its lock (W9)

## Problem

The lock fence of journal 161 also refused the request that marks unreported bytes as lost. So a program that lost its lock and
then exited left only a line in the mount's log.

| Option | Verdict |
| --- | --- |
| Send the mark without the fence | It carries the generation at the time of the failure, so it would destroy what the next owner has saved. This is the planted bug `mark-ignores-next-lock-owner` |
| Mark only if nobody has saved the file since | Hides the failure in the usual case, where somebody waited for the lock |
| A second kind of record that only lists the file | Readers would get old bytes without an error, and operators would need a command that dismisses it |
| Mark as of the last generation that is known to precede the loss | Chosen. The result is that of a save under the lock whose blob was then lost |

That generation comes from the reply to the lock request, and from each later change that the fence admitted. The generation of
the open would not do: saves between the open and the lock would count as newer, and hide the failure.

## A sibling

Any late mark extended a file that another client had truncated meanwhile. The layout now has the generation of its last
truncation. A mark from before it covers only the older bytes that remain.

## Left

A merge gives all its bytes the newest generation. If another client saves part of a chunk, and resync merges it before the mark
arrives, the shard cannot tell the two kinds of bytes apart, and spares them all. Only the log and `Client::close()` then report
the failure. A hole that the next owner punched is not spared.

This gap is easy to reach. A truncation to under half of a small file causes a merge, and so do two saves before the first is protected.
The unit test met the second case once late redundancy waited for the next mutation (journal 332), and now waits for protection
between them. That avoids the gap and does not close it. Closing it needs a merged layer to keep the generations of its ranges.
