# The last shard validates a path

**Problem.** Each path walk asked the shard of every ancestor. A `stat` at depth 7 was 20 metadata requests in series, and the root's shard limited the
whole cluster. A cache needs invalidation that survives a paused client, without a clock.

## Options

Both are in `specs/paths.pml`, and both hold.

| | Copies at the last shard (built) | Client epochs |
| --- | --- | --- |
| Who caches with a guarantee | Shard leaders | Every client |
| A directory's rename contacts | The shards that have served a path through it | All clients that have walked it |
| With a paused client | No wait | A timeout, then a log write on every shard |
| With a shard that has no quorum | It waits if that shard is a watcher | It waits if any holder is silent |
| Stored | One record for a directory | Holders for each directory, and refused epochs on each shard |
| States; planted variants that fail | 6,982; 8 | 3,024; 2 |

The model showed a further cost of epochs: a client may answer a recall only when its requests that used the cache have ended
(`BUG_RELEASE_BEFORE_REPLY`). So one slow request delays a rename. There are at most as many watchers as shards, but thousands of
mounts. The trade-off is clear, and epochs were not built. Parallel lookups at each ancestor's shard (the library's earlier way) keep the hot spots.

## Decisions

- **No versions.** The plan was a chain of (id, version), with versions that never repeat. The shard compares values instead: parent, name, and for a mount
  mode and owner. If a directory was renamed away and back, the path is right again at the moment of the transaction. So a restore needs no care.
- **The watch is on the directory's own shard,** not on its entry's. Every rename, removal and chmod passes a check there, and partitioning moves entries
  but no inode. After an override the inode's name can lack its entry, so a fetch also reads the entry once.
- **A shard does not watch its own directories.** It reads them in the transaction. A leaf directory usually has no watcher, so `rmdir` costs nothing more.
- **The refusal is a stored result.** Otherwise a late duplicate could take effect after the client had repeated the call with lookups.
- **The refusal has its own code.** With `kStaleHandle`, a put whose file was deleted just after its commit would have been repeated.
- **An invalidation counts as a write,** so its reply follows the commit of the requests that used the copy (`BUG_ACKNOWLEDGE_BEFORE_COMMIT`).
- **A watch never waits.** A coordinator validates while its participants hold locks. A refused or slow fetch only sends the client to the full walk.
- After a revocation the directory accepts no watcher for 1 s, or its change could starve. Safety does not depend on that time.

## Not done

- With leases, a client assumes no path, because a leased answer would validate nothing.
- The shard's table and the client's cache empty themselves at 16,384 directories. A workload with more in use refetches them.

## Tests

With the path workload, 300 seeds and 60 of `--override` pass. Each of the five planted bugs fails within 26 seeds. The first run failed 83 of 200 seeds
because of the checker: it expected a client with a user key to act as the uid in its requests.
