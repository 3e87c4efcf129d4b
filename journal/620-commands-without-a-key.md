# Commands without a key

Only `layout`, `resync wait` and `quota get` worked without a key. Each had a second implementation on extended attributes, with other
messages and a reply limit of 64 KiB. The checkpoint job of the manual failed at `ridge rm -r`.

| Option | Why not |
| --- | --- |
| One more query for each command | Two implementations of each command |
| The mount runs the command | Its arguments, output, signals and local files would cross a privilege boundary |
| The mount derives a short-lived user key | The caller keeps it after the unmount, and can use it from another host and on a read-only mount |
| Requests in `setxattr` or `ioctl` calls | `setxattr` locks the inode and fails on a read-only mount. `ioctl` needs read permission on a directory, and carries 16 KiB |
| **The mount forwards each request** | Chosen |

The command's `RpcClient` passes its calls to a `MountChannel`, so no command knows about it. The mount wraps each call in `CallAsUserRequest`, and the server
dispatches it under an identity of role `user`. The mount decides no permission: the checks are those that user keys already had.

The kernel proves three facts:

- The caller has a mount of the whole store: only the root inode answers `system.ridge.channel`.
- That mount is writable: the caller's `setxattr` of the attribute arrives. The mount process cannot tell through which bind mount a request came.
- The uid and groups: `SO_PEERCRED` and `SO_PEERGROUPS` of a socket that accepts one connection.

The first draft kept the id of the mount's key for all users. Tree jobs belong to a key id and are limited for each, so the users of all hosts with one key
would have shared one limit. Each uid now has its own id.

The three older queries remain for callers with only a subdirectory, or another network namespace. To serve the former, every request of a shard
would have to check a root inode in the identity, also for uid 0.

## Cost

Seconds for 100,000 files of 100 bytes in 100 directories, in three alternating runs. One host ran all processes, at a load of 35 to 55 on 32 cores.

| Command | User key | No key |
| --- | --- | --- |
| `du` | 0.79, 1.01, 0.64 | 0.70, 1.32, 0.76 |
| `find --min-size` | 0.31, 0.39, 0.26 | 0.29, 0.35, 0.44 |
| `rm -r` | 1.84, 2.21, 2.60 | 2.02, 2.22, 2.46 |
| `resync wait` | 0.05, 0.10, 0.07 | 0.07, 0.05, 0.16 |
| `layout -r` | 1.89, 1.94, 2.09 | 2.48, 2.58, 2.69 |
| `mirror set -r` | 2.22, 3.10, 3.44 | 3.33, 3.93, 4.30 |
| `mirror verify -r` | 3.67, 3.56, 5.13 | 6.39, 6.17, 9.59 |

Commands with requests for each file are slower. The mount spent 0.84 s of CPU time on `layout -r`, with a flat profile of encoding and coroutine frames.
