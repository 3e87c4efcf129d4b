# A lock covers the descendants of its user

## Problem

With [fences for each user](800-fences-for-each-user.md), the lock of `flock FILE sudo -u OTHER` did not cover OTHER, because `sudo` closes the descriptor.
0.5.0 covered it by fencing the whole mount, which let one user's lost lock fail everybody.

## Decision

While a user other than root has a lock, the mount reads the uids of the ancestors of each caller with another uid. If one has the lock's uid, the caller's uid
becomes a *delegate* of that user, until the user has no lock on the mount.

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| Which ancestor counts? | Any with the lock's uid. The shard stores that uid, so it works after a remount too | The process that took the lock: in `exec 3<FILE; flock 3`, it has ended. Those with the descriptor: a listing of the descriptors of each ancestor, and none after a remount |
| What about an orphan? | The leaders of its process group and session count, and so does its login uid | `SUDO_UID`: only `sudo` sets it, and reading an environment can block |
| What is fenced? | The delegate's uid, because a write buffer has uids and no processes | |
| A mapping from before the lock? | The acquisition inspects the threads that opened the mapped files | An inspection at each open: it is on the path of the burst |
| A caller that the mount cannot see? | It is a delegate of all lock users | Independence: in a container, that would lose data silently |

Unlike in 0.4.0, ancestors only add users to a fence.

## Cost

- While another ordinary user has a lock, a thread costs one read of /proc/PID/status for each ancestor, once in 5 s and after each lock on a new handle. That was not measured.
- A service that a user has started under another uid shares that user's lost locks and waiting unlocks, with all processes of its uid.
- If the callers are outside the mount's PID namespace, they all share them, as in 0.5.0.

## What stays

A process that does not descend from the holder is independent: a service that acts on its request, or a daemon that has left its session before its first call on a host without login uids.
Nothing distinguishes those from the processes of an unrelated user.
