# Late and duplicated requests

Journal 101 left three defects of this kind, each with an exemption in the simulation or a longer timeout.

## A pause, drain or fail after its undo

| Option | Outcome |
| --- | --- |
| Sessions with stored results, as on the shards | Rejected. The undo comes from another process, so it does not order the two. |
| Require the present map epoch | Rejected. Changes of free space raise the epoch during a burst, so a command could starve. |
| One epoch for all commands | Rejected. `server fail` probes for up to 2 s, so parallel commands would conflict and run one at a time. |
| The epoch of the last command, for each target and for the pause flag | Chosen. |

An undo must raise the epoch even if it changes nothing, because the command that it undoes may not have arrived yet.
`metadata remove` had the same defect with a new node of the same name.

## A duplicated resync request

Its second run could store a live blob id on another target. A set of all ids is unbounded, and a set that forgets admits old
duplicates. A shard's ids rise, so the worker keeps the highest 32 of each shard and refuses everything below them. A wrong
refusal costs one retry.

## A deletion that a returned target never got

A shard skips deletions for a failed target, because the target checks all of its blobs when it returns. A shard with an old
map skipped them after that check. A second check 60 s later hid most cases, and `fsck` had been given 90 s to wait for it. A map
that was older than 60 s still leaked the blob for up to 6 hours.

Now the target's query carries its map epoch, which the shard must reach before it answers. The second check is removed, and
`fsck` waits 45 s again.

A first version also repeated a deletion if its target had returned or restarted meanwhile. That missed a case which the second check
had hidden, seen in 1 of about 75,000 seeds: a duplicated put restores a deleted blob, and the target asks about its grant
before the shard has recorded the deletion. Now the shard reports a grant as open while it deletes blobs of it, which covers both, and
a target asks again if a put arrived during its query.
