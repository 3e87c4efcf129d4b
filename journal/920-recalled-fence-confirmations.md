# Recall the confirmations of a fence

## Problem

A shard caches for 10 s that a lock on another shard is not lost. That was safe only because each confirmation renewed the lock for 30 s.
So the fence [depended on clock rates](bugs/fence-confirmation-outlasts-fast-clock.md), and a command [kept the locks of its dead mount](bugs/command-renews-dead-lock.md).

## Options

They were compared by reasoning.

| Option | Verdict |
| --- | --- |
| Divide the timeout by `max_clock_rate_percent` | It would satisfy the simulation, and change nothing for users |
| No cache | A round trip for each change of a mount with a lock. The lock can still be lost between the reply and the transaction |
| Revoke first, and delay the reply until the recall has ended | Each later request for that lock must wait too, also after a failover |
| Recall from all shards, and store nothing | Any shard without a leader would block all locks of dead mounts |
| Store the shards that have asked, and recall from those before the revocation | Chosen |

## Why it is safe

| Case | Rule |
| --- | --- |
| The lock's shard fails over | A confirmation is sent only after the asking shard is in the committed record of the holder |
| A shard asks again during the recall | It gets `kBusy`. So a busy command cannot starve the next owner either |
| The recall overtakes a confirmation | The asking shard discards each reply whose request is older than a recall |
| A deposed leader gets the recall | It answers only after its leadership is confirmed. A later leader starts with an empty cache |
| An admitted change has not yet recalled its leases | The recall waits for the shard's pending lease recalls. Before, the 20 s between the two timeouts hid this |
| The shard forgets old holders | It keeps one that has locks and confirmations, and recalls them in the background |

The confirmations for the holder's own session and for the next mount at its path still renew the lock, so that a job survives the restart of its mount.
The next mount is the session that has last listed the holder, which it does every 200 ms. So clients send nothing new.

## Cost

- One log write for each holder and each other shard that it changes. A mount without a lock sends no fence.
- Taking the lock of an expired holder costs one parallel round to those shards, and waits for their pending lease recalls. While one has no leader, the request waits, and fails after 60 s.
- Format version 6 has two new requests between shards, and a new field in the holder's record.

## What still depends on a clock

A mount checks the fences of reads once a second, and that check renews the lock for 30 s. A read changes nothing, so it has no recall.
