# Concurrent saves share their recalls

## Problem

A change of a file's size recalls every mount that has it open ([451](451-page-leases-end-with-a-recall.md) says why). N ranks that each extend a checkpoint
therefore caused N² recalls on one metadata thread.

## Design

A file has at most one round of recalls in progress. All changes during it share the next round, and their saves wait for that one. A round
ends when every holder has answered, or after 1 s, so that a slow holder does not delay the recalls of the others. After such a timeout each
save waits for the holders by itself, as before. That also keeps a writer from waiting for its own mount.

## Measured

Metadata CPU for a `pwrite` of 4 KiB beyond the end and its `fsync`, with `O_RDWR`. The ranks start 1 ms apart, for three steps. Single runs at
a load of 100 to 150.

| Mounts | Before | Now |
| --- | --- | --- |
| 16 | 1.25 ms | 1.25 ms |
| 256 | 4.36 ms | 1.60 ms |

The planted bug `save-skips-next-recall-round` was found by the second seed.

## Not solved

Saves that extend the file one after another still cost a recall for each mount. Only the options of 451 remove that.
