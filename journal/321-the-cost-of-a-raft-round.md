# The cost of a Raft round (G17, G20, G3)

## Roofline

A lone mutation makes four network hops (client, leader, follower, leader, client) and one synced 4 KiB write, which leader and follower do in parallel. A lookup makes
the same hops, in 0.22 to 0.33 ms on an idle 8-core machine. The write took 0.35 ms in journal 275. So the limit is about 0.6 ms, and a create took 0.70 to 0.87 ms.
Little latency can be removed. CPU can: the three metadata nodes used 0.74 to 1.03 ms for that create, the analyst's 500 reads a second included.

In `small` through mounts with five replicas, the transactions are 11% of the metadata nodes' samples. `sendto` is 13%, `recvfrom` 4%, applying entries 10%, and the
hand-off to io_uring's worker with its write 8%. For a lone create, 53% is the kernel, and 23% is task switches and wake-ups.

Already in place: one message and one sync for all groups of a thread, the commit index inside the next append, acknowledgements inside replies, and zeros ahead
of the log so that a sync needs no journal commit (journal 041).

## Attempts

Idle 8-core virtual machines, TLS, data on disk, three alternating runs. Each column adds one change. Each cell has the median latency in ms, then the metadata CPU
for a file in µs. A machine's speed varies by a third from run to run.

| Load | a6c5cae | Lazy sort (2c7a129) | Apply by the tick, read cache | Spare followers (c25a60a) | Inline submission |
| --- | --- | --- | --- | --- | --- |
| 1 client, 3 replicas | 0.71-0.87; 738-1030 | 0.81-0.83; 824-960 | 0.79-0.86; 783-985 | 0.71-0.82; 564-663 | 0.63-0.69; 500-586 |
| 1 client, 5 replicas | 0.77-0.82; 1135-1251 | 0.69-0.88; 1006-1306 | 0.71-0.83; 1026-1215 | 0.65-0.71; 711-801 | 0.55-0.74; 514-793 |
| 16 clients, 3 replicas | 1.69-1.82; 397-423 | 1.64-1.82; 388-419 | 1.64-1.77; 382-409 | 1.66-1.76; 356-403 | 1.54-1.67; 330-364 |
| 16 clients, 5 replicas | 1.8-2.4; 459-577 | 2.1-2.4; 497-557 | 2.0-4.0; 483-761 | 1.7-2.9; 370-567 | 1.7-3.2; 385-612 |
| `small` through 32 mounts, tmpfs, 5 replicas: CPU | 461-569 | 442-500 | 433-549 | 409-521 | 435-521 |

- **Spare followers.** A follower that a commit did not need gets its entries once a tick. That saves a quarter to a third of a lone round's CPU, and 0.1 ms with five
  replicas. It costs tail latency: with 16 clients and three replicas, p99 went from 3.8-4.3 to 4.2-4.9 ms, and the run from 1.81-1.95 to 1.92-2.06 s.
- **Apply by the tick** has no gain above the noise here.
- **Inline submission** of the log write, without io_uring's worker thread, gains another 0.1 ms. It was a one-line experiment, and is not kept: it blocks the event
  loop while the device's queue is full (journal 005).

Wrong guess: that spare followers would save 40% under load too. They save 10% or less, which is within the noise. Rounds are fuller there, and cheaper rounds probably
become more rounds, as in journal 041. In the same runs, a later program whose mounts batch their creates and saves took the last row to 363-389 µs.

Found in a simulation's log: the bound on retained entries could drop those that a spare had yet to receive, so a healthy follower needed a snapshot. Compaction now keeps them.

## Not built

| Option | Why not |
| --- | --- |
| Delay a round so that it fills | It saves CPU only where metadata nodes share their cores with clients, and adds latency everywhere |
| Confirm reads with only a quorum | A read would wait for one chosen follower instead of the faster of two, and the analysts' p99 is a goal |
| One sync for all threads of a node | It adds two hand-offs between threads to each round |
