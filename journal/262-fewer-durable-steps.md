# Fewer durable steps in series for a file

## Problem

A rank waits for the create, the blob, the commit and perhaps a rename. G20 asks for 3x 22a004f. journal 172 bounded the gain of an
asynchronous create only with 400 writers.

## Prototypes

Both are in b8ae971 and were removed in a21ff3c. They implement only the path without faults or conflicts, so they are upper bounds.

| Prototype | What it does | What a complete one would need |
| --- | --- | --- |
| `create-in-commit` | CREATE is answered in the mount with a reserved inode id. `fsync` or `close` stores the blob and sends one create with contents | An exclusive lease on the directory, whose recall flushes the pending creates |
| `commit-with-blobs` | The commit is sent as soon as the targets are chosen, and the save waits for both | A staged commit that readers wait for, a confirmation, and a resolver for writers that die |

Neither can keep the guarantees of docs/mount.md.

- With the first, a create is not durable when `open` returns. If the holder is paused past its lease, two `O_EXCL` opens have both
  succeeded, and one can only fail later, at `close`. Lock files depend on that result. A shared directory has no exclusive holder.
- With the second, the resolver finds a staged commit whose blob is absent. Either the blob never arrived, or the save was confirmed
  and the target has lost its disk. Aborting hides a loss (P1), and applying reports a file as lost that was never saved. Telling them
  apart needs a fence on the target against a late put. The confirmation is also a second metadata mutation for each file.

## Figures

`posix_burst`, 8 mounts, 16 servers on one disk, `-N 2`, files a second. All but 22a004f use TLS. Both machines were disturbed by other
work, and one variant varied by up to 3x. The first table has each variant's best of three runs, and the worst in parentheses.

| 8 ranks a mount | Create | Create and rename |
| --- | --- | --- |
| 22a004f | 5,277 (1,781) | 3,761 (592) |
| Neither (six runs) | 5,163 (1,934) | 3,407 (1,066) |
| `create-in-commit` | 7,028 (2,777) | 4,538 (1,836) |
| `commit-with-blobs` (one run) | 6,126 | 3,708 |

| 1 rank a mount, one run | Create | Create and rename |
| --- | --- | --- |
| Neither | 1,530 | 1,264 |
| `create-in-commit` | 2,546 | 1,512 |
| `commit-with-blobs` | 1,765 | 1,310 |

So the first gains 20 to 66%, and the second 4 to 19%. Removing one of three steps cannot give 3x. The first would help users who need
neither durable creates nor lock files, and would deserve a switch once its lease and its fault handling are built. They are not.

## Kept

- An `open` with `O_TRUNC` is one request instead of a confirmed read and a mutation (3e7d380). Its own gain is below the noise here.
- Creates in one directory overlap (journal 261).

## What limits G20

With 64 ranks on 24 shards nearly every mutation is a Raft round of its own: four messages, three log writes and their wake-ups. The
metadata nodes then use 1.1 ms of CPU for a file with data on tmpfs, the mounts 0.75 ms and the storage servers 0.53 ms, and the median
`open` still takes 4.7 ms. The metadata profile is flat: `sendto` 17%, `epoll_wait` with its task switch 10%, and no function of ours above
4%. That machine was busy, but the cost of a round seems to matter more than the disk. The next attempt should make fewer, fuller rounds,
for example by placing the directories that one mount
makes on a few shards. That was not tried. G20 is missed: on an idle machine, with TLS against 22a004f without, rename and overwrite reach
0.9x, and new files in one directory 1.6 to 1.8x (docs/interface-performance.md).
