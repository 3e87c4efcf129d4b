# A healthy client lost its session

Found by a model that did not write the code.

**Symptom.** A running mount lost its locks and its unlinked open files while a replica move was pending, or beside a slow metadata disk.

**Cause.** Keep-alives went to the replicas that the map intends, which need not include the leader. A thread dropped the reports for a
group that was blocked in a read.

**Fix.** They also go to the last leader that answered, and to all nodes after one unanswered round. A blocked group handles its reports
when the read ends.

**Test.** `test_mount_sessions.py`.

**Cost.** More keep-alives while a shard has no leader. Not measured.
