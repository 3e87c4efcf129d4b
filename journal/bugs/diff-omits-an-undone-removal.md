# `backup diff` omitted a file whose removal a restore had undone

**Found by:** a model that did not write the code.

**Symptom:** a file is created between two backups and removed after the second, which is then restored. The diff of the first
backup exited with 0 and did not name the file, although its restore drops it. An undone rename gave the wrong path.

**Cause:** every removal and rename in the change log counted, also those of a discarded history.

**Fix:** a first pass over the log finds the restores, and so which batches the present state descends from. For files that the
backup lacks, those batches take precedence. Restores by earlier releases do not record their origin, and are not recognized.

**Test:** `DiscardedHistory.DiffNamesFilesWhoseRemovalOrRenameARestoreHasUndone`, which failed before.

**Cost:** `backup diff` reads the log twice; not measured.
