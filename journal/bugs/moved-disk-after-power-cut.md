# A disk at a new address stopped three nodes after a power cut

- **Found by** a model-run check of 0.5.0.
- **Symptom.** No group recovered, although all three disks were current.
- **Cause.** The others sent their handshakes only to the stored address, which only a leader can change.
- **Fix.** A recovering replica uses the address from which the member's last request came.
- **Tests.** `test_disk_moves_to_another_address_during_a_power_cut`.
- **Cost.** None known.
