# A command with RIDGE_CONFIG passed the fence of a lost lock

Found by a model-run check, whose `ridge rm -r` succeeded after the loss of a lock.

**Symptom.** With `RIDGE_CONFIG` set to the mount's configuration, as in the quick start, a former holder's `ridge rm` removed the next holder's file. So did a relative `--config`.

**Cause.** The command [asked the mount](command-passes-lock-fence.md) only if the text of `--config` was empty without that variable, or was the mount's path.

**Fix.** It asks if the file that it reads is the mount's.

**Test.** `test_restart_fences_a_command_that_names_the_mount_config`.

**Cost.** One query for each such command. While it makes changes, it renews the locks of its fences, also those of a mount that has died.
