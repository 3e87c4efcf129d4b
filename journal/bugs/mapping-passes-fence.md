# Mappings passed the fence of a lost lock

Found by a model that did not write the code.

| Symptom after the next holder's save | Cause | Fix |
| --- | --- | --- |
| `sendfile` and page faults gave the old holder the new bytes | Only direct reads checked the caller's fences | Page reads check them too |
| A store, an unlock and then `msync` overwrote the new bytes | Fences are chosen at the write-back | The release of a lost lock first writes all dirty pages back |
| A store and an exit marked the new bytes as lost | The mark had the generation at the write-back | It has that of [the last checked page read](refused-store-not-marked.md), or of the mount's last commit to it |

**Test.** The cases `exit` and `close` of `test_second_mapping_removes_no_fence`, and `sendfile` of `test_every_holder_of_a_lost_lock_is_fenced`.
The case `mapping` of `test_daemon_that_lost_an_inherited_lock_is_fenced` now stores before the pause, because a later page fault gives SIGBUS.

That bound still [marked the wrong bytes](refused-store-not-marked.md) in four cases.
