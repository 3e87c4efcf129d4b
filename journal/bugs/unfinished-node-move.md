# A move that the kernel did not make gave EINVAL and a wrong `..`

Found by a model that did not write the code.

**Symptom.** Another client moves a directory that this mount has open.

1. If its new path was looked up beside an unrelated rename, a valid rename of its former parent into it gave EINVAL from then on.
2. If the kernel had cached the new name for another directory, so did that rename, without any concurrency. `..` also stayed the former parent.

**Cause.** `DirectoryNodes::begin_move` recorded the destination before the kernel had moved the node, so [the cycle check](rename-into-moved-directory.md) missed the kernel's nesting.
In case 1 the kernel could not take its rename mutex. In case 2 the lookup was a revalidation, which moves nothing: the kernel drops its entry and repeats the lookup. The mount took that for a failed move, and never tried again.

**Fix.** A node has both parents as ancestors until its move is confirmed. If the thread's next request is the same lookup, the move is cancelled and tried again.
The retry after a failed move begins with a getattr instead, unless the kernel caches the directory's attributes. So with leases, the move to a name that may be cached suspends that caching for 2 s.

| Rejected by reading | Why |
| --- | --- |
| Restore the earlier parent if the move is not confirmed | No request confirms a successful move after an `O_PATH` open, so the check would miss the opposite nesting |
| Try again after each failure | The kernel retries once. A second failure would reach the caller as ESTALE |

**Later.** A rename still gave ESTALE if the mount was paused for over 2 s during it. [That is fixed](cycle-check-misses-nestings.md).

**Tests.** `test_mount_move_beside_rename.py`, `test_mount_move_to_cached_name.py`, `test_mount_moved_differential.py`, `DirectoryNodesTest`. The planted bug is `outdated-cycle-not-detected`.
