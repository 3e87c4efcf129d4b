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
