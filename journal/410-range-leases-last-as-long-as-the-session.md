# Range leases last as long as their session

## Problem

A write claim ended with the content lease, after 3 s, but the shard accepted its writes at any later time. A table of
revocations removed some superseded bytes from such a save, and the manual listed seven cases in which it did not. Only mounts
recalled claims, so a buffered write also landed on top of a later put, and a recall could save half of a long `writev`.
On 0.4.0, the tests of a truncation beside a paused mount, of a saved store, and of `writev` in
`tests/integration/mount/test_mount_write_order.py` fail.

## Design

- A recall waits for the answer or the end of the session. The transaction of each change without a lease makes that check.
- A commit names the session's incarnation at its lease. After an expiry or a restore it is accepted only if the generation is
  unchanged and no other live session has the file open.
- A new leader treats the stored opens of sessions with content leases as leases on whole files. So no stored record was added, and
  the libraries, which never reclaim, are not waited for.

## What reasoning found before any test ran

| Hazard | Rule |
| --- | --- |
| Two mounts each have an unleased change (a mapped store, a truncation) ahead of a leased write in their queue. Each change waits for the other's answer, which waits behind that mount's change | Leased changes always precede unleased ones. A write behind an unleased change is unleased too, and is committed before it returns |
| Recalls of content leases and range leases shared one list of unfinished recalls. A content recall waits for the mount's commit in flight, which can now wait for a range lease | Two lists |
| Waiting for the inode's lock before each answer deadlocks two writers that hold their locks while they wait for a lease | Only the holder of the whole file waits, only with an open append, and it keeps using its lease meanwhile |
| The next `writev` can start as soon as the helper thread has released that lock | The lease is invalidated inside the helper's getattr, under the lock |
| Streaming writers lease again before the last of them has answered, so a put never runs | A recall also covers the range of the request that caused it, and new leases wait for it |
| A failover undoes an expiry after the range was leased to another mount | The reply waits until the last end of a session is committed |
| The mount released a file before its last save, and a stopping mount acknowledged recalls without a handler | The release follows the flush. A client without a handler answers no range recall |

## Options that were not built

- Leasing mapped write-backs before they are buffered: the drop of pages waits for them, and must not need the cluster.
- Recalling on the client before an unleased change, as truncations did: it leaves out the libraries, and has a window before the commit.
- Marking stored opens as writable, so that a dead reader delays nothing after a failover: it changes the stored format for a rare wait.

## Evidence and cost

- Five planted bugs were each found within 60 seeds. A sixth, a leased write behind an unleased change, was not found in 300: the
  simulation's short session timeouts and its tolerance of outages probably hide that deadlock. It was removed, and
  `MountsThatRecallEachOtherDoNotDeadlock` is aimed at that case.
- An open, a write and a close send the same requests as before. A killed or stalled writer delays conflicting calls by about 30 s, not 3 s.
- 2,000 locked writes that alternate between two mounts took 174 s, and 177 s on 0.4.0. Both ran once, at the same time, with a load
  average above 100, so this shows only that nothing waits for a timeout.
