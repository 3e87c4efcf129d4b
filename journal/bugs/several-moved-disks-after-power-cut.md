# Two disks at new addresses stopped three nodes after a power cut

- **Found by** a model-run test of [the fix for one disk](moved-disk-after-power-cut.md).
- **Symptom.** No group elected a leader.
- **Cause.** The two nodes knew only each other's stored addresses. Votes and entries also went only to those.
- **Fix.** While a group has no leader, a thread asks the nodes of `meta` for their ids. It redirects all traffic for a stored address to a node that has stored the same one for itself, if that id does not answer there. So neither a restored node with the same id nor a copy beside its running original is used.
- **Tests.** `test_two_disks_move_to_other_addresses_during_a_power_cut`, `MetaMembership.AllDisksMoveDuringAPowerCut`.
- **Cost.** A thread with a leaderless group sends one request a second to each node of `meta`, which must have the new addresses.
