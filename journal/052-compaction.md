# Compaction, reservations and the resync cache

## Problem

Stored bytes must return to within 10% of live bytes, a full cluster must finish resync and delete, and none of this may
take the disk from a burst. The thresholds come from arithmetic and simulated tests, not from a benchmark of alternatives.

## Compaction

- Holding 9% at all times would rewrite about 11 bytes for each byte freed under uniform deletions. So a busy target
  with free space takes only segments that are half garbage (one byte for each), and an idle one goes down to 9%.
- Even that wrote too much in `steady`, so compaction now yields to a burst for up to 15 minutes ([055](055-bursts-at-full-size.md)).
- Deleting a checkpoint empties whole segments within seconds. A segment is therefore left alone for 2 s after its last
  deletion, unless it is 80% garbage or space is low.
- Padding is garbage too: blobs of 1,500 bytes written one at a time take 2.7 times their size until they are compacted.
- Termination was the hard part. A rewritten segment has padding again, and in a small target that can exceed any
  threshold for ever. The first rule, never to compact the unchanged output of compaction, failed 2 of 1,200 model seeds (77,824
  bytes stored for 60,690 live). Each tiny segment left by a restart becomes a padded batch of its own. Output is now
  compacted again if it has more padding than one rewrite can leave, and the model test checks that compaction ends.

On a real cluster of four servers with two mirrors of `/usr/include`, stored bytes were 1.009 times the referenced bytes.
Twenty seconds after deleting half of the bytes they were 1.005 times what two mirrors need.

## Reservations

The reservation is made where the fresh blob is, while its copies land elsewhere, so it is right only in sum. A fixed
resync reserve on every target absorbs the imbalance.

Releasing it at resync's read would let a client take the space before the copies are written. It therefore lasts 1 to
2 s longer. A client write that needs only that space waits instead of failing, because the space may be counted twice then.

A target cannot tell a paused resync from a blob that resync will never read, so reservations expire after an hour. They are also
lost at a restart. Both can leave resync short of space on a nearly full cluster, until files are deleted.

## Cache

Resync goes oldest first. If the backlog exceeds the cache, evicting the oldest blob evicts each one just before its
read, for a hit rate of zero. Refusing new blobs gives cache size / backlog. Blobs that resync skips would clog such a cache, so they
give way once resync has read a blob that is 10 s newer, and expire after 60 s.

The cache copies each blob. A slice of the receive buffer or of the batch would save the copy, but would keep
an unknown amount of memory alive.
