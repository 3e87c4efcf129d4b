# Each commit is a prefix of the writes

**Problem.** A program writes records and then a header that counts them. Other clients, and the file after a crash of the mount, could have the header
without its records. Models that did not write the code found two ways:

- A save of over 2,048 chunks was divided in the order of offsets, so the header at offset 0 went first.
- A complete chunk was sealed together with some lower chunks, but without the higher ones.

| Option | Result |
| --- | --- |
| Seal all buffers when a chunk is complete, and before a group would exceed a commit's chunk, blob or range limit | Chosen. It deletes `seal_preceding_buffers` |
| Store a complete chunk at once, but delay its commit until the other buffers are complete | Not built. With staggered streams there is always an open buffer, so the group ends only at the write budget or a timer, which cuts the same chunks |
| Divide a large group in the order of time | Impossible: a buffer merges writes of different times |

**Cost.** Not measured. A sequential writer has one open buffer, so nothing changes for it. With several streams in one file, each complete chunk cuts the open
chunks of the others in two layers.

**More mirrors.** A file with immediate sync can gain mirrors or units before the commit, so its groups have at most the 227 chunks that fit with the widest layout.
That limit would make scattered writers with delayed sync store many more layers. So a group that outgrows a commit after a change from delayed to immediate sync fails its save.

**Tests.** `SaveOrder.*`.
