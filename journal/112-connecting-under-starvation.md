# Connecting on a starved host

## Problem

Five first connections of the 30-minute black-box run failed at a load average of 500 to 600 (journal/110). `connect_timeout` is
10 s, and they failed after 39 to 47 s, so those processes had hardly run.

## Causes

1. The RPC layer counts silence in intervals, so a stall of the caller blames nobody. But the deadline of a shard call and of a
   connection was read from the clock. A first connection takes at least five turns of the event loop. A process that is
   scheduled every few seconds reached its deadline although every answer had arrived at once.
2. The handshake had to finish within one silence timeout of 2 s. After that the connection was closed and a new one started from
   nothing, so a node that needs longer was never reached, and each attempt added to its load.

## Options

| Option | Outcome |
| --- | --- |
| A longer `connect_timeout` | Rejected. It moves the threshold, and delays the error for a wrong address. |
| Timeouts on a clock that counts a stall of the process as at most 1 s | Chosen for the first cause. It costs one timer a second for each connection object. |
| A silence timeout that doubles with each attempt at one node, up to 8 s | Chosen for the second. A call to another leader does not extend it. |

`tests/unit/node/connection_test.cc` has a simulation of each cause.

## On real processes

A client that was stopped for 15 s in the middle of its handshake connected. Two black-box runs with 45 nodes and 42 clients confined to one core of a
host with a load average of 40 to 110 (120 and 240 s; 50,848 requests) had no violation. The failed run's logs are gone,
so the two causes are inferred from the code and its timings.
