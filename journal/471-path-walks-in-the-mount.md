# The mount follows the kernel's path walk

**Problem.** The kernel sends a getattr and a lookup for each directory of a path, and says neither which call they belong to nor which name is the last.
An answer from memory is right only if a later request of the same call [validates it](470-validated-paths.md).

## Options

| Option | Verdict |
| --- | --- |
| The system call's number alone | It does not identify the last component. `stat` of a directory would return cached times |
| Memory unless the name equals the path's last name | Wrong after a symbolic link, also one on another file system that the mount never sees |
| Resolve the whole path at the first request, and answer the rest from that | A wrong prediction leaves answers for the thread's next call |
| Read the path, and follow the walk step by step (built) | A request that was not predicted goes to its shard, with the unvalidated steps |

`ProcInspector::inspect_path_call` accepts only a path that provably stays in the mount: it starts at a descriptor with our mount id, or it is absolute, names
our mount point, and the caller has our root. A mount with other mounts below it does not count.

## What the kernel does

- An error from the revalidation of a cached name is not returned. The kernel looks the name up again in the same directory, so that lookup carries the steps too.
- `open` with `O_CREAT` checks the parent's write permission between those two lookups, or before the only one.
- `mkdir` is not repeated after ESTALE from its last lookup, but the walk to its parent is. So the parent counts as its last component.
- A trailing slash can end a call before its last lookup.
- The kernel refuses without a request if the mode denies the caller, or the directory is sticky. So memory answers only if the cached mode admits the caller.
  The shard compares mode and owner, because `protected_symlinks` and `protected_regular` depend on them too.
- It repeats a call once. The repetition uses no memory, however late it starts.
- After a symbolic link it walks a path that is not in the call. That call uses no memory until the thread makes a different one.
- It discards a getattr reply if it has applied another since the request. An outdated reply from memory could so displace another thread's current one.
  If a getattr finds other permissions than memory has just given, a call that the mount can follow gets ESTALE.
- It moves a directory to the name that a lookup returns, before any validation. The first build answered an outdated name from memory, and a failed
  `stat` of it then made `getcwd` return that name. A tester found it. Memory now answers only a name that the kernel already has.
- After ESTALE in a rename's second path, it repeats only that walk, and keeps the first parent. The first build followed both paths, and a tester made it
  move a file of the replaced directory. A rename now uses no memory, so the figure below no longer holds for it. Only its second path could use memory safely.

## Remaining

[490](490-displaced-permissions.md) and [491](491-one-request-for-a-call.md) have since changed most of these.

- The last point does not cover other calls, such as `fchdir`, or a thread that had ESTALE in the last 2 s. They can check a start directory's earlier mode, if
  another thread makes the mount's first call after the `chmod` at the same moment. No test shows it.
- An error that does not depend on the cached directories can replace their ENOENT: EROFS.
- A thread that overwrites its own path argument during the call can get an answer from memory for directories that it could once search.
- `unlink` still looks its name up before the change. One round trip needs a last lookup that is answered without a request.
- Containers take the slow path. They need a `MountPointTable` for each mount namespace. A leading `./` is not followed either.
- The inspection passes through two threads, because a read of the caller's memory can fault on this mount. `unlink` needs two inspections.

## Measured

One caller, paths of 7 components, 150 calls each, on a machine with a load of 100 to 130. Both builds have the compound open.

| Call | Metadata requests before | After | What remains |
| --- | --- | --- | --- |
| Create, write, close (Python) | 24.4 | 4.3 | Lookup, Create, the commit, one GetInode |
| `stat` | 21 | 2 | Lookup, and the getattr of the file itself |
| Open, read, close (Python) | 24 | 5 | Lookup, two GetInode, two layout checks |
| `rename` | 43 | 3 | Two Lookups, Rename |
| `unlink` | 22 | 2 | Lookup, Remove |
| `mkdir` | 22 | 6 | The parent takes the slow path |

In three alternating runs a `stat` cost the servers 270 to 376 µs of CPU before and 47 to 73 µs after, and the mount 340 to 473 µs and 174 to 217 µs.
The second build of that comparison lacked the compound open, which `stat` does not use. The other calls' CPU varied too much to compare.
