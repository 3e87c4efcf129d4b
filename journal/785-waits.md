# Waits under overload

The options that were rejected here were compared by reasoning, and not built.

## Waits for resync

A wait had three costs: 10 evaluations and one request a second for each file, and request memory. Waking the waits removes only the first.
2,000 jobs with 4,096 pending files each would still send 8 million requests a second.

| Option | Outcome |
| --- | --- |
| One request for a list of files, or for a tree | It needs a new format version, so clients would keep the old path too |
| Longer requests | They hold the request memory, and a wait notices a stopped server later |
| A window for all requests that shrinks without progress | A protected file would wait behind pending ones, and a short timeout would name it |
| A window of 16 for repeated requests only | Chosen. Each file gets its first answer as before, and that request also expedites it |

A user may keep as many waits on a thread as are still free. One user gets half of the 32,768, two get a third each, and a further user finds room without any eviction.

A wait no longer asks every 100 ms for a position among the expedited files. So that queue grew from 1,024 to 8,192, two commands' windows. It was ordered by inode id, and is now first in, first out.

Waits do not count as client activity. Otherwise one waiting command would cut the scans, on which it may depend, to a third of the thread.

## Moves between quota trees

The report named the discarded lookups. Keeping them would not have sufficed: each move also ends all reservations, and the sender's backoff grows to 250 ms.

| Option | Outcome |
| --- | --- |
| Discard only what a move affects | It needs new fields, and still starves the users of the tree that the moves enter |
| Use a lookup or a reservation for 0.3 s after a move | A tree could exceed its quota after the move has returned |
| Run the request again on the shard | A write is consumed by its first attempt, and each request would pay for a copy |
| The next move waits for the requests that need a lookup or a reservation | Chosen. It waits only for those that it finds at its arrival, so moves do not starve either |
