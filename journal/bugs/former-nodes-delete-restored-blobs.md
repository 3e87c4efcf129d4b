# Metadata nodes from before a restore deleted its blobs

- **Found by** a model-run check of 0.5.0.
- **Symptom.** After a restore at new addresses the former nodes started again, their trash expired, and restored files became unreadable.
- **Cause.** A target obeyed each deletion with a server key.
- **Fix.** A target with a restored map refuses a deletion whose map epoch lags by over 1,024 (`protocol/deletion_fence.h`). A new field for the incarnation was rejected: it could be sent only after `upgrade finalize`, and the former nodes may run 0.5.0.
- **Tests.** `RepeatedRestore.TargetsRefuseTheDeletionsOfEarlierIncarnations`.
- **Cost.** During the upgrade of a restored cluster, upgraded servers refuse the deletions of metadata nodes of 0.5.0, so space returns only after those are upgraded. Former nodes that are configured with the new addresses can get the new map, and [need another rule](former-nodes-use-the-restored-map.md).
