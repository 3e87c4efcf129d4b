# Purges of small files blocked a large write forever

Found by a model that did not write the code, before the release of [the fix for slow links](enospc-beside-trash-on-a-slow-link.md).

**Symptom.** A copy of 32 MiB to a full pool was still blocked after 200 s, while another client created and removed a file of 1 KiB every 100 ms. 0.5.0 gave ENOSPC after 60 s.

**Cause.** Each round of purges restarted the retry period, however little space it freed.

**Fix.** Purges restart the period of a stripe at most 16 times.

**Cost.** A writer whose space other writers take in 15 rounds, and for another 60 s, gets ENOSPC although the trash is not empty.

**Test.** `TrashSpace.PurgesOfSmallFilesDoNotBlockALargeWriteForever`.
