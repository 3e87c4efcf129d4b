# A fold that was always rejected, and the blobs of abandoned puts

## A file that never converged (P5)

Seed 11574 of the random simulation at 9482175 ended with one pending file. Its first mirror had two layers, and only the newer one had
parity, which its writer had stored ([231](231-writer-resync.md)). Then `mirror set` gave the parity mirror the `nosync` flag, and a fold became due.

Two rules disagreed. `plan_copies()` omits parity that is both incomplete and out of scope. `insert_layer()` rejected any result without
parity that replaced a layer of its generation with parity, as a late result. Workers wrote the fold again and again, and the shard rejected each one.
`mirror resync --only` and repair during a pause also put parity out of scope, so by reading they had the same fault.

| Option | Verdict |
| --- | --- |
| Plan parity whenever a replaced layer has some | Rejected. It would update a `nosync` mirror |
| Protect only complete parity from late results | Rejected. The parity of a busy file is never complete |
| Accept the result if the parity is out of scope and the copy has no later write | Chosen. A new plan would have the same result |

`Editor.AcceptsAFoldThatDropsIncompleteParityOfANosyncMirror` fails without the change.

## Uncommitted blobs 30 s after a pause

`Resync.NothingCommitsAfterAPauseReturns` failed with seeds 1 and 3. The wrong guess was that its 50 extra blobs were the writer's second
copies. A trace of failed puts showed a failover instead: the client and the worker each moved 50 puts away from a slow target, which still stored them.

A target collects such blobs after their grant closes. A client releases its grant after 10 to 15 s. The leader stopped using a grant after 10 s, but left
it open until 20 s after its last use. With the expiry check (5 s) and the collector's interval (15 s), collection took up to 50 s.

The leader's grant now expires when it stops issuing ids, or when its last task ends. That gives 30 s, and the test passes with seeds 1 to 100.
Listing the abandoned puts in the worker's reply was rejected: it would miss the blobs of a worker that crashed.

Left as it is: all disks in that test are equally slow, so the failover gains nothing. The only busy target looks like an outlier beside idle ones.
