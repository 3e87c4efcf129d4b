# Prefetching across files (G12), and reading one's own appends

## Problem

G12 reads each small file once, and journal/222 concluded that a cache cannot help. A new profile agreed that no function matters: the
largest of RidgeFS's has 1% of the mount. But a file cost a lookup and a blob read, each alone in its message, and each wakes two
processes whose caches are cold. The same requests cost several times less in a batch. `tar`, `cp -r`, `grep -r` and Zarr read files that way too.

## Changes

| Change | Bound on the waste |
| --- | --- |
| After 16 or more lookups that miss in one directory within 5 s, lease all of its files | The directory has at most 8 entries for each miss, and 2,048 |
| With each batch of leases, load the files of up to 256 KiB, if that thread has just read a file | 32 MiB for a batch, within `--read-ahead` |
| If lookups do not follow a listing, sort it by name, and then by inode | One sort at each doubling of the misses |
| A read at offset 0 loads the next 256 KiB, or three times its size | Once for each such read |
| An empty list of extended attributes comes with the lease | |
| Users share a directory's leased names once each has searched it | Before, two users replaced each other's entries at each lookup |

The first two alone, with 25,000 files on 8 mounts, TLS, one run each on a busy machine. CPU for a file, in ms:

| Version | Mount | Storage | Metadata | Generator |
| --- | --- | --- | --- | --- |
| Before | 0.50 | 0.37 | 0.23 | 0.21 |
| After | 0.31 | 0.17 | 0.09 | 0.15 |

The other four came from timing patterns that nobody had tuned. The worst was `cat *` in a directory of 5,000 files, at 5 times the time of `tar` for
each file. `cp -a` took 7 times as long as `tar`, and sent a `listxattr` for each file.

**G12 is still missed.** Three alternating pairs on a shared machine gave 29,800 to 44,700 files a second, 1.5 times 22a004f in each. The best run spent 0.65 ms of CPU on a file,
and the goal allows 0.5. Six FUSE requests remain for each file. In the mount, replies take 14% and page faults, mostly of the cache, 11%.

**G18 for reads is not shown.** 16 ranks read files of 3.75 MB at 1,087, 997 and 2,868 MB/s, against 667, 1,412 and 2,026 for 2142576 and 641 to 826 for 22a004f. The load
reached about 100 in these runs. The mount spends 2 ms of CPU on a MB: 24% in the copy to the reader, 18% in `memmove` with its page faults, 11% in `recv`, and 5% each in decryption and checksums.

Python read 100 large files in one batch at 291 to 353 MB/s with TLS, and C at 1,320. That was found last, and is neither profiled nor fixed.

## Appends

A read that reached buffered appends committed them first, because only the commit fixes their offset.

| Option | Verdict |
| --- | --- |
| Show them at the present end to every reader on the client | Wrong. If another host appends first, `tail -f` prints the local record twice and misses the other |
| A lease on the end of the file | Right, but a fifth kind of lease, for a rare pattern. Not built |
| Show them only to the descriptor that wrote them | Chosen. Its offset already ignores other clients' appends |

Such a read still confirms the committed size. Once it finds that another client has moved the end, that descriptor commits first again.
