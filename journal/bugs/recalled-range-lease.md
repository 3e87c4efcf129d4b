# A write used a range lease after its recall was answered

**Problem.** Mounts stored into alternate bytes of a mapped page while another mount wrote and synced other bytes of it. An independent tester lost
61 of 400 synced bytes, without any fault. A recall had overtaken the grant for the write, or had arrived while it waited for buffer space.
The mount answered at once, and then committed the write as leased. So the shard did not recall the next holder, whose merged page undid it.

**Wrong assumption.** A commit before the call returns was thought to be enough. That orders plain writes, which overlap in time, but not a read followed by a write.
The simulation had no `modify_bytes`, the only such user.

| Option, compared by reasoning | Result |
| --- | --- |
| Delay the answer until the write is buffered, as `write_at_end` did | Rejected. The buffer space can belong to unleased changes that wait for the recalling mount, so two mounts stall each other |
| Lease again | Rejected. Under contention each grant can be overtaken |
| Wait for space first, buffer without suspending, and commit a recalled write without a lease | Chosen for writes, appends and `write_at_end`. It deletes that delay |

A recall also waits for the inode's lock while a leased append is open, and a throttled append holds that lock. So the write-back check now seals such a buffer once it stops growing.

**Cost.** Not timed. The buffers can exceed their budget by the requests that wait for a lease, whose bytes are in memory anyway.

**Tests.** `test_merged_page_keeps_the_synced_writes_of_another_mount`, `AppendThatWaitsForBufferSpaceKeepsNoRecalledLease`, and the planted bugs
`write-keeps-recalled-range-lease` and `write-at-end-trusts-cached-size`.
