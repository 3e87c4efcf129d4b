# Commands without a key passed covering and read-only mounts

Found by a model-run check.

**Symptom.** `ridge cat` read a file below a tmpfs, and `ridge rm` removed one below a read-only bind mount.

**Cause.** The channel checked only the mount of the root directory.

**Fix.** The mount process evaluates the mounts of the caller ([770](../770-command-view.md)).

**Cost.** In such a view, all commands or all changes need a key. So do callers outside the PID namespace of the mount process.

**Test.** `test_covered_files_are_unreachable`, `test_read_only_subdirectory_permits_only_reads`.
