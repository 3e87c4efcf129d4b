# Fewer metadata requests for a small file

**Problem.** A file should cost its shard a create and a commit. With ranks that do not move in step, `ridge.requests` showed two more: 0.75 releases of a range lease, and 0.2 to 0.3 commits of a late copy.
On one overloaded host the replies arrive together, and both are rare. The set-up is the sparse one of [805](805-walk-steps-without-handlers.md), with 4 ranks on a mount and 15 ms between a rank's files.

## The late copy

The commit follows the first copy's reply. If the second copy's reply comes later, the file is stale, and a second transaction adds that copy.
[231](231-writer-resync.md) rejected a wait, because `close` would depend on the slower server. A bound that depends on the shard limits that.
A chunk of up to 256 KiB waits for a quarter of the duration of the client's last commit, and at most 25 ms. With commits under 8 ms it does not wait, because the shard then has time.

| For a file | Late commits, before | After | The mount, µs, before | After |
| --- | --- | --- | --- | --- |
| Without the limit of 8 ms | 0.21, 0.25 | 0.04, 0.06 | 1,612, 1,868 | 1,466, 1,728 |
| With it; 16 ranks, and commits near that limit | 0.10, 0.24, 0.21 | 0.05, 0.16, 0.13 | 1,504, 1,366, 1,271 | 1,453, 1,234, 1,336 |
| A simulation with commits of 50 ms, 20 files | 0.6 | 0 | | |

With commits below the limit, 0.3 remain, as before. The second row also has the other changes of 805. Without the limit, a lone writer used 4% more CPU time in three runs. At full size a commit took 43 to 79 ms.
**The cost** is up to a quarter of a commit for each small save, while the shard is slow and the second copy's server is slower than the first's.

## The first write

The first write to a file that the mount has created no longer reads the caller's registers for `RWF_APPEND`. The create's lease shows that offset 0 is the end.
That removes one of four reads of `/proc`. It was not timed alone.

## The release

A release that finds no request to its shard within 5 ms is sent alone. A prototype waited for as long as the file's commit had taken, up to 100 ms.
That left 0.35, 0.37 and 0.33 releases for a file instead of 0.76, 0.77 and 0.76, and the mount used 1,862, 1,824 and 1,537 µs instead of 1,953, 1,956 and 1,652.
A mount that stops within that time delays the file's next writer until its session expires. The prototype was not tested, and is not part of the product.
