# One implementation for commands on files

## Problem

About twenty commands take a million paths, must keep thousands of requests in flight so that they batch, and
must say exactly what they did when they are interrupted. Names are arbitrary bytes.

## Decisions

**Interruption.** Cancelling a coroutine is safe, but a cancelled mutation may still take effect, so the report
would be wrong. Each mutation holds a `FileBatch::Job`. A stop request blocks new jobs, waits for the count to
reach zero, and only then cancels the listing and the input. `rm -r` uses the same walk in postorder instead of
the library's `remove_tree`, which can only be cancelled. A test interrupts an endless stream of creates and
compares the report with the directory.

**A dead cluster.** Each request retries for 60 s, so a million files would fail for four hours, 4,096 at a time.
After a timeout, the job probes the root group while it still holds its permit, and a failed probe stops the
command.

**Names in JSON.** nlohmann-json throws on invalid UTF-8 or replaces it. Options: a second base64 field, which
every consumer must know about and which leaves `path` ambiguous; or lone surrogates, which Python's `json` and
`os.fsencode` round-trip with no extra code. The second was chosen. Parsers that replace lone surrogates, such as
Go's, must use `find -0`.

**Paths in a mount.** An ioctl or a virtual attribute would need the mount to answer. The source field of the
mount is the path of its configuration instead, so `/proc/self/mountinfo` is enough, and it is what fstab needs
anyway. A path in a mount of another cluster than `RIDGE_CONFIG` names is refused: otherwise `ridge rm /mnt/b/x`
would remove `/x` in cluster A.

**CLI11** splits an operand `[a,b]` into two, gives meanings to `++`, `%%` and `{}`, and leaves the subcommand at
`--`. Those operands can only be relative paths, so they get `./` before parsing.

**File lists.** CRLF, a byte order mark and blank lines are accepted. Trailing spaces are kept: trimming them
would make `rm` remove a different file, whereas keeping them gives an error that shows the name.

## Making a download durable

Files of 16 KiB on ext4, 8 threads, three runs each, on a busy machine:

| Files | `fsync` of each | One `syncfs` |
| --- | --- | --- |
| 1,000 | 0.35 to 0.39 s | 0.04 to 0.21 s |
| 10,000 | 2.2 to 2.8 s | 0.28 to 0.29 s |

`syncfs` is nine times faster, but it also waits for every other program's writes. So up to 256 changed names
are synced one by one, which costs at most about 0.1 s, and more use `syncfs`. One download took two minutes
while the machine was saturated by builds; `syncfs` is the suspect, but that run was not traced.

## Measurements of cp

One file of 3 GB from and to tmpfs, 16 local servers at 8+2, load average about 165, one run:

| Step | Time | Peak memory |
| --- | --- | --- |
| Upload | 2.6 s | 367 MiB |
| `resync wait` | 1.5 s | |
| Download | 5.0 s | 66 MiB |
| Download after wiping two servers; identical | 6.0 s | 129 MiB |
| `server fail` and `repair wait`, 471 MB rebuilt | 4.8 s | |

## Splitting 40,000 files

The goal is 2 s, and it was not met on a machine with a load average of 90 to 120 on 32 cores. 12 servers, 3
metadata nodes:

| Case | Time |
| --- | --- |
| Eight directories with mixed layouts, eight writers, `--json`, history checked (one run) | 6.6 s |
| One directory, two mirrors, no writers, text output (three runs) | 3.2 to 4.2 s |
| The same with `--json` (three runs, at another time) | 6.0 to 6.3 s |

The command itself used 0.6 s of CPU with text output, and 1.3 to 1.4 s with JSON. In one profile the metadata
nodes used 12.9 s, of which one thread had 2.7 s, three times as much as any other. It is probably the leader of
the directory's own shard, which keeps the inodes that were created before the directory was partitioned.

## Wrong guesses

A directory is listed in hash order, so one partition at a time, which looked like the limit of `split -r` and
`rm -r`. A walk that divided the hash range among up to 64 tasks changed nothing in alternating runs: 3.9 to 4.5 s
against 3.2 to 4.2 s for the split, and 3.4 to 4.1 s against 3.7 to 4.0 s to remove 80,000 files. It was not kept.
An idle machine might show a difference.

The recorded-history test of `split` assumed that the n-th write of a file is generation n. An overwrite takes
two generations, one for the truncation and one for the write.
