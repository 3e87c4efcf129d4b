# A command without a key gets no more than its own mounts

The channel of [620](620-commands-without-a-key.md) reached the whole store. A covering or read-only mount of one directory did not restrict it, and its mutations had no lock fence.

| Option for the view | Why not |
| --- | --- |
| The command checks its paths | Any program can speak the channel's protocol |
| The mount checks each request | Requests name inodes, and tree jobs, hard links and the trash reach further ones on the shards |
| The shards get a list of excluded inodes | Each request would have to check all ancestors, also for uid 0 |
| **The mount decides once, for the whole store** | Chosen. It reads the caller's `mountinfo` when the channel opens |

A covered path refuses the channel, and a read-only one refuses its changes. The mount process cannot tell through which mount a request came, so every mount of the whole store counts.
FUSE mounts of ordinary users do not, or one `sshfs` in a home directory would disable the commands of all users.
The cost is that such a view needs a key even for the directories that it does not restrict.

For the fence, a check in the mount before it forwards a request was rejected: the mount can be paused between the two. Giving the command the fences when the channel
opens would miss later locks. So the mount writes its present fences into each forwarded mutation, and the shard decides, as for a system call.
A tree job that started before the loss of the lock is not checked again.
