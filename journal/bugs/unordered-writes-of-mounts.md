# Parallel HDF5 and ROMIO lost a rank's data on two mounts

**Found by:** a model that did not write the code, with the real libraries and no fault. It showed in three ways:

- Default parallel netCDF-4 kept fill values in place of one rank's data, in 12 of 20 files.
- ROMIO's data sieving restored the earlier bytes of another rank's block, in 10 of 30 files.
- Open MPI's atomic mode read old bytes after a barrier, every time.

**Cause:** these libraries rely on POSIX's order of calls that have returned. A write stayed in its mount's buffer, and the later save won.

**Fix:** [write claims](../../docs/leases.md#range-leases), which use the recalls of content leases.

**Incomplete at first:** a second tester showed that `truncate` by path and appends recalled nothing, and that a resumed mount used its expired claim on the whole file.
Letting an only writer buffer after 3 s of an outage failed too: a third tester lost a synced write just after a partition. Its calls now wait for the shard.

**Rejected without a trial:** saving each write while a file has two writers, because each save is a layer, a log write and a recall of all other mounts.
Ordering saves by the time of the write, because a barrier is faster than clocks are exact, and sieving would still read old bytes.

**Cost:** two requests for each file that a mount opens for writing, of which the open waits for one. With several writers, one request for each `read` and `write`.
On four mounts of a loaded machine, interleaved writes of 4 KiB took 9 times as long, of 64 KiB 2.8 times, and of 1 MiB 1.4 times (medians of five runs).
Six mounts made 6,900 small appends a second instead of 150,000, and 670 instead of 30,000 beside `fsync` (one run each).

**Tests:** `test_mount_write_order.py`, whose tests failed without the fix, and the simulated `WriteClaiming.*`, with random calls on three mounts across failovers.

## The late save of a silent mount

A silent mount's claims end after 3 s, and its late save replaced what others had written and synced meanwhile.
Waiting for it would stop the others for as long as a crashed mount stays down.

**Fix:** the leader records the bytes that another mount claims while a writer is silent, and then saves. The committing transaction refuses
the writer's save of them, and the writer drops exactly those. Its own later claim removes a range from the record, and it gets no claim on the whole
file while it has a record. A buffer with an unclaimed write is never trimmed. Whenever the record is missing, the late save wins as before.

**Rejected by counterexample:**

- Dropping what the save log lists since the claim. The log orders saves, not writes: if the silent mount saves first, the other mount drops its later write
  (`LateSaveDoesNotSupersedeALaterBufferedWrite`).
- Dropping every range that was given away. The claimant may never save. Or it has read the old bytes and writes them back, as data sieving does,
  and the silent mount's data would be lost (`DataSievingDoesNotSupersedeTheWriteOfAPausedMount`).

**Cost:** a refused save is stored twice. A resumed mount sends a request for each call on that file until it closes it, even as the only writer.

**Tests:** `test_later_write_replaces_the_unsaved_write_of_a_paused_mount`, `test_resumed_mount_saves_its_other_bytes_and_its_later_writes`, and
the simulated `WriteClaiming.WritesBeforeDuringAndAfterAPauseTakeEffectInTheirOrder`. All three failed without the fix.

**Open:** [the remaining cases](../../docs/leases.md#range-leases). The record is only in the leader's memory, and ends with the session. Storing it would make claims
log writes, because a record that misses a later claim discards a write that must win. A truncation's request looks like that of a read. Neither change was tried.

**A tester of that fix** found that dropping bytes could split a buffer into more ranges than a layer holds, which failed the whole save. Such a buffer is now saved whole
(`WriteClaiming.ManySupersededRangesFailNoSave`). It also found the further cases that the manual lists, which are open. A program that reads a silent mount's range through a read-only open
or a mapping and writes it back now replaces that mount's bytes, because its call is the later one.
