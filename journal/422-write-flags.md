# Writes whose flags are unknown

**Problem.** FUSE omits `RWF_APPEND`, so the mount read `/proc/TID/syscall` for each write. If it could not, it took the write for a positional one, and
overwrote another mount's append.

**Rule.** Without `O_APPEND`, the flag matters only if the write starts at a size that the kernel can have had, and that is not the end of the file.

| Write | Handling |
| --- | --- |
| At no possible size | Positional, without `/proc` |
| At the end of the file, under a range lease | Positional. The shard recalls that lease before another client's append, so the write equals an append |
| Over other bytes | The flags decide. If they are unknown, the mount refreshes the kernel's size and returns EINTR |
| Past the end, at the size from before a truncation | The flags decide. If they are unknown it is positional, because that size stays possible and an error would repeat |

The only writer of a file asks the shard for the size once for each lease. A file's first write and a shared file's writes read the flags instead, which needs no request.

**What the first design missed**, found by reading the code:

- A comparison with the cached size is not enough. Another mount's append can commit between it and the write. The size must be fetched under the lease, and a recall must wait until the write is buffered.
- Each write added its end to the possible sizes, so every write of a sequential overwrite would have given EINTR. The end is now added only beside a smaller size, and
  the end of a refused write is removed at the next call (`test_overwrite_at_an_outdated_size_is_interrupted_once`).
- Any killed change on the mount made all offsets of all files possible. That now holds only for its own file.

The cost in time was not measured: the machine was overloaded. `test_most_writes_need_no_flags` counts the reads of `/proc`.
