# `resync wait DIRECTORY` failed if an entry was removed meanwhile

**Found by:** a model that did not write the code, as a lead.

**Symptom:** exit code 3, which means lost or unplaceable files, while a job deleted old checkpoints.

**Cause:** the walk reported a listed subdirectory that no longer existed as a failure. Without a key it also reported removed files.

**Fix:** walks skip such entries, as a later listing would. Without a key the walk uses paths, so ENOENT could also mean that the
directory itself was renamed, and skipping would then pass unprotected files. Those paths now start at a descriptor of the
directory. Renames below it are covered by the shards' move logs (B6).

**Wrong first:** only the walk used the descriptor, and the question for renamed files still used the path. A model that tested the
fix made the path name another directory meanwhile, and the wait passed an unprotected file. The descriptor now stays open for the
whole command (`test_wait_without_a_key_keeps_the_directory_that_its_path_named`, which failed before).

**Test:** `test_wait_succeeds_while_entries_are_removed`, which failed before with and without a key.

**Cost:** one descriptor for each directory operand. More operands than the hard limit fail with an error, which is a known issue.
