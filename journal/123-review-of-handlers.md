# Review of the RPC handlers

Every handler was read with the question of what a user key can learn or change. A test now sends every method id to
every kind of route with a user key and compares the reachable set with a list, so a new handler has to be added there.

## Fixed

| Finding | Fix |
| --- | --- |
| Any key could read or store any blob | [120](120-blob-capabilities.md) |
| `FileLayout::truncating_session_id` showed another client's session id. A session belongs to the first key that uses its id on a shard, so a user key could claim it on the other shards and lock that client out of them | Replies to user keys omit it |
| A commit or a put with only write permission could set any modification time, which POSIX reserves for the owner | The shard uses its own clock then |
| At the limit of 512 unauthenticated connections a server accepted 512 more a second. A full listen backlog of 4,096 would then delay a real client by 8 s, and calls give up after 2 s of silence | 2,048 and 0.5 s, which drains the backlog in 1 s. The figures are computed from the constants |
| A call above the key's role left no trace | The audit log for the root group's commands, and a rate-limited warning for the rest |

Closing a revoked key's connections at once exposed a race that the simulator found: a request that crossed the close frame
reset the connection, and the client reported `kUnreachable` without the reason. The server now keeps the socket for 100 ms.

## Found to be right

- Asserted credentials and `is_prechecked` are replaced for a user key in one function, and requests between shards that carry a
  caller need the server role.
- A split seemed not to check the destination directory, because its planner does not. The check is in the transaction that
  applies every change of a name. It has a test now.
- Grants, stored replies, locks and keep-alives all go through the session's key.

## Accepted

- A user key can read the cluster's status, with addresses and directories, and `resync wait` expedites the queue. Job scripts need both.
- A keep-alive can list another user's inode as open, which delays freeing its space after an unlink, and gives no access.
- The owner of a file may read it whatever its mode, as in NFS: the shard cannot tell whether it was opened before a `chmod`.
