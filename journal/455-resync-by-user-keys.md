# Resync by writers with a user key

**Problem.** With a server destroyed during a burst, writers with a user key lost files in 6 of 6 trials, and those with an admin key in 0 of 14.
User keys left all redundancy to the servers, because the request that adds late copies checked no permissions ([231](231-writer-resync.md)).
Since [360](360-receipts.md), the shard can verify a user's copies and parity.

Reading the request's handler gave what a user key would have gained if only its minimum role were lowered:

| It could | Now |
| --- | --- |
| Name another key's session, because reads do not check whose session they name | The handler activates the session, as the requests for grants do |
| Renew the claims of any file, and so delay its resync by 20 s; or end them | A claim records its session |
| Add a copy to another's write, given that write's receipts | The first copy must be in an open grant of the session |
| Fill the table of expiries with renewals of one file | A renewal counts at most every 50 ms |

| Permission check | Verdict |
| --- | --- |
| The file's mode, or an open capability for each file | Not built. It admits every writer of a shared file to the writes of the others, and a batch would need a check of each file's ancestors |
| The session still has its claim | Not built. Claims are in memory, so each failover would discard valid copies |
| **The first copy is in the file, and in an open grant of the session** | Chosen. Only a commit of that session can have put it there, and that was checked. It needs no new state or field |

A writer that loses its permission after the commit can still add the copies of that write. They are verified, and it learns nothing from the reply.

**Result.** `ROLE=user scripts/measure-burst-loss /dev/shm small`, alternately, at a load average of 37 to 55 on 32 cores. The effect on a burst's duration was not measured.

| Key | Program | Files lost |
| --- | --- | --- |
| `user` | 8d5bd20 | 1,152; 947; 94; 265; 142; 826 |
| `user` | This change | 0 in 6 trials |
| `admin` | This change | 0 in 6 trials |

**Limit.** The claims of one file share an expiry. So one writer of a shared file can delay the takeover from another, dead one, by up to 20 s. It could also overwrite those bytes.

**Tests.** `WriterResync.ProtectsTheFilesOfAUserKeyWithoutServerTasks`, `test_user_key_resync.py`, and two planted bugs for `check_user_redundancy`.
