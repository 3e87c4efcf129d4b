# Gaps in the simulation

## Harness changes of journal 101

| Change | Now |
| --- | --- |
| Exemptions for unplaceable files, late commands and stray blobs | Removed, with the defects (journals 102 and 103) |
| No restarts during `old-meta-disk` with a spare node | Restarts are allowed in 70% of these faults. The disk is then rolled back unless the node may have joined a group since the snapshot |
| Each `delay-messages` fault waited for its messages | One wait, after all faults. The seeds that had failed no longer exist, because the code has changed |
| A corrupt superblock | Each scrub rewrites it from memory. Reading it would check the page cache |

The regression tests of the rearrangement, the dropped deletion, the conversion and the superblock were each run without their
fix, and failed.

## Additions

Locks, a metadata node that joins or is removed, a new storage server, the power loss of a rack, the loss of whole
domains in the last check, and the change log.

| Found by | Defect | Fix |
| --- | --- | --- |
| 1 of 1,500 seeds | A metadata node that had no map yet answered a relay request with "no method", which reached the application | It answers `kUnreachable`, which is retried |
| 1 of 1,500 seeds with the change log | `fsck` reported expired blobs of the change log as leaked, although only a full pass deletes them | It skips them |
| 1 of 26,000 seeds with leases | A client whose timeout was shorter than the long poll for recalls stopped polling, so changes waited for its leases to expire | It polls again after a timeout |
| 1 of about 25,000 further seeds | The same wait, after polling had ended while a new grant was in flight | Each request that may get a grant extends the polling |
| Reading the root group's requests for late copies | A delayed registration of a replaced metadata node displaced its running successor at the same address | The successor is probed first |

One such wait remains. A client that cancels the request with its first grant never learns that it is a holder. The simulation's
clock margin makes that wait 2 s, which equals its shortest client timeout, so a seed can fail with "error without a fault". With
no faults, and leases and that timeout for every client, 2 of 7,000 seeds did, both with cancelled operations. Letting
that request outlive its caller was tried and not kept: the seeds with any such wait only fell from 155 of 7,000 to 10 of 1,000, so
another cause remains unknown.

## A planted bug that is seldom caught shows a weak check

| Planted bug | Caught at first | Change | Then |
| --- | --- | --- | --- |
| `no-lock-fence` | First by seed 759 | A lock holder is sometimes cut off for about one session timeout | 7 of 200 |
| `unordered-operator-commands` | By seed 5, and after an unrelated change by none of 3,000 | `duplicate-messages` also pauses and resumes resync | 7 of 120 |
| `reply-before-recall` | 3 of 1,080 | Lease holders read just before a change and at its acknowledgement, not only at random times | 7 of 200 |

The early catch of the second was wrongly taken as a high rate. Measure the rate: `scripts/simulate --bug NAME --seed-count 300`.

## Sanitizers

An instrumented Python module needs the sanitizer's runtime in the interpreter, so sanitizer builds link their own from
`libpython`. Without `llvm-symbolizer-19`, TSan's suppressions for RocksDB match nothing, and one run gave 246 reports.

| Run | Commit | Result |
| --- | --- | --- |
| ASan and UBSan: unit tests, 300 seeds, both fuzzers, and 263 integration tests with those of C, Python and mounts | 4827f65 | No report |
| TSan: the runtime and RPC tests, and 147 integration tests of C, Python, mounts, copies, durability, monitoring and backups | 1a4c648 | No report |
| Fuzzers for 400 s each: 16.8 million messages and 2.3 million stored files | 7e0ec17 | No failure |

All new messages and the change log use the one codec, so no new decoder needs a fuzzer of its own.

## 100,000 seeds

On d63012f, seeds 32163 and 50439 failed. Traces of both show polling that ended while a grant was in flight. With that fixed, in
5499585, all pass.

| Branch | Seeds that reached it |
| --- | --- |
| all copies rearranged | 1,004 |
| blob committed after its target restarted | 48,798 |
| blob repaired or moved | 47,214 |
| blob written to another target | 43,339 |
| commit refused for a closed grant | 1,071 |
| conflicting log entries dropped | 6,941 |
| damaged blob found | 7,969 |
| directory partitioned | 49,375 |
| duplicate resync request refused | 8,038 |
| grant queried during a deletion | 8,284 |
| leader elected | 100,000 |
| lease recalled | 61,875 |
| leases of an earlier term waited out | 31,354 |
| lookup answered from a name set | 25,440 |
| membership change committed | 21,927 |
| mirror could not be confirmed | 2,679 |
| mirror split off | 21,616 |
| outdated operator command refused | 7,143 |
| parity of older contents rejected | 5,251 |
| prepared transaction resolved by a query | 9,375 |
| read answered from a lease | 58,889 |
| reconciliation found a missing blob | 9,982 |
| restarted replica adopted a fence term | 100,000 |
| restarted replica readmitted by the leader | 39,016 |
| resync result overtaken by a write | 56,195 |
| retry answered from the stored result | 31,272 |
| segment compacted | 99,486 |
| session expired | 29,039 |
| snapshot sent | 33,336 |
| sweep deferred | 68,996 |
| torn record dropped | 2,959 |
| two-phase commit decided | 100,000 |
| uncommitted blob collected | 66,665 |
| unit rebuilt from parity | 68,289 |
| writers held for a conversion | 4,842 |
