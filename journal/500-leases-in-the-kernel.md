# Leases in the kernel

**Problem.** With `-o leases`, a repeated `stat` at depth 7 was 15 FUSE requests and 13 metadata requests, more than without leases. The directories of a
path were not leased, and every reply had a timeout of zero.

## What the kernel does

Read in `fs/fuse/dir.c` and `notify.c` of the 7.x series.

- A timeout starts when the caller runs after its reply. A pause of the mount before its write, or a preemption of the caller, moves the end.
- `FUSE_NOTIFY_INVAL_INODE` without pages takes no lock of the inode, and discards the replies to all earlier requests. It misses an inode that a pending lookup is about to create.
- `FUSE_NOTIFY_INVAL_ENTRY` needs the directory's lock, which a local change holds while it waits for a shard. A pending revalidation holds no lock, and sets its timeout afterwards.
- `FUSE_NOTIFY_INC_EPOCH` is exact, but a failed revalidation calls `d_invalidate`, which detaches the mounts below a directory.
- With `default_permissions`, each use of a name follows a permission check of its directory.
- Times and permissions share one timeout.
- `chmod`, and `unlink` in a sticky directory, check the cached owner without a getattr.

## Decisions

| Question | Built | Rejected, by reasoning |
| --- | --- | --- |
| Revoking attributes | Only a getattr gives a timeout, so one notification is exact, and a recall is answered at once | Timeouts in lookups and READDIRPLUS: one request less, but a recall would have to wait for the callers |
| Revoking names | The recall revokes the directory's attributes. Its next getattr waits until the names have expired, which is 125 ms after /proc shows that their callers have run | The notifications above. Delaying the answer to the recall: a shard's barriers pass in order, so all its changes would wait |
| A pause before the reply | The reply's timeout field is an `iovec` into an AIO completion ring. A poll of a timer overwrites it with zero | The watchdog process: a frozen cgroup stops it too. A timer signal: a stop at the entry of the system call precedes the handler. A `read` of the timer in the same `io_submit`: it needs Linux 6.10 |
| A pause before a notification | The same word holds its code. A late one would discard a current reply, and its caller would check the old mode | |
| A preempted caller | The mount revokes each reply at its nominal end. For a mount that stalls too, the shards wait three periods instead of one | Timeouts within one period: about 100 ms of margin, and many more renewals |
| Ancestors that get new names | A lease on the permissions and the name of a directory, which its entries do not recall. /proc tells a permission check from a `stat` | Only the lease on the inode: each new name would recall all mounts, and send their walks to that shard for 2 s |
| The end of a lease during an idle time | The known directories of the call's path are renewed in parallel | Switching to the [validated walk](471-path-walks-in-the-mount.md): it must see every step, so no timeout may exist meanwhile |

The mount's own changes need the same care, because another client can see one before the kernel has the reply. A changed name blocks its directory until the
caller's next request. A renamed entry keeps its timeout in a directory that may have no lease, so it blocks that one. Two rules keep these waits rare: a
directory that the mount has changed in the last 2 s gets no cached names, and after a wait no file does for 2 s.

**The race of two renames** was detected by two lookups without a getattr in between. Now the kernel can omit that getattr, and the first lookup. A lookup that may be the
second one gets ESTALE, and the retry sees all requests. The first version judged by all names of the last seconds. It failed 14 of 1,000 seeds with ESTALE, for example from `mkdir`, which the
kernel does not repeat. A caller that may be in a rename now waits at its permission check for the recalled names, and those no longer count. So only a call that overlaps the rename is refused.

**A name without its parent's lease.** After a removal the parent's names get no lease for 2 s, so the directory's own lease answers its lookup. The first version did so for ever, and the
kernel never cached that name again. Only the long run of the test with pauses showed it. The shard is now asked again after each renewal of that lease.

The refresher's marker moved from the modification time to the access time, because a `stat` that has just passed the check of its timeout can copy it.

## Measured

One caller at depth 7, with 3 metadata nodes and 3 shards, on a machine with a load of 55 to 125, so elapsed times are omitted. Cells are medians of three runs, each right
after a warm-up: metadata requests; the mount's write calls, which are mostly FUSE replies; the mount's CPU time. Only the first and last columns alternated. The third is the new
build with `parallel_renames`, which turns the timeouts off.

| Repeated call | Default | `leases` before | Directory leases only | And the kernel's cache |
| --- | --- | --- | --- | --- |
| `stat` | 2; 16; 220 µs | 13; 15; 503 µs | 0; 16; 208 µs | 0; 0; 0.1 µs |
| Absent name | 1; 15; 160 µs | 13; 14; 575 µs | 0; 14; 146 µs | 0; 0; under 0.1 µs |
| Open, read 4 KiB, close | 2; 20; 279 µs | 13; 19; 470 µs | 0; 19; 162 µs | 0; 4; 23 µs |
| Python imports from 8 packages | 985; 7,190; 176 ms | 4,920; 6,690; 248 ms | 12; 7,090; 119 ms | 15; 1,130; 29 ms |
| `ls -lR` of those | 744; 9,040; 139 ms | 2,650; 4,300; 130 ms | 0; 8,400; 85 ms | 0; 148; 2.4 ms |
| Create, write, close | 2.3; 23; 932 µs | 18; 22; 1,310 µs | | 2.3; 8.6; 573 µs |
| `stat` after 1 s without calls | 3; 16; 1,250 µs | 15; 15; 618 µs | | 5; 16; 1,720 µs |

The worst of the last column's runs were 73 µs for `stat`, 104 ms for the imports, and 12 requests after the idle second. The first `stat` run probably began before the directories' attributes were leased.
The file of these calls was open on the mount. The build before had no ACLs, for which `ls` asks. Both tree walks are so short that the kernel's timeouts outlast
much of a run; a larger tree costs a lookup and a getattr for each file. The last two columns include the leased listings and the parallel renewal, which were not measured by themselves.

**Checks.** `RIDGE_PAUSE_COUNT=1024 RIDGE_PAUSED_MOUNT_COUNT=16` passed `test_calls_are_current_after_pauses` once. Two further planted bugs were removed, because 600 seeds did not find them reliably: a shard that waits only one period, and a mount that ignores preempted callers (found once).
`specs/lease.pml` does not model the kernel's timeouts.

## Not built

- **Pages for `read`.** Without `FUSE_AUTO_INVAL_DATA`, a cached read checks no timeout, so it would be stale when the mount and its watchdog are frozen. That flag is for the whole connection, and
  [detaches pinned pages](bugs/c1-read-into-mapping.md) at each `stat` after a write. A read-only mount could use it.
- **Listings in the kernel.** `rewinddir` on a cached listing sends no request and checks no timeout without that flag. The mount caches them instead.

## Remaining

- Safety assumes bounds on the preemption of a caller, and a host that is not suspended ([manual](../docs/leases.md#leases-in-the-kernel)).
- On a fully preemptible kernel, a `stat` that is preempted between its check and its copy could return an access time with a marker, which is off by less than 1 ms. No test shows it.
- A `mkdir` by a caller that the mount may not inspect can get ESTALE instead of EEXIST, while another client moves something to that name.
- Changes, and calls after an idle time, cost more requests than without leases, until [655](655-no-extra-requests-with-leases.md).
- A busy mount renews on each shard of its paths four times a second, whatever its rate of calls.
