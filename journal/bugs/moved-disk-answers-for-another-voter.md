# A moved disk declared another voter's log lost

- **Found by** a model-run check of [the search for moved disks](several-moved-disks-after-power-cut.md). The bug is older than that search.
- **Symptom.** Five nodes restart with two old disks, and two have exchanged their addresses. If the only current disk starts some seconds after the others, acknowledged changes are lost, although the witnesses know the old disks.
- **Cause.** A node answered every handshake for another id as a lost log, because a replacement has a new id. Four logs of five then sufficed.
- **Fix.** It gives no such answer if one of its groups has that voter at this address, and this node at another.
- **Test.** `test_old_disk_moves_to_the_address_of_a_voter_that_is_down`.
- **Cost.** If that voter's disk is really destroyed, it counts as silent, so the groups wait 30 s for the witnesses. A moved disk whose thread shares no group with that voter still answers for it.
