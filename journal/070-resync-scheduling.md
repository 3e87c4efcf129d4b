# Resync scheduling

## Problem

A burst makes hundreds of thousands of files stale. The shard must start each resync while the data is still in
its holder's memory, use memory that does not grow with the backlog, not refold a hot file at every commit, and
tell `resync wait` exactly when everything saved before the call is protected, while writers continue.

## Decisions

**A cursor for each queue section, fed from memory while it keeps up.** A new entry goes straight into a small
buffer if nothing is unread, so a shard that keeps up never scans. Positions only grow, so a scan never crosses
erased keys. Keeping a requeued file at its old position, to preserve its age, was rejected on paper: it moves
the cursor back over those keys. The entry has a separate `pending_since` instead.

**Parked files are sections of the same queue.** A set in memory would grow with the number of lost or
unplaceable files, and `wait` needs their counts after a leader change.

**`wait` counts, it does not scan.** A barrier copies the section lengths. Each change of an entry whose
`pending_since` is before the barrier adjusts the copy. A pass takes its timestamp when it starts, not when it
ends: a write during the pass and before the `wait` call is not covered by that pass. A barrier lives in memory,
because a later barrier on a new leader covers more.

**Deferral looks at the chunk's shape.** A whole write starts at once. A chunk with gaps waits for the file to be
idle, so 20 records written out of order over 2 s are folded once (the test
`AChunkThatIsBeingFilledIsFoldedOnce` checks the bytes). A fixed delay for all would lose the holder's cache
in the main job.

## Measured

32 cores and one disk, shared with other builds and tests (load average 100 to 250), so times are noisy.

| Run | Result |
| --- | --- |
| `bench checkpoint --workload small -N 2 --scale 0.08`, before pacing | Protected 23 ms after durable (2.95 s; disk limit 2.52 s) |
| The same, `perf` of the metadata threads over the whole run | Dispatch 4.8%, tasks and their commits 4.2%; socket writes 20%; kernel wake-ups and switches 17% |
| 480,000 stale files of 2 KB on 16 servers, resume, a burst of 40,000 more, one server destroyed | The backlog drained in 4.0 s. A metadata node used 279 to 287 MiB before and 271 to 346 MiB after |
| The same | 25,514 files were listed as lost, none of the 40,000 that were protected. In one tree of 40,000, exactly the 1,451 listed files failed to read and no other differed |
| `mirror split -r` of 40,000 files without writers, 16 servers | 1.5 s |

## Bugs found

- Queue ages first came from the wall clock. Set back by an hour, it would have deferred a hot file for an hour.
  Timestamps now follow the monotonic clock within a term. Found by reading.
- A hot, unplaceable file changed in every attempt, so it ran out of attempts and was parked as "retrying", and
  `wait` would never have said 3. An attempt that fails after a later write is now final. Found by reading.
- The model test found that `repair wait` never ended in 2% of seeds. A truncated or patched copy had lost a unit
  that no read needs and nothing can rebuild, and while paused the plan was empty. The plan now writes that copy
  anew. In 1 seed of 400, a blob that a restore had left in two layers was rebuilt from the layer without a source.
- Rebalancing moved nothing: the worker chose the target that the blob was leaving. The request now names
  excluded targets.
