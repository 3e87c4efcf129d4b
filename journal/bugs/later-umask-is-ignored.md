# The libraries ignored a later umask

Found by a model that did not write the code.

**Symptom.** After `os.umask(0o077)`, a connected program created files with mode 0644.

**Cause.** The client read the umask once, with its credentials.

**Fix.** Each call that can create a name reads the umask on the caller's thread, from `/proc/thread-self/status`. `umask(2)` would change it for the application's other threads.

**Test.** `test_later_umask_applies`.

**Cost.** Three system calls for each such call, or for each `ridge_submit` of a batch. Mounts and commands are not affected. Without a free descriptor or `/proc`, the last umask that the process read applies, so a change after a `chroot` is not seen.

**Regression.** A model-run check found that the first fix used 077 after each failed read, and so created files with mode 0600. Test: `test_last_umask_applies_without_a_free_descriptor`.
