# A lost lock can fence other shards late if its shard's clock is fast (open)

Found by simulation seed 9408271 of a85a08a3 (`two lock holders: both extended the guarded file`), the only such seed of the first 11,000. The rule is the same in 0.5.0.

**Symptom.** A former holder changed a file on another shard 0.7 s after another owner had taken its lock.

**Cause.** A confirmation renews the lock for a session timeout on the clock of the lock's shard. The shard that asked uses it for a third of that timeout on its own clock (`FenceChecker`).
That holds only while the first clock runs at most three times as fast as the second. In the seed, the timeout was 8 s, and the lock's node ran five times as fast:

| Time | Event |
| ---: | --- |
| 17.07 s | The lock is renewed without its session, and the other shard caches that until 19.74 s |
| 18.77 s | Another owner takes the lock, whose renewal ended at 18.67 s |
| 19.46 s | The former holder's second change has succeeded |

The manual did not state this assumption. [Clocks](../../docs/consistency.md#clocks) now does.

**Why it is open.** Neither option was built.

- Dividing the timeout by `max_clock_rate_percent`, as leases do, would satisfy the simulation. It changes nothing for users, for whom that margin is 125%.
- Independence of clocks needs the lock's shard to recall the confirmations before it gives the lock away. A shard without a leader would then block that lock.

**Test.** None besides the seed. The check is unchanged, so a search of seeds can report this again.
