# Witnesses did not answer after their disks were reordered

- **Found by** a model-run check of 0.5.0.
- **Symptom.** After a power cut with one of five metadata nodes down, the groups waited although all storage servers ran.
- **Cause.** A witness was asked only at the port of the thread that had served its disk.
- **Fix.** The record also has the addresses of the server's other threads. They are asked if the first has no such target. Forwarding on the server was rejected: it needs a table of routes that all threads share.
- **Tests.** `test_witnesses_answer_after_a_reorder_of_their_disks`.
- **Cost.** It needs format version 6. A lower `storage_thread_count` can still remove the first port.
