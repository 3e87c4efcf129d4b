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

## Merged layers

The first version spared every layer that was newer than the mark. A merge gives all its bytes the newest generation, so it hid the failure.
We guessed that this was rare, and only documented it. But a truncation to under half of a small file causes a merge, and so do two
saves before the first is protected. A unit test failed on it, and was first changed to avoid the merge. It is restored.

| Option | Verdict |
| --- | --- |
| Mark all merged bytes | Destroys bytes that another client's `fsync` confirmed |
| A generation for each range of a layer | Grows without a bound, which merges exist to prevent |
| A bounded history of saved ranges in the inode | Chosen. It also spares punched holes. A file that was saved once has none |

If the history is too short, the mark covers the bytes of older layers. If there are none, it appends one lost byte. That lists the file and
destroys nothing, although the later saves may have replaced all of the failed write.
