# A kill during a stall crashed the mount

Found by a model-run check of the released programs.

**Symptom.** The mount ended with SIGSEGV or an exception after a process was killed during a page fault, or during a write to a set-user-ID file.

**Cause.** The exit released the file, and the handler then used its erased pages, content lease or range lease. `handle_fallocate` also recorded a size that the kernel never got.

**Fix.** Reads are [cancelled](../710-abandoned-requests.md), and a release keeps the state until the other handlers of the file have ended.

**Test.** `test_mount_survives_the_release_of_the_file`, `simulation_killed_callers`, and the planted bug `page-read-outlives-caller`.

**Cost.** The file stays open on its shard for that time.
