# Restarts of storage servers add copies of the change log

Found by a model that did not write the code.

- **Symptom.** A rolling restart of six servers took the log from 1,188 blobs to 1,585. Nothing was lost.
- **Cause.** No metadata says where a page is. When a server returns, each shard lists the pages, and counts the copies on targets that do not answer as missing. Nothing deletes a surplus copy before its page expires.
- **Open.** Two fixes were rejected without a trial, because each risks a loss to save space. Postponing the repair while a target is down leaves the pages of a wiped disk with fewer copies.
  Deleting surplus copies could delete those on the targets that a restore reads first.
- **Test.** `known_issue_surplus_change_log_copies`.
