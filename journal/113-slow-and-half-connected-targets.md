# Slow and half-connected targets

## Problem

A server that was stopped for 1.5 s of every 1.52 s made puts several times slower and was reported as up (journal/180). So was
a server that the root group reaches and clients do not. But in a burst every disk is slow, and that must mark nobody.

## Evidence, compared by reasoning

| Option | Outcome |
| --- | --- |
| A fixed latency threshold | Rejected. A burst exceeds any threshold that is useful at other times. |
| A multiple of the median of all targets | Rejected. Placement is sticky, so many targets can be idle in a burst, and the median is then zero. |
| A synced test write on each disk | Rejected. It adds 600 syncs a second to an idle cluster, and says nothing about bandwidth. |
| Clients report latencies | Rejected. It is thousands of messages a second, and a starved client blames everybody. |
| The probe's round trip and the age of the oldest disk operation, against the upper quartile of the targets with work | Chosen. Both were already in the probe. At most about a quarter of the targets can exceed a multiple of that quartile. |
| Servers probe each other | Rejected for reachability. It costs messages while all is well, and misses the clients' network. |
| A process that fails to reach a target keeps probing it, and reports it | Chosen. It costs nothing without a fault, and the evidence continues after placement avoids the target. |

A verdict only changes preferences. Failing or draining the target would start a repair on a guess, and a cluster with no spare
failure domain would stop protecting files.

## Found on real processes

- The first version sampled each target's last probe of a round. It passed in the simulator and never marked the stopped server:
  the test polled `ridge status`, which adds probes, and the last one fell into the server's 20 ms of running time. A round now takes the maximum.
- The test of racks destroyed two of four racks under 2+1. `unprotected_file_count` counted the files without redundancy while their servers
  were down, and returned to 0 once they were failed, although `ridge layout` said `"protected": false`. The counter now includes them.

## False alarms

Three benchmarks (`large` and twice `small`, 50 clients each) ran in loops for 60 s against 100 servers, all confined to 4 cores of a host with
a load average of 110 to 170. In their 12 bursts the median close took 135 to 662 ms and the slowest 1.8 s. No target was marked. Each burst lasted under 6 s, so
saturation that lasts longer is covered only by the simulations in `tests/unit/root` and `tests/unit/client`.
