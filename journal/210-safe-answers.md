# What "safe" may mean (W2, W3, W11, W14)

## Problem

A layout's stored flags ignore servers that are down, so that a reboot causes no rebuild. `resync wait` read only those flags and the
queue, so it passed an 8+2 file with three dead servers. The same pattern, no evidence of damage taken as evidence of health, was in other places.

| Answer | Fault | Now |
| --- | --- | --- |
| `resync wait` | Ignored down servers and single copies | Probes before it returns, and looks at the chunks on down targets |
| `resync wait DIR` | A file that passed in the first second could be lost by the last | If a target changed during the walk, it waits for the remembered inodes again (8 bytes each) |
| `resync wait FILE` | A repair that was queued during the wait had a timestamp after the barrier, which read as "protected" | Needs no degraded chunk |
| `resync wait`, `repair wait` | A server that failed during the wait was not seen | Repeats the round if a target failed or restarted |
| `status` | "all files are protected" while still counting; hung for 60 s without a shard | `unknown`, and 5 s for each shard |
| `lost list` | Exit code 0 after it gave up waiting for the check of a restarted server | Exit code 1 |
| Metrics | Zero as a lower bound; no alert once a down server had failed; no failed disks | Left out; two alerts |
| Page | `fetch` without a timeout; the chart ignored down servers | Timeout of 12 s; one source for both |
| `policy set`, `mirror create`, `mirror convert` | Omitted options reset the parity or the sync mode | They keep what they do not name |
| A PATH in a mount | Absolute and dangling links were resolved in the store. `rm -r` and `mv` of a local link acted on its target | The kernel resolves links; those two refuse |

## Options

- **Store "down" in the flags.** Rejected: each reboot would rewrite every file of the server twice, through Raft.
- **`describe_layout` for each file of a wait.** Rejected: it doubles the requests of a healthy cluster and needs read permission. The shard
  looks at a file's chunks only while some target is down or unverified. So a wait for a file no longer waits for the scan of unrelated files.
- **Resolve every operand with `realpath`.** Rejected: one serial round trip through the mount for each file. The store's lookup says whether it is a link.
- **Exit with 3 after 10 s if down servers prevent a placement** (the old rule). A reboot would fail the job, so the wait now lasts until the server returns or fails.
- **A stored counter of single copies.** It needs a recount of old stores. Unprotected files that are not queued are exactly those, so the count is derived.

## Checks

The random simulation ends by killing failure domains and reading whatever a report calls safe. The planted bug `wait-ignores-down-servers` is the old behaviour.
`tests/integration/test_safety_reports.py` and the new tests of policies, links and the page fail on 22a004f.
