# The benchmark as a site runs it

## Problem

The benchmark ran without TLS and without mounts, on one disk whose own probe varied from 15 to 41 s. It could not show where the software's time went.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| How a mount client keeps files in flight | Up to 8 threads with blocking calls, within the same 2 MiB window | The native depth of about 64 small files: 400 clients would need 25,600 threads, and a host has 32,768 pids |
| Where the mount points are | Temporary directories outside the cluster's | Inside it, the recursive removal after a crash would descend into a live mount |
| Connections and network bytes | The kernel's counters of the network namespace | Counters in each process, which 22a004f would not have. The kernel's include other programs, so the host must be quiet |
| A later burst | `--bursts 2 --idle 130s`. 22a004f closes a connection after at most 120 s, so that leaves it as an hour would | Waiting an hour |
| The stream probe's cipher | OpenSSL's own AES-GCM, as the goals define it | The faster one that the store now uses |

The starting point of all comparisons is 22a004f with only commit 7453922 cherry-picked.
