# Local clusters: addresses and process identity

## Problem

Tests start many clusters at once, kill nodes and restart them minutes later on the same address. Later
invocations of `ridge local` must find the processes without a supervisor, on a host with 32,768 pids where one
benchmark starts 1,000 processes, so pids are reused quickly.

## Addresses

| Option | Verdict |
| --- | --- |
| Port 0, and publish the result | Ephemeral ports: an outgoing connection can take the port of a stopped node. Metadata threads also need consecutive ports |
| Probe free ports on 127.0.0.1 | Races between the probe and the bind, and another cluster takes a killed node's port |
| A host-wide registry of port ranges | Needs a shared writable file, and cleanup after a cluster directory is simply deleted |
| A random address in 127.0.0.0/8 for each cluster | Chosen. No coordination; two clusters collide with probability 1 in 16 million |

Only the last was built. Ports are still probed once, because a wildcard listener of another program occupies
its port on every address.

## Process identity

A pid file alone can name an unrelated process. The record also has the start time and the boot id, and signals
go through a pidfd that is opened before the record is compared, so nothing can change between the check and the
signal. A copy of the cluster directory would pass that check and control the original's processes, so the record
includes the inode number of its directory. A lock held by the node was the alternative; it leaves a window
between the spawn and the lock in which `down` misses the process.

## Readiness

`up` polls until every replica has caught up and every target answers, and fails at once, with the last line of
the log, if a process exits. `start` cannot require that: after all metadata nodes were killed, the first one to
start can never serve alone. It waits 30 s, 5 s or 0.2 s, by how many metadata nodes run, and then only warns.

Formatting runs in child processes, in parallel, so that the caller never has RocksDB's background threads.

## Measurements

32 cores, shared with compilers (load average 160 to 220), one run each:

| Command | Time |
| --- | --- |
| `up`, 600 storage and 5 metadata processes: new; restart | 9.1 s; 8.2 s |
| `down` of those | 0.5 s |

With a load average near 20, `up` of 16 and 3 took 0.7 s.

## Bug found

The first real cluster never became ready: the leader of every group stepped down after two seconds. The session
service and the replica service had the same route number, defined in two headers, and the one registered later
replaced the other.
