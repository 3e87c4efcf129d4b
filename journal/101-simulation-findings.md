# What the randomized simulation found

Seed numbers change with the code, so they are not given.

| Rate | Finding | Outcome |
| --- | --- | --- |
| 7 of 6,000 seeds, with the next row's second case | `-N 3 --ec 2+1` was accepted on three domains, but some files never became protected. Two mirrors can put their data units on domains (A, B) and (B, A), which leaves both units of the third only C. | Fixed: m mirrors of k units need m - 1 + min(k, m - 1) domains. The policy test has the case. |
| 11 of 2,000 | The same dead end with three or more mirrors of different k on few domains, or with a mirror that stays striped after its parity was deleted. | Open. The file is reported as unplaceable and unprotected, and deleting a mirror resolves it. A bound that is always enough would refuse layouts that work for most files, and a full fix must move placed mirrors. The checker accepts only this case. |
| 1 of 6,000 | `fsck` reported garbage on a target that had returned from failed. A shard dropped a deletion for it just after its first full pass, and the second pass comes after 60 to 75 s, but `fsck` waited 45 s. | Fixed: it waits 90 s. Only the simulation's seeds cover this. |
| 1 of 10,000 | Resync stayed paused. The log is consistent with a timed-out copy of the pause request that arrived after the resume. Pause, drain and fail are idempotent, but are not ordered against the requests that undo them. | Open. It needs a copy that is delayed past the operator's next command, and `ridge status` shows the state. The fix is a map epoch as a condition in these requests. The run resets the operator's connections before it undoes its commands. |
| 1 of 6,000 | With four metadata nodes, a disk from before the node joined a group has no replica of it. With a restart of another member the group then waits for an operator. | By design: it is the case of an empty disk and a restart. The faults treat it as such. |
| 1 of 10,000 | One blob outlived all files. A duplicate of a resync request ran again and stored a live blob id on another target, which no deletion names. | Left as it is: shards never send that request twice, and the target's full pass collects the copy within 6 hours. Runs with duplicates restart the servers, which starts that pass, before they require empty disks. |
| 3 of 20,000 | Faults of the run itself. Its last restart did not expect a superblock with bit rot, and the checks could start while messages that a fault had delayed were in flight. | Fixed in the run. |

Seeds 1 to 20,000 pass on commit 612aad9. Seeds 1 to 10,000 reach all 26 counted branches; the rarest, a commit
refused for a closed grant, in 115 seeds. In 358 of them a file is lost and listed, and 41 end with an unplaceable file.

## Sanitizers and fuzzers

- ASan and UBSan found nothing in 700 seeds, the unit tests, and 84 integration tests of commands, faults and mounts.
- `ridge` crashed at start under TSan: the loader calls the resolver of a `target_clones` function before TSan is
  initialized. The attribute is now off in that build. All reports after that were inside RocksDB and the entropy pool of Abseil, which are not
  instrumented, and are suppressed.
- The fuzzers found nothing in 657,000 (messages) and 297,000 (stored files) inputs.

## An independent review of the harness changes

A second reader, who had not written them, read the changes that followed failing seeds. None can mask a wrong read.
All of the remedies were built later: see journals 102, 103 and 105.

| Change | Verdict | Remedy |
| --- | --- | --- |
| Mixed stripe widths may stay unplaceable | Hides a defect. The exemption also covers plain mirrors and stale files | Refuse such layouts or move placed mirrors, then remove it |
| A late pause, drain or fail | Hides a defect | An epoch condition in the request; assert the undo instead of repeating it |
| A stray blob after a duplicated resync request | Hides a small defect, and any dropped deletion in such runs | Deduplicate by `first_blob_id`; remove the restart |
| An old disk with four metadata nodes | The test was wrong, but its replacement is weaker | Suppress restarts only when the old disk lacks a current replica |
| A corrupt superblock | Accepted | Scrub should check superblocks |
| Messages still in flight | The test was wrong, but the wait lowers the fault density | Wait after the faults, and replay the failing seeds |
