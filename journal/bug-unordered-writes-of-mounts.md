# Parallel HDF5 and ROMIO lost a rank's data on two mounts

**Found by:** a model that did not write the code, with the real libraries and no fault. It showed in three ways:

- Default parallel netCDF-4 kept fill values in place of one rank's data, in 12 of 20 files.
- ROMIO's data sieving restored the earlier bytes of another rank's block, in 10 of 30 files.
- Open MPI's atomic mode read old bytes after a barrier, every time.

**Cause:** these libraries rely on POSIX's order of calls that have returned. A write stayed in its mount's buffer, and the later save won.

**Fix:** [write claims](../docs/namespace.md#write-claims), which use the recalls of content leases.

**Incomplete at first:** a second tester showed that `truncate` by path and appends recalled nothing, and that a resumed mount used its expired claim on the whole file.

**Rejected without a trial:** saving each write while a file has two writers, because each save is a layer, a log write and a recall of all other mounts.
Ordering saves by the time of the write, because a barrier is faster than clocks are exact, and sieving would still read old bytes.

**Cost:** two requests for each file that a mount opens for writing, of which the open waits for one. With several writers, one request for each `read` and `write`.
On four mounts of a loaded machine, interleaved writes of 4 KiB took 9 times as long, of 64 KiB 2.8 times, and of 1 MiB 1.4 times (medians of five runs).

**Tests:** `test_mount_write_order.py`, whose tests failed without the fix, and the simulated `WriteClaiming.*`, with random calls on three mounts across failovers.

**Open:** a silent mount's claims end after 3 s, and its late save wins. Waiting for it would stop the others for as long as a crashed mount stays down.
Refusing the save needs claims that are stored, like locks. That was not tried.
