# Fence the mount, not its processes

## Problem

A lost lock must stop its holder's changes to every file. FUSE names neither `fork` nor the passing of a descriptor, so 0.4.0 guessed the
holders from `/proc`, and found those of an earlier mount through files in `/dev/shm`. A dozen entries in `bugs/` each narrowed the guess. It still
missed a descriptor in a socket, an inherited mapping and a mount with another `/dev/shm`. On 0.4.0, the cases `socket` and
`inherited-mapping` of `test_restart_fences_a_holder` fail.

## Decision

Every mutation of a client carries the fences of all its locks. That is affordable because an expired session keeps a lock until another owner asks for it.

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| What is a fence? | One for each shard: a random holder id and a count of recoveries. The shard stores each lost lock until its release | The session's incarnation: one contended lock would end all locks on the shard, and an idle daemon would then fence the mount for ever. One for each file: requests grow with the number of locks |
| When is it attached? | When the mutation is sent. Each release first saves all files, and the first lock saves the earlier writes | At each `write`: the same result, with fences in handles, buffers and credentials |
| How does the next mount keep an inherited lock? | The shard renews the holder alone | Resuming the old session: its range leases would block the next mount |
| How does it see the end of the earlier mount? | The inode number of `/sys/class/bdi/0:N` | `/sys/fs/fuse/connections/N`: fusectl was not mounted on the test machine. The number N alone: Linux reuses it at once |
| When does a shard forget a holder? | At 16,384 of them | After a time: a holder can outlive any limit, and a later mount would not fence it |

`close` returns before its RELEASE, so the process's next call would still be fenced. Requests therefore wait, for at most 2 s, while a lost lock is being released.

## Cost

- After a contended loss, all changes on the mount fail until the holder releases the lock.
- A release waits for the buffers of unrelated files.
- A new mount makes no change until every shard has answered.
- 300 rounds of `flock`, a write of one byte and an unlock took 10.6 and 14.6 ms each on 0.4.0, and 15.8 and 17.0 ms now. The machine had a load of 90 on 32 cores,
  so the difference may be noise.
