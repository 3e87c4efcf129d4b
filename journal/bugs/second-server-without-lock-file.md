# After `lock` was deleted, a second server destroyed saved data

Found by a model that did not write the code.

- **Symptom.** A second server on the directory was refused by the root group, but its recovery had already truncated the first one's open segment.
- **Cause.** It created and locked a new `lock` file.
- **Fix.** Storage servers and metadata nodes also lock the directory itself.
- **Test.** `test_second_server_is_refused_after_the_lock_file_is_deleted`.
- **Cost.** One descriptor for each target.
