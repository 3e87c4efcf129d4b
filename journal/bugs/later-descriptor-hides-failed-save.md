# fsync of a later descriptor hid a failed save

Found by a model-run check of the released programs.

**Symptom.** `fsync` succeeded on a descriptor that was opened after the failure, although no call had reported that failure. The checkpointer of PostgreSQL syncs the writes of other processes that way.

**Cause.** A handle saw only the failures since its open.

**Fix.** The first sync of a handle that is opened while a report is owed returns the failure. That does not count as the report. If the writer has already closed the file, only its flag shows the failure.

**Test.** `test_fsync_of_a_later_descriptor_returns_an_unreported_failure_once`.

**Cost.** None.
