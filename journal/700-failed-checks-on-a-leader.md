# A failed check on a shard's leader

**Problem.** A leader could only abort, and the next leader repeated the work. One stray key of the trash stopped all metadata
nodes for good, and one user's lifecycle rules stopped a quorum. About 20 more assertions depended on stored state.

## Options

| Option | Result |
| --- | --- |
| A write set for each transaction, discarded after a failed check | Not enough. A transaction also changes the leader's memory: cached directories, counters, grant bitmaps, leases and stored replies, which are written when the log entry is sealed. They would keep the half of the change that was discarded |
| End the term after a failed check | Chosen for requests. The loss of a term already discards the open batch and all memory, and is tested. The request gets its error at once, so its client does not repeat it on the next leader |
| The same for background work, with the task suspended in later terms | Not built. An exception would have to pass through `Task`, which terminates. The transactions of background work and of request planning share their code, so a suspension for one record would stop that code for all files |
| Skip and report | Chosen for background work, wherever skipping is safe: an index key without a record, a decided change without its directory, a wrong reference count. It needs no election, and heals the store |

`run_checked` surrounds only the request's body. With a wider scope, a failure after a coordinator had recorded its decision
would return to that coordinator, which would then deliver a commit that is not durable.

The simulation still aborts on any report (`ConsistencyMonitor::should_abort`), so that tolerance hides no bug from it.

## What stays

- A stored layout without a current copy or a primary mirror fails the requests that use it, but aborts a node whose resync or repair reaches it.
  No fallback is safe there, because an empty copy would be resynced as zeros. The editor checks both before it stores a layout.
- The root group has no common runner for requests, so its checks abort.
- Each request that fails a check costs an election of its shard.

**Cost.** A `try` block and two stores to a thread-local flag for each request. Not measured.
