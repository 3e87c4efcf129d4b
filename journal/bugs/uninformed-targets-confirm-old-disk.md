# Targets that never got the index confirmed a sole node's old disk

- **Found by** a model-run check. The case with empty disks was found while fixing it.
- **Symptom.** A server had two disks. One was lost with the metadata disk, and an old copy of that served without a message. The same happened if two of three servers returned with empty disks.
- **Cause.** One target on each of at most nine servers got the index, but the answer of any target counted for its server.
- **Fix.** Every target gets the index. An answer without a record of the group does not count, and a target writes its first record at once. See [journal 905](../905-index-to-all-targets.md).
- **Tests.** `test_old_disk_starts_after_the_loss_of_its_witness_disk`, `test_empty_disks_do_not_confirm_an_old_disk`. `cluster_simulation` has no planted bug for it.
- **Cost.** While a sole voter commits, every target gets one request a second for each group, and writes one small file a second. Replicated groups pay nothing.
