# A sole node's old disk waited for a storage disk that had been replaced

- **Found by** a model-run review of the code.
- **Symptom.** The shards waited for the former target, and its server exited with "newer than the metadata".
- **Cause.** Only the next incarnation accepts unknown targets, and it waited for the answers of all known ones.
- **Fix.** While the root group knows that its disk is old, such a registration waits, and declares the replaced target lost. Without that knowledge it is still refused: a disk from before all replacements would otherwise have no target left to ask.
- **Tests.** `OldSoleVoter.AcceptsAStorageDiskThatWasReplacedAfterTheCopy`.
- **Cost.** None known.
