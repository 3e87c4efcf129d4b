# Failure detection: the root group probes

## Problem

The root group must notice dead, paused and half-connected servers and hung disks within seconds, but never blame a
server for a slow sync or a descheduled process, because 1,000 processes share one disk and 32 cores. `ridge status`
and `ridge repair wait` must not report a server as fine just after it was killed. The options were compared by
reasoning; only the chosen one was built.

## Direction

| Option | Outcome |
| --- | --- |
| Servers send heartbeats | Rejected. A server whose port is unreachable still looks healthy, figures are up to one interval old, and after a root failover every server has to find the leader before a grace period ends. |
| The root leader probes | Chosen. A probe takes the path that clients take. A status request can probe everything first and be current in one round trip. A new leader needs no grace period. The message count is the same. |

The root group does not probe failed targets, so destroyed servers cost nothing. A thread that has no probe for
5 s registers again, which is how a failed target comes back.

## Verdict

A deadline since the last answer would mark every server down after a pause of the leader itself. The rule is a
count instead: three failed probes in a row. The failure delay likewise counts timer intervals. It is saved in eight
steps: kept only in memory, a root failover every few minutes would postpone repair forever. Probe results are
committed without waiting, so a slow sync on the leader delays no probe.

## Mass outage

| Option | Outcome |
| --- | --- |
| Never fail targets while many domains are down | Rejected. If the servers really are gone, repair would need an operator. |
| Run the failure delay 12 times slower | Chosen. It still ends, and stragglers of an outage that is resolved have used up little of their delay. |

## `server fail` on a running server

The first rule, "a failed target that answers is up", would undo the command within seconds. Making it permanent
would break "a paused server's files recover when it returns". The target is held failed only if it answered at the
time of the command, and only until it restarts.

## Map distribution

Followers long-poll for the entries after their epoch and wait 100 to 200 ms after each change, so a burst of
changes costs each follower at most ten requests a second. A read of the map reads the header key, which every change
writes; it therefore waits for uncommitted changes but otherwise needs no disk. In the simulator, 600 servers that
start together with the metadata nodes are all up after 0.38 s of virtual time and 1,201 epochs.

With real processes (`ridge local up --storage 600 --meta 5`, one run on a shared 32-core machine with a load average
above 100): ready after 3.1 s, or 1.6 s on a restart; `ridge status` takes 0.14 to 0.18 s; a wiped metadata node is whole
again after 1.7 s. Idle, a storage process uses 0.4 ms of CPU a second, and the five metadata nodes 0.44 cores together.
No target was marked down after the first start.
