# A failure that `cat` reported destroyed saved bytes

Found by a model that did not write the code.

**Symptom.** `exec 3<>file; cat source >&3` past a quota printed the error, yet the file's earlier bytes were marked as lost.

**Cause.** A `close` counts as a report only in a process that opened or wrote the file. Writers were known by their lock owner, which a copy
request does not have.

**Fix.** A copy records its process, whose next close of any file supplies the lock owner. A copy that reports a failure also waits until the
discarded bytes have left the pages, as `write` does. That wait has no test of its own.

**Test.** `test_close_after_a_copy_to_an_inherited_descriptor_reports`.

**Cost.** One read of /proc for each copy request, and for each close while a copier has closed nothing yet. Not measured.
