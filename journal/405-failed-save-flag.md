# A failed save sets a flag

## Problem

Up to 0.4.0, a failed save that no call had reported marked its bytes as lost. That destroyed the saved bytes below them, with these results:

- The mount had to know whether the caller of a FLUSH would see its result. It read `/proc/TID/syscall`, `stat`, `maps` and the descriptors of all
  processes, and was wrong for each caller that it could not inspect.
- A mark had to spare later saves, so each inode had a history, and each shard a tracker and a log. All were bounded, so a mark could still land elsewhere.
- SQLite could not recover from the marks in its `-shm` and `-wal` files.
- One `echo >>` over a quota made a log unreadable. The file counted as lost, so `wait-to-stop` and `server remove` failed for the whole cluster.

## Design

`FileLayout::failed_save` is set by the FLUSH or the RELEASE. A wrong guess now costs one line in `ridge lost list`, so the mount does not guess:
`close` never counts as a report. The flag is in the layout, so the change log replays it and its dismissal, and readers get it with the layout version.

| Question | Choice | Rejected, by reasoning |
| --- | --- | --- |
| When | The FLUSH sets `kWrites`. The last RELEASE with `O_RDWR` raises it to `kMappedStores` | Only the RELEASE: nothing waits for it, so `program; ridge resync wait PATH` could pass. `kMappedStores` at the FLUSH: a child's exit would make a file unreadable whose `msync` is still to come |
| Who reports failed stores | Any description with `O_RDWR` | The search of `/proc/PID/maps`. It only excluded descriptions without a mapping |
| A late flag | It names a generation that was read after the failure, and a later replacement voids it. Without one it always applies | The writer's cached generation: it can precede a replacement that preceded the write, which would hide the failure |
| Stores refused after a lost lock | `kWrites` if another client has saved since | `kMappedStores`: a paused mount would make the next owner's database unreadable |
| SQLite's `-shm` | A truncation to at most 3 bytes is a replacement, because SQLite resets the file that way | Only size 0: the database of a killed writer would give SIGBUS. Any shrinking truncation: programs that map, store and then trim would hide their failure |
| Errors from `write` | A write is saved at once if the open found under 16 KiB of quota, or the map has no target with room. The error is the shard's own | Refusing from the estimate: an outdated one would give false errors |

## Cost

- A program that checks `close`, or whose child exits before its `fsync`, also leaves a flag.
- A program that has only `close` to learn of failed stores leaves an unreadable file, until it is replaced or dismissed.
- Readers get the last saved bytes instead of EIO, as after a client crash.

The change removed about 1,150 lines from `src` and added 650. A write no longer reads `/proc` to record its process, and a page read no longer searches
`maps`. The speed was not measured: the machine had a load of 100 on 32 cores.
