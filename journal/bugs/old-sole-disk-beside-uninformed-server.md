# A sole node's old disk served beside a server that had been down

- **Found by** a model-run test of [journal 816](../816-progress-on-the-targets.md).
- **Symptom.** A directory that had been created after the copy could be created again.
- **Cause.** One answer sufficed, also from a target that had received no progress since the copy.
- **Fix.** See [journal 845](../845-sufficient-answers.md), also for the cost and the cases that stay.
- **Tests.** `test_old_disk_starts_with_a_server_that_was_down_since_its_copy`, `OldSoleVoter.WaitsWhileOnlyServersAnswerThatWereDownSinceTheCopy`, `OldSoleVoter.CurrentDiskServes*`.
- **Cost.** After a power cut, a sole node needs most storage servers, or `ridge server fail`.
