# A failed backup left a file

A model that did not write the code saw a `.partial` file after a failed sync.

- **Cause.** The command does remove that file, but it ignored a failure of the removal, as on a file system that the error has made read-only. By reading, a failed
  sync of the directory left the file under its final name.
- **Fix.** The error names a file that cannot be removed. The removal follows the rename.
- **Test.** `BackupFile.DiscardRemovesTheFileAfterAFailedDirectorySync`.
