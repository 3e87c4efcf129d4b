# An old sole voter's disk served, and the targets collected newer files

- **Found by** a model-run check of the fix in [journal 750](../750-old-sole-voter.md). 0.5.0 has it too.
- **Symptom.** After a power cut, the first node started alone with a disk from its time as a sole voter, and clients created files. Once all nodes ran, 1 to 4 of 8 other files were lost on both mirrors.
- **Cause.** Only a node that was formatted alone waited for the nodes of `meta`, and only at configuration epoch 0. An override, or an address change under 0.5.0, defeated that.
  The old shard then opened grants whose ids the current state had used. When they closed, the targets deleted each blob outside the old shard's bitmap.
  A grant that was open on the old disk does the same without any write, when it expires.
- **Fix.** Every restarted sole voter waits for a majority of `meta`. A replica that an override left behind also names other voters, so only one with a later incarnation or index holds it back,
  and the waiting replica drops the messages of earlier histories.
- **Undone.** For the case in which `meta` shows nothing, commit 764201c7 also skipped grant ids in each term of a sole voter, and reported those and its open grants as not closed for a week.
  The check's script then lost 0 of 8 files instead of 3. But after each ordinary restart of a single metadata node, uncommitted blobs stayed for that week, and 6 of 400 simulation seeds failed with a leak.
- **Tests.** `test_disk_from_after_an_override_starts_first`, `test_survivor_restarts_without_the_destroyed_nodes`, `OldSoleVoter.RestartedSurvivorReplacesTheDiscardedHistory`.
- **Cost.** A survivor that restarts alone needs a shorter `meta` or another override.
- **Rejected, by the code.** Skipping ids without the retention: the skipped grants would count as closed and empty, so the targets would delete all newer blobs.
  The retention of a restore: it would delay the collection of every earlier grant after each restart.
- **What stays.** With an unextended `meta`, the old disk still deletes the blobs that its own changes drop (`test_overwrite_on_a_disk_from_before_the_growth`), and the targets collect newer ones (`known_issue_old_sole_voter_collects_blobs`).
  The targets would have to remember the metadata nodes to refuse that. [Journal 816](../816-progress-on-the-targets.md) does so.
