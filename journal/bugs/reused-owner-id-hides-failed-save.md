# A process that never wrote a file took the report of its failed save

Found by a model that did not write the code.

**Symptom.** A shell's children wrote to its log. After a failed save, another child closed that descriptor and ignored the result. The bytes were neither reported nor marked, in 7 of 10 rounds.

**Cause.** The mount identified writers by their FUSE owner id. That derives from the address of the descriptor table, which the kernel reuses.

**Fix.** The process id must match too.

**Test.** `test_close_with_the_owner_id_of_an_ended_writer_reports_nothing`, which failed before.

**Cost.** One read of /proc for a handle's first write, and whenever the writing thread changes. Not measured.
