# Failed saves of uninspectable callers were hidden or marked

Found by a model that did not write the code, on a mount without CAP_SYS_PTRACE.

**Symptom.** A shell's `>>` over a quota succeeded, and the file was not listed as lost. Conversely, a child's exit marked bytes as lost although its parent's `fsync` got the error.

**Cause.** An unreadable `/proc/TID/syscall` counted as `close`, and unreadable descriptors counted as none.

**Fix.** Such a flush is no report. An exit leaves the mark to the release if the mount may not inspect the parent.

**Open.** `close` and `dup2` send the same FUSE_FLUSH, so such a caller's `close` returns the error and the bytes are marked too.

**Test.** The tests with `uninspectable` in their names, in `test_mount_failure_reports.py`.

The same model saw that the event loop reads `/proc/TID/stat` during an `execve`, which on older kernels should wait for that call.
See [its entry](event-loop-reads-stat-during-execve.md).

No other source tells the calls apart for such a caller: `wchan`, `stack` and the registers in `stat` need ptrace access too. Counting every unknown
flush as a report is the first symptom above, a hidden failure. The mark stays, and no further change was tried.

From Linux 6.2 on, the size of `/proc/TID/fd` shows the number of descriptors to anyone. That does not decide it: `close` of this file, and `close` of another
followed by `dup2` over this one, give the same count and the same request.
