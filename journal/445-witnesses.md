# Service after a power cut that leaves one metadata node dead

## Problem

After a power cut all replicas are recovering, and the [restart rule](040-restart-rule.md) needed an answer from all five. With one node dead, four intact nodes
elected no leader. On 8d5bd20 the jobs of `test_power_cut.py` fail with EIO. The rule was right: a change may be on only the dead node and on two disks that were rolled back.

## Options

| Option | Verdict |
| --- | --- |
| After a timeout, count a silent voter as a lost log | Safe with one old disk. With two it silently loses every change that only they and the silent node had. `BUG_NO_WITNESS` shows that |
| Each leader stores its committed position on targets every second, and the best log must reach it | The first design, rejected on paper. It proves that *some* log is recent, not that a disk is. Two disks from last year pass if a spare follower has the recorded position, and the last second's changes are lost. It also needs a record for each group |
| The leader also stores each voter's position | Finds old disks in busy groups. In an idle group, an old copy has the recorded position until the next change |
| A commit waits for the witnesses | Exact, but it puts a write to a storage disk into every transaction, and the root group would depend on the targets that it manages |
| Each metadata thread raises a sequence on its own disk, and sends it to nine targets | Chosen. It tests the disk, whatever the groups do, and needs no leader |

The cost is nine requests and one small file replacement a second for each thread, and at most one replacement a second on each of nine targets. It does not grow with the targets.
A thread's file has a few bytes for each of its groups. Its effect on throughput was not measured.

## Details

- **Bootstrap.** The witnesses' addresses are in the file with the sequence, and a target answers as soon as its disk is open. An old copy asks its old witnesses, so a change of the set is sent to both sets.
- **An old disk must not raise its sequence** before it has caught up, or a second restart would pass it as current (`BUG_RECORD_WHILE_RECOVERING`).
- **The file lists the logs that are current, with an index of each.** That catches a copy whose log is older than the file. A planted bug that raised the sequence early caused no failure in 100 s of seeds, apparently because
  such a file lists no log. It was removed.
- **Four confirmed logs, not three.** Three would serve beside one old disk, but then one copy from the last 2 s and one of any age would lose changes. The group waits instead.
- **Overrides.** Four disks that a `--sole-voter` override has discarded are current by their sequences, and would elect a second leader. So witnesses also keep each group's highest incarnation.
  If a wrong wall clock gives a later restore a lower incarnation, that group waits for all voters, as before.
- **A witness without a record counts.** Otherwise a cut in a cluster's first second, or storage that loses power before the metadata nodes, could block the start.
- **30 s, not 60 s.** A client's call fails after 60 s, so the longer wait would have failed every job, however short the cut.
- **Reports expire.** A node with the longest log that answered and then died remained the vote floor for ever.
- **A conflict with committed entries deletes the replica** in every incarnation. After the loss of the last 2 s, the fifth node would otherwise return and serve another history.

## Model

`restart.pml` already let a handshake omit any one running voter with one old disk, so that case does not depend on the witnesses. `WITNESSES` adds a second old disk. Four nodes are the smallest group that can omit a voter.
With any two of three disks old, and the confirmation as a step of its own, the search ran out of memory at 34 million states. With fixed pairs it has 5.9 and 3.0 million. A search with a third restart was stopped unfinished, and
five nodes with two old disks were not tried. The simulation covers those: 1,000 seeds of `--power-cut` passed, of which 458 served without the fifth node.

## Time to service

Five metadata nodes and 14 storage servers with TLS, on one machine with a load of about 70 on 32 cores. All were killed, and all but one metadata node and two servers started again.
The time is from that start to a read and then a write.

| Shards | Runs |
| --- | --- |
| 40 | 31.2, 31.5, 31.0 s |
| 256 | 31.3, 31.4, 31.2 s |

## Found by a tester

The sequence first rose only once all logs of a thread were current. With six nodes and one down, the groups without that node served meanwhile, so two
disk copies that were 15 s old passed for current, and a synced write was lost. Now the witnesses judge the disk as soon as one log is current, and the sequence
rises from then on. The other logs are still confirmed only after 30 s. The cost: after a further power cut in those 30 s, they wait for all voters.
The formal model has one group, so it could not show this. Draining targets are now the last choice as witnesses, because omitting them left only eight of nine.
