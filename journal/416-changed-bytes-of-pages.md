# Write back only the changed bytes of a mapped page

## Problem

The kernel writes whole pages back. If two mounts stored into different bytes of one page, the later write-back undid the other store.
On 0.4.0, `test_stores_of_two_mounts_into_alternate_bytes_are_saved` and `test_dirty_page_keeps_the_write_of_another_mount` fail.

## Decision

The mount copies each page that it serves while the file is open with `O_RDWR`, and compares the write-back with that copy.

| Option for the changed bytes | Result |
| --- | --- |
| Commit each range | Right, but 8 MiB of small 64-bit integers are a million ranges. They took 13.1 s, against 0.46 s on 0.4.0. Random bytes took 0.45 s against 0.28 s. One run each, at a load of 90 on 32 cores |
| Commit whole pages while the mount is the only writer | Built first, and dropped. It does not help a shared file, or the write-backs of a drop, for which another mount's save waits |
| Fill short gaps from the page | Not built: it undoes a store into a gap |
| Lease the range, read it, and commit it whole with the stores applied | Chosen for more than one range in 128 bytes. If that fails, or the content lease ends, each range is committed |

The kernel does not report the eviction of a page. So a copy lasts until the mount drops the file's pages or the file is closed. The mount drops them when the copies
reach an eighth of the host's memory, or 32 MiB of spliced pages.
