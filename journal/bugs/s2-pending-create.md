# One user took another's pending create

Found by a model that did not write the code. Outside the mount's PID namespace, a user's `open` took the handle of
another user's `mknod`, without a check of the mode.

**Cause.** Pending creates were keyed by the thread id, which is 0 for all such callers.

**Fix.** The key includes the user and group ids. The kernel now checks modes on shared mounts too (S3).

**Test.** `test_user_outside_the_pid_namespace_cannot_take_a_create`.

**Cost.** None.
