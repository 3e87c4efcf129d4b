# Waits for directories starved resync and other users

**Found by** a model-run tester, on 0.5.0. With 192 commands that each waited for 1,250 files, resync fell to 90 files a second.
While a server was down, 32 waits of one user stalled all other users.

**Cause.** Each command kept up to 4,096 requests in progress, and repeated each after a second. The shard evaluated each every 100 ms,
outside the fair queue. 131,072 of them also took all request memory of a thread, which then stopped reading from clients.

**Fix** ([design](../785-waits.md)). An edit of the file or the end of its job wakes the wait. Each evaluation and each page of the scan takes a
turn in the fair queue. A thread keeps a bounded number of waits, with a share for each user. A client repeats 16 pending files at a time.

Waits without a path had a related fault. A shard keeps 256 barriers, and each further wait evicted one. Its command took a new barrier, which covered
later writes and evicted the next. An evicted barrier now stands for the next later one, so its command takes no new one.

**Tests.** `DirectoryWait.RequestsWithoutProgressDoNotGrowWithTheFiles`, `DirectoryWait.ManyWaitsForAShardDoNotCoverLaterWrites` and `DirectoryWait.ShardKeepsAShareOfOneUsersWaitsAndWakesThem`.

**Cost.** While 16 files stay pending, the other pending files are not asked for again. So a loss is reported later,
and a timeout can name a file that has become protected since. A client of 0.5.0 repeats a wait beyond its share without a pause, in the fair queue.
