# A reader that had lost its shared lock got no error

Found by a model that did not write the code.

**Symptom.** SQLite's `.dump` spanned a pause of its mount and another mount's commit. It printed a state that never existed, and exited with 0.

**Cause.** Only changes were fenced. [Journal 161](../161-lock-fencing.md) assumed that a reader checks the result of its unlock.

**Fix.** Each read checks the sessions of its process's locks. A page read also checks that of the mount's lock on the file.
The shard's answer renews the session, and is used for a second.

**Test.** The two read cases of `test_every_holder_of_a_lost_lock_is_fenced`. `test_unlinked_file_outlasts_the_session` and
`test_open_file_survives_an_unlink_after_the_session_expired` use a lock to detect the expiry, and now unlock before they read.

**Cost.** About one request a second for each shard with a lock. A lock holder's reads of other files wait while the lock's shard is down.

**Limit.** A cached page of a file other than the locked one is not fenced: the kernel shares it between all processes, without a request.
