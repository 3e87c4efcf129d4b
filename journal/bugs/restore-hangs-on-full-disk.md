# A restore hung on a full disk

- **Found by** a model-run check of 0.5.0.
- **Symptom.** `backup restore` neither ended nor printed anything.
- **Cause.** The store waits for space, which suits a running node, and the restore retried its writes without a bound.
- **Fix.** A store that is opened for loading reports ENOSPC, and the restore ends at the store's first error.
- **Tests.** `test_restore_fails_on_a_full_disk`.
- **Cost.** None known.
