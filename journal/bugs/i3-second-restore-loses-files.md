# I3: a second restore lost files

Found by a model that did not write the code. Restoring a newer backup within `--keep-newer-blobs`, or the same one after lost servers had returned, lost files.

**Causes.** The first restore deleted blobs that it no longer needed: those of an abandoned upload, and those that it moved. And a restore that could
not read the whole log wrote its outdated layouts to the log, which the next restore preferred for their higher version.

**Fix.** During the retention, such blobs are left to garbage collection. Before a change replaces a layout that it was not made from, the targets are
asked, and a readable chunk is not replaced by an unreadable one.

**Test.** `RepeatedRestore.NewerBackupKeepsTheBlobsThatTheOlderOneReplaced`. The upload and the returned servers have no test in the project.

**Cost.** For the retention time, a move or conversion of an older file frees no space. An override starts that time too.
