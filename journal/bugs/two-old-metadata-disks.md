# X7: two old disks of five lost acknowledged changes

Known from the design ([040](../040-restart-rule.md)), and shown by a model that did not write the code.

- **Symptom.** A, B and C commit a change while D and E are down. A and B return with old disks, D and E start, and C stays down. The four elect a leader without the change.
- **Cause.** After 2 s, a restart proof accepted four answers of five.
- **Fix.** It waits for every voter. A node whose disk is empty or whose log is damaged now answers that its log is lost, and only then do four
  logs suffice. A loss then needs three bad disks of five, which leaves no copy to wait for.
- **Why it must wait.** The four have the same disks and messages as after a power failure before the change. D and E cannot have known more, because
  a group of five must commit without two members.
- **Failed attempt.** Requiring five logs. `ReplicaRandomFaults` (seed 9) then never recovered from one empty disk and two restarts.
- **Tests.** `test_two_old_metadata_disks_lose_no_acknowledged_change`, `RaftNode.TwoOldDisksOfFiveWaitForTheMemberThatHoldsTheEntry`, and
  `test_five_nodes_restart_with_one_empty_disk`. The random Raft schedules now have two old disks, but 200 of them did not find the bug.
  A Spin model with two old disks exhausted 4 GB after 30 million states.
- **Cost.** With one node of five down, a simultaneous restart of two or more others stops their groups until it starts, with or without its disk, or until an override.
