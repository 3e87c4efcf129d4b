# Metrics and the status page

## Problem

Every node must export metrics, but a storage process may have only four threads and 16 MiB when idle, and its
threads share nothing. The page must show 600 servers and work on a network without internet access.

## Options

| Option | Verdict |
| --- | --- |
| prometheus-cpp | Its exposer brings a web server with its own threads, and its registry is shared between threads. Not built |
| One exporter process for the cluster | Nothing to see when the metadata has no leader, which is when replica metrics matter. Not built |
| A coroutine on each node's main loop, with Boost.Beast's parser over the runtime's streams | Chosen. No thread, and on a storage server no timer while idle |

The monitor asks its own node's threads over their RPC ports, so it needs no shared state. The heartbeat request
could not be reused for that: a storage thread registers again when no probe arrives, and scrapes would have hidden
a silent root group. It has a request of its own.

Cluster figures are on a separate path, so that a scrape of the node still succeeds without a quorum. They come
from the code of `ridge status`, and are cached for a second, because each refresh probes every server. The history
uses only the shards' counters.

The port is unauthenticated and on loopback. It checks the Host header, because a web site could otherwise point its
own DNS name at 127.0.0.1 and read layouts through an operator's browser. The page builds all content with
`textContent`, and its content security policy forbids inline scripts.

## Measurements

600 storage and 5 metadata processes, load average above 100, one sample each:

| What | Value |
| --- | --- |
| `/api/overview` with one server down, uncached | 0.31 s, 126 KB |
| Anonymous memory of a storage process after a small burst and a scrape | 3.9 MiB |

`promtool` is only in Debian's `prometheus` package, which starts a service, so it is not in the test packages and
its test is skipped where it is missing. The rules and all three metric pages passed promtool 2.42.
