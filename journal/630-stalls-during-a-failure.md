# 630. Stalls of jobs during a failure (H12)

## Problem

[115](115-failover-time.md) measured one library request. A system call of a mount is a chain of requests, some between shards, and each
link found the failure for itself. `scripts/measure-stalls` showed up to 3.4 s for a metadata node, against a goal of 2 s.

## The parts

| Part | Before | How we knew | Change |
| --- | --- | --- | --- |
| The followers' detection and the election | 1.0 to 1.4 s | The code; the stall after a kill | None. A shorter timeout would cause elections on a loaded host |
| The same if the leader can send but not receive | 1 s more: it sent heartbeats for 1 s, and only then did the timers start | 2.4 s and 3.4 s for `block-input` | 1 |
| Each process that still caches the old leader | 1.2 s of silence from its own first call, even long after the election | 2.44 s, or twice 1.2 s, for immediate closes; 1.2 s for calls that began after the election | 2 |
| The search | Up to 250 ms of backoff | The code | 3 |
| The new leader's wait for the leases of mounts | 1.5 s after the election | 2.5 to 2.9 s with `--leases` | 4 |
| A silent rack | 0.42 s for each of its servers that a write met | 0.75 to 0.82 s, and hits until the root group had marked the rack | 5 |

Ancestor copies, content and range leases, quota polls and TLS handshakes were not timed separately. With the changes, the longest call is within 0.4 s of the election timeout's range or of the lease wait.

## Changes

1. **Overlapping timeouts.** After 5 ticks without a quorum's reply, a leader's heartbeats restart the followers' timers at 1 to 5 ticks instead of zero.
   A follower still needs 5 of its own ticks without a heartbeat, and a leader that hears replies again resets the timers.
2. **Evidence instead of a timeout.** While a call is overdue, its process asks one other replica, and follows that answer to a node that says that it serves the shard.
   Only then is the call cancelled. An overloaded leader therefore loses no request, and nobody reports "no leader". The overdue age rises with the median latency, so overload starts few watches.
3. **A replica holds a repeated `FindLeader`** until its answer changes. So neither the watch nor the search polls.
4. **The lease wait starts at the last round.** A client extends a lease only with a reply that a quorum has confirmed, by an entry or a read round. One member of that quorum votes for the next leader.
   So each vote says how long ago the voter last saw a round, and the new leader counts from the latest. A restart, an override and a deposed leader count as a round.
   This needs the leases' existing bound on clock rates, now for the voters too. Nothing else uses that time.
5. **A silent server makes its domain suspect** for 5 s. That only orders the choices within a placement group, so it divides no stripe.

**Found by `--failover`, in 1 of 600 seeds.** A leader that was cut off from its group only still told searches that it served. A lease holder's poll went back to it, and the new leader
waited out that holder: 2.6 s. A leader that has stopped sending now denies it, and the first answer of a search stands.

Rejected, by reasoning: shorter silence timeouts, which abandon the requests of a loaded leader; an election as soon as a connection is refused, which does not help the slower faults;
and pushing leader changes to all clients, which costs messages for each idle mount.

## Measurements

The longest system call in seconds, one run for each figure, on 32 cores shared with compilers. "Before" is 17adfa2a at a load average of 51 to 71. "After" had 86 to 275,
and its first run lacked the fix that `--failover` found. Healthy periods had calls of up to 0.2 s at a load of up to 120. The changes were not measured one by one on real processes; the planted bugs show that 1, 2 and 5 are each needed.

| Metadata node | Killed | Paused | Cut off | Cannot receive | Cannot send |
| --- | --- | --- | --- | --- | --- |
| Default, before | 1.31 | 2.44 | 1.23 | 2.36 | 2.44 |
| After | 1.07, 0.95 | 1.09, 1.42 | 0.86, 1.33 | 1.34, 1.36 | 1.24, 1.75 |
| 240 shards, before | 1.48 | 2.47 | 2.47 | 3.42 | 1.32 |
| After | 1.31, 1.42 | 1.56, 1.40 | 1.40, 1.46 | 1.63, 1.52 | 1.27, 1.35 |
| Leases, before | 2.78 | 2.85 | 2.49 | 2.68 | 2.56 |
| After | 1.48, 1.52 | 1.55, 1.53 | 1.54, 1.65 | 1.59, 1.79 | 1.55, 1.62 |
| Leases and 240 shards, after | 1.48 | 1.59 | 1.53 | 1.56 | 1.53 |

| Storage | Killed | Paused | Cut off | Cannot receive | Cannot send |
| --- | --- | --- | --- | --- | --- |
| One server, before | 0.08 | 0.45 | 0.41 | 0.43 | 0.47 |
| After | 0.08 | 0.08 | 0.46 | 0.09 | 0.42 |
| A rack of 4, before | 0.07 | 0.69 | 0.82 | 0.42 | 0.44 |
| After | 0.15 | 0.44 | 0.46 | 0.46 | 0.47 |
| A rack of 10, before, at a load of about 120 | | 0.75, 0.76, 0.82 | 0.49, 0.44, 0.44 | | |
| After, at the same time | | 0.44, 0.47, 0.46 | 0.46, 0.47, 0.45 | | |

Below 0.1 s, no write met the server. The 1.65 s with leases began 2.9 s after the fault, at a load of 216, and was not diagnosed.

`fault_simulation` saturates the disks. Its longest request of any kind, in virtual seconds, with seed 1 and without that fix:

| | `meta-kill` | `meta-pause` | `meta-isolate-from-group` | `meta-block-input` | `meta-block-output` | `pause` |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1.28 | 3.35 | 2.03 | 4.00 | 3.26 | 0.64 |
| After | 1.39 | 1.34 | 1.34 | 1.48 | 1.34 | 0.70 |

**Overload.** Five metadata nodes with 240 shards, 12 servers, 16 copies and 24 busy loops shared two cores for 30 s. Neither build had an election or a failed copy, in two alternating runs each.
The CPU time of the extra task and timer in each call to a shard was not measured.

## Limits

- A handover to the preferred leader still waits 1.5 s if mounts use leases, because the old leader's last round is recent. The first version of `--failover` met that in 2 of 200 seeds, and blamed a rack.
  The old leader could recall its leases first. That was not built.
- A process with only long polls on a node still needs 1.2 s of silence.
- The load is small files at a fixed pace. Saturated disks and 2,000 mounts were not measured on real processes.
