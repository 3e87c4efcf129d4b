# Several hung disks took all request memory of their server

Found by a model-run check of 0.5.0 on real processes.

- **Symptom.** Beside six hung rotating disks, a put to the server's healthy disk never finished.
- **Cause.** A put held the thread's request memory until it was durable. Each disk admits up to 64 MiB, and the thread stops reading from clients at 256 MiB.
- **Fix.** A disk that has stored no blob for 25 s keeps 2 MiB of that memory. Its other puts are answered with `kBusy`, and so are new ones until a put succeeds.
  Those that have started continue without their request, so they still count in the disk's queue and in `disk_timeout`.
- **Not chosen.** A fixed share for each disk: with 12 disks it is smaller than one batch of a rotating disk, so healthy disks would refuse puts.
  A timeout of 5 s failed `Overload.WriterWaitsForBusyDisks`: slow disks filled with abandoned puts.
- **Test.** `DiskFailure.SeveralHungDisksLeaveRequestMemoryToTheOthers`, `DiskFailure.ADiskTakesLargePutsAgainAfterAStall`, `test_put_reaches_the_healthy_disk_beside_six_hung_ones`.
- **Cost.** The other disks can still wait for those 25 s. A hung disk keeps its queue, outside of the 256 MiB. On a thread with several disks,
  a put behind 2 MiB needs a task, a timer and a few allocations.
