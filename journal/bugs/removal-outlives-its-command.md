# rm -r continued without its command

Found by a model-run check of 0.5.0.

**Symptoms.** The job went on after Ctrl-C while the output was not read, after a rename and a rename back, and after the revocation of its key. After a kill it removed files that were created later.
The finished jobs of 64 killed commands also blocked their key for 10 minutes.

**Cause.** By design, a job ran to its end unless a poll cancelled it, and its steps compared only names.

**Fix.** A step lists its page, and then joins the job. The coordinator answers once a poll has echoed a challenge from after that request. So the command was running after each entry that the job removes
was created, as with rm(1), and that needs no clock. A killed, paused, blocked or revoked command sends no poll. After 30 s the coordinator drops the walk, and starts it again at the next poll.
The transaction that renames the root cancels its jobs. Idle jobs have no slot.

| Rejected option | Why |
| --- | --- |
| Cancel the job after a time without polls | It removes later entries until then, and a paused command fails |
| Skip inodes that are newer than the job | It compares the wall clocks of different shards |
| Count polls instead of a challenge | Delayed duplicates could confirm a dead command. A cluster that is not finalized has only this weaker rule |

**Cost.** Each page takes one more request to the coordinator and up to two round trips to the command. The job of a killed command no longer finishes.
The first version also committed a log entry for each page, and removed 4,000 directories with one file each in 2 to 4 times the time of 0.5.0, with three metadata nodes.
Without that entry, six runs took 1.1 to 3.3 s, and those of 0.5.0 between them 0.7 to 1.2 s, all on a loaded host.

**Tests.** `test_removal_ends_with_its_command`, `test_removal_stops_although_its_tree_gets_its_name_back`, and the planted bug `tree-step-ignores-requester`.
The checks that a killed command's job finishes were removed with that behaviour.
