# Checks of the mount by someone who did not write it

All on one 32-core virtual machine that other work saturated (load average about 380).

| Check | Result |
| --- | --- |
| `listdir` of 1,000,000 entries, while four processes on another mount create, rename and unlink in the directory | 2.8, 2.5 and 2.3 s, with 85 to 130 such cycles during each. Every stable name exactly once. The mount's resident peak went from 24.5 to 25.5 MB |
| 768 MiB written and read with 16 MiB each of write buffer and read-ahead | The resident peak grew by 18 MiB |
| gfortran: sequential, direct and appended files, written on one mount and read on another | Correct |
| mount(8) with an fstab line, and the helper in /sbin | Mounts |
| One sequential pass over a mapping of 256 MiB, before and after FUSE_ASYNC_READ was turned off (journal 160) | 27 and 25 MB/s before, 24 and 20 MB/s after. The load makes these unreliable, and the low figure has not been profiled |

One bug outside the mount: with a user key, a hard link to a file of another shard always failed with ENOTDIR,
because the check of the file's ancestors took every remote inode for a directory.
