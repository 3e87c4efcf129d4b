# Queued directory moves can outlast a simulated client's timeout (open)

Found by simulation seed 9405892 of a85a08a3 (`error without a fault`, method 416), the only such seed of the first 11,000. No answer was wrong, and no wake-up was lost.

**Cause.** A third of the simulated clients have a timeout of 2 s, and the check assumes that no request takes as long without a fault. The lock on directory moves is a queue, so that is no bound.
In the seed, three clients moved directories on slow disks. The rename waited 0.9 s for the shared lock, failed its check there, and waited 1.3 s for the exclusive one.
Meanwhile, four exclusive attempts of other moves ran. Two of them measured a tree for a quota, which took about 0.5 s each. The rename was decided after 2.3 s.

**Why it is open.** The check is too strict here, but an exemption for renames would also hide a lost wake-up, such as [this one](closed-writer-wakes-no-waiter.md), which takes 2 s too.
A replacement has to show that the lock was in use during the whole wait.
