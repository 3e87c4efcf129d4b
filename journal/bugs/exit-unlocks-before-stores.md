# Exit released a lock before copies and stores were saved

Found by a model that did not write the code.

**Symptom.** Processes on two mounts incremented a counter under `lockf` on another file, through a mapping or `copy_file_range`, and exited. The
counter reached 78 of 80.

**Cause.** The close of a lock file saved only the handles that had got a `write` of that process. With `flock`, the release of the lock also raced
with that of a mapping without a descriptor.

**Fix.** Copies [count as writes](copy-failure-marked-as-lost.md). A write-back names no process, so each release of a lock by a close first
saves all handles of the mount that have had one.

**Test.** `test_exit_saves_copies_and_stores_before_it_unlocks`.

**Cost.** Such a release waits for the saves of unrelated mapped files. Not measured.
