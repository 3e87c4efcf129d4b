# A running command or tree job continued after the loss of a lock

Read from the code by a model that did not write it, and then reproduced.

**Symptom.** A command with its mount's key, or a job of `ridge rm -r`, removed the files of the lock's next holder.

**Cause.** [The command asked the mount](command-passes-lock-fence.md) only at its start, and a job checked its requester's fences only when it was created.

**Fix.** The mount's answer has its fences, and each mutation of the command carries them. A job stores those of its requester, and the transaction of each step checks them.

**Test.** `test_lost_lock_fences_a_running_command_with_the_key_of_its_mount`, `LockFencing.FencesARunningTreeJob`, and the planted bug `tree-job-is-not-fenced`.

**Cost.** New fields in format version 6. Such a command needs the shards of those locks until it ends. Locks on other shards that are taken after its start do not fence it.
