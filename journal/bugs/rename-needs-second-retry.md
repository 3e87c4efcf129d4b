# A legal rename through a moved directory gave ESTALE

Found by a model-run variant of `moved_directory_exerciser.py`, after [the fix of its ENOENT](lookup-taken-for-last-name.md). It made 40% of the renames go to the same name through another descriptor.
At a load of over 150, 6 of about 3,800 seeds gave ESTALE, five of them with 20 callers. The four that had a log of their requests showed two causes. The call changed nothing, and could be repeated.

| Case | Cause | Fix |
| --- | --- | --- |
| A rename to the same name through two nodes of its parent, whose retry waits for over 2 s | The [temporary node](rename-to-same-name-marks-directory-as-dead.md) invalidates the kernel's entry of the target. The kernel repeats that lookup, which then had no `Lookup::source` and returned the ordinary node. The retry was refused likewise once the mount no longer recognized it | After a reply with that temporary node, the cycle detector keeps the source as the thread's last link |
| With leases, a path of a rename leads through a moved directory while the kernel's rename mutex is taken | The failed move of the node uses the walk's retry. The cycle check took a lookup of that retry for the target of a leased source, and refused it | A failed move starts a retry in the cycle detector, as a refusal does. It ends with the request after the lookup of the moved directory |

**A third cause.** With both fixes, 36 callers beside pauses of 2.2 s got ESTALE in 3 of about 25,000 calls, one of them an `open`. Each had waited for a pause, and its path had two moved directories.
The mount took a thread's requests for the kernel's retry for 2 s after a failed move, and makes no move in a retry. After the pause it tried the second move, which failed too.
`RetryClock` now counts those 2 s in ticks of the mount's thread, so a pause counts as 0.1 s. The exclusion of a retry from the walk tracker's memory uses the same clock.

**A fourth cause.** One of the next 47,000 such calls got ESTALE, and a directed test with a log of the refusals reproduced it. After a pause, the race detector refused the lookup of a moved source, whose earlier name had been leased.
The cycle check then refused the target in the retry, for the same leased name. A refusal of the race detector now starts a retry in the cycle detector too. Replays of the seed did not show it: the pause has to begin 0.2 to 0.5 s after the lease.

**A fifth cause.** With leases, `test_rename_to_the_same_name_outlasts_a_pause` still gave ESTALE in 12 of 48 runs on a loaded host. After the pause the walk tracker refused a getattr, and the cycle check refused the retry for a leased name that had expired.
The race detector already ignored the names that had expired before the thread's last getattr. The cycle check now does too, and 48 of 48 runs passed.

**Remaining.** By the code, a shard that delays a retry for over 2 s has the effect that the pause had.

**Rejected.** Suspending directory caching before the move, and ignoring leased sources until that suspension ends. A pause of the mount outlasts it.

**Cost.** With leases, a move that the kernel has not made suspends directory caching for 2 s. Speed was not measured.

**Tests.** `test_mount_rename_retries.py`.
