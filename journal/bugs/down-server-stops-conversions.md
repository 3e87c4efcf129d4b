# One down server stopped the conversions of all rules

Found by a model-run check.

**Symptom.** While a server with single-copy files was in maintenance, no lifecycle rule converted any file, and the other rules reported no cause.

**Cause.** A file whose resync had stalled kept its permit of the shard's window, and its group kept one of the 32 visits.

**Fix.** A file with unavailable bytes fails before it gets new mirrors. One whose resync stalls for 5 s fails and returns its permit, and takes none until resync continues.

**Cost.** Such a file is retried like any failing one, so its conversion can end up to an hour after the server's return. Stalled files can have both sets of mirrors beside those in the window.

**Test.** `RuleConversion.SkipsTheFilesOfADownServer` and `RuleConversion.ContinuesAfterTheFilesInItsWindowHaveLostTheirServer`.
