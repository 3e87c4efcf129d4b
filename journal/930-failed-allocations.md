# 930. Failed allocations

## Problem

A failed allocation on an event loop [ended the process](bugs/failed-buffer-allocation.md). Nearly all of a client's memory is in data buffers, so one of those is nearly always the allocation that fails.

## Options

| Option | Verdict |
| --- | --- |
| Catch at the top of each task | Rejected by reasoning. The state of a writer or a lease is not written to survive an exception, so it could give a wrong answer |
| A reserve that a `new_handler` releases | Rejected by reasoning. A library may not replace its program's handler, and the reserve only delays the end |
| Catch where each buffer is allocated | Chosen. No state has changed there |
| Give ENOMEM for a reply that cannot be allocated | Rejected. The request may have taken effect, so the transport discards the body and gives `kTimeout`. Only a read of a chunk turns that into ENOMEM. It knows the cause by the message, because a race of several sources keeps only their messages |
| Give ENOMEM for a write on a mount | Rejected. It would lose mapped stores, or the middle of a divided append. The mount leaves its requests in the kernel instead |

The code for ENOMEM is outside the enumeration of the wire format, and no server produces it.

## Results

Each run sets the limit to the present size plus a margin. The files have 24 or 48 MiB.

| Case | Before | After |
| --- | --- | --- |
| Get, put and upload through Python, ten margins up to 33 MB | 26 of 30 aborted | None. Nor did any of 300 more, with margins up to 14 MB |
| Write, `fsync` and read on a mount, margins of 4 and 16 MB | 6 of 6 exited | 1 of 6 exited. Four wrote the right bytes and gave ENOMEM for the read, and one hung |
| The same without a margin | 3 of 3 ended | 3 of 3 ended |

The hang was a mistake of the first version. A helper thread sends the error of a direct read, and none could start. ENOMEM now needs one only while the mount has mapped files.
With that change and margins of 8 to 60 MB, 10 of 12 mounts survived, and none hung.

The mount's part was then undone, because a mount that survived [served stale pages](bugs/mount-at-memory-limit-keeps-pages.md).

## What remains

| Allocation | Why |
| --- | --- |
| Coroutine frames, strings, container nodes, and the fixed buffers of a connection and of TLS | They are in nearly every function. They fail if the last buffer has left almost nothing, or if other code of the program has taken the memory |
| Decoded metadata, such as listings and layouts, and encoded requests | They are many small allocations |
| The snapshots and merges of mapped pages | A failure there would have to fail a write-back, which loses stores |
| The buffers of `ridge cp` and `ridge mirror verify`, and a server's requests | These programs print "out of memory" and exit with 1, which loses no confirmed data |
| A jemalloc arena for a new thread | This is the SIGSEGV: `tsd_tcache_data_init` of jemalloc 5.3.0 passes a null arena to `tcache_arena_associate`. One arena would serialize a server's threads, and 1 of 50 runs of `ridge cat` crashed with `narenas:1` too |

The data cache does not shrink after a failure.
