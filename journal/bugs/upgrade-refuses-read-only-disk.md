# After an upgrade, a full or read-only target did not open

Found by a model that did not write the code.

- **Symptom.** The server exited, because it could not create `superblock.tmp`.
- **Cause.** A failure to raise the superblock's version was fatal.
- **Fix.** It is a warning, and the next start or scrub raises the version. The cluster still refuses an older server.
- **Test.** `test_target_whose_version_cannot_be_raised_serves_reads`.
