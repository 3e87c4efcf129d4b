# cp mixed up linked and replaced files

A model-run tester showed four ways in which `ridge cp -a` stored wrong bytes, a wrong mode or a wrong link with exit code 0.

| Cause | Fix |
| --- | --- |
| A put kept a destination inode with other names, which were other destinations or sources. Symbolic links did the same, also with `-r` | A copy of several files replaces such a destination, and refuses a directory over a symbolic link |
| The mode and the hard link key came from the listing, and the bytes from a later read by name | `open_source` returns the attributes of what it read. A replacement is not linked to |
| A later name was linked to the path of the first copy | The store links by inode. A local link is compared with the first copy before its rename |
| New contents had the old mode until the last request, and for ever if `chown` failed | A destination with wider permissions is replaced by an unnamed file that has its attributes first |

Options that were rejected without a measurement:

- Always replacing: an existing file would lose its mirrors.
- A `chmod` before the put: open descriptors would still read the new contents, and a failed put would leave the mode changed.
- Failing on a replaced source: a file that is updated by renames could not be copied reliably.

The cost is one lookup for each file in a directory that existed before, and none in a new directory. It was not timed: the machine had a load above 90.

## Found in the same test

- `du` read the stored counts before the recheck that follows `server fail`. It now waits for each shard, if the map has a failed target.
- A split was charged its new file's stored bytes, also by the quotas that lose the mirror.
- A `nosync` mirror was charged with its file's size, so a truncation hid its bytes from `--stored-bytes`. It now counts with the larger of the two sizes.
  Doing so for every stale mirror would make a truncation free no quota until resync.
