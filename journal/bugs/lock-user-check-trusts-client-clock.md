# The check of lost locks waited by the client's clock

Found by the simulation seeds 9401545, 9404851 and 9409407 of a85a08a3 (`change after a lost lock: by its user`). The check was wrong, and the product was not.

**Cause.** The check closes a session on the lock's shard only, and goes on using it, which no client does. So it must wait until the other shards' cached confirmations
of that session have expired, after a third of the session timeout. It measured that time on the client's clock, which `skew-clock` had made up to five times as fast.
In seed 9404851, the change came 1.4 s after the loss instead of 2.7 s.

**Fix.** The check also waits until each metadata node's clock has advanced by that time. Without a skewed clock, it waits exactly as long as before.

**Test.** Those seeds pass. The planted bugs `delegate-is-not-fenced`, `tree-job-is-not-fenced`, `confirmation-outlasts-session` and `lost-lock-fences-all-users` are still found.
