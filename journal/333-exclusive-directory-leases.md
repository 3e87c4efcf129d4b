# Exclusive directory leases

## Problem

A new file takes three durable steps in series. Journal 262 bounded the gain of sending the create with the commit at 20 to 66%, with a
prototype that had no lease and no fault handling. This is the complete design, behind `-o deferred_creates`.

## Why it cannot be the default

docs/mount.md promises that a create is durable when it returns, and that any later lookup sees it, also while a mount is paused. An `open`
that sends nothing cannot keep either. A killed mount takes the name with it. A paused one must either block every other client in
the directory without a bound, or let them miss the name. No recall protocol changes that.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| Which creates | All; those without `O_EXCL` | Without `O_EXCL`. The model's `BUG_DEFER_EXCLUSIVE_CREATE` shows two winners after a timeout |
| Readable descriptors | Take a content lease on a file that does not exist; exclude them | Excluded. A write-only file has no pages, so its inode id may change |
| The lease | A protocol of its own; a flag on the lease of the absent names | The flag. It uses the same holder, recall stream and list of unfinished recalls, and adds no message |
| The recalling request | Runs, and hides its reply, as for other leases; waits before it runs | Waits, in the queue of the intent locks. Its result depends on the holder's creates |
| The holder's own listing or `rmdir` | Flush in the client; recall | Recall. The client cannot know that a rename replaces that directory |
| The directory's attributes | Covered; not covered | Not covered, or every path walk through the parent would recall the lease |
| Reserved ids after a failover | Store them; create by name with a new id | By name. A lost race needs that path anyway |
| A late create whose name is taken | Fail; replace; open and truncate; open | Open. Replacing or truncating would destroy what the winner's `close` confirmed |
| `fstat` | Send the create; answer in the mount | In the mount, because stdio and Python call it before the first write |

## Checks

`specs/exclusive.pml` has five variants that must fail. The random simulation catches `exclusive-lease-not-recalled`,
`release-before-deferred-create` and `late-create-replaces-file`. 3,000 seeds of `--fault pause` missed the last one, so the workload now cuts
a holder off itself.

## Its own gain

The set-up of journal 332, `small` through 24 mounts on 4 busy cores, one run each:

| Variant | Protected, s | CPU of a file, ms | FUSE requests | Sends | System calls |
| --- | --- | --- | --- | --- | --- |
| Neither | 4.00 | 1.57 | 9 | 9.0 | 72 |
| Deferred creates | 3.47 | 1.34 | 8 | 6.8 | 59 |
| Batched steps | 2.77 | 1.08 | 9 | 3.6 | 55 |
| Both | 2.53 | 0.97 | 8 | 3.0 | 45 |

Of the jobs of G20 it helps only the one with a temporary name: `posix_burst` creates with `O_EXCL` otherwise, an overwrite creates nothing,
and a shared directory has no exclusive holder. On an idle machine with 8 cores, 64 ranks on 8 mounts published 2,370 to 3,130 files a second with
it and 2,180 to 2,590 without, in six runs each with medians of 2,920 and 2,390. With one rank on each mount there was no gain above the noise.
