# A background save divided a long `writev` append

## Problem

Linux sends at most 256 pages, or parts of pages, in one write request. A save between two requests of one append let another mount's
record land between them. On 0.4.0, `test_background_save_does_not_divide_a_long_writev` found 82 of 1,200 records of 1,000 segments divided,
and 13 of 120 records of 250 segments. The manual had promised the second case: each of those segments touches two pages.

## Options

| Option | Result |
| --- | --- |
| Take the inode's lock before each background save, as a recall does | Not built. It needs a helper thread for each chunk of a streaming append, and a limit for one huge call, which only a timeout can tell from a slow helper |
| Read the whole call from the caller's memory at its first request | Not built. `RLIMIT_FSIZE` can end the call early, and a later part that is mistaken for a first one would duplicate bytes |
| Hold the parts outside `FileWriter` | Not built. If the call ends early, reads and saves miss acknowledged bytes |
| Buffer each part as before, with a hint that another follows | Built. A wrong hint costs a wait of 2 s, and never a byte |

The mount already reads the system call of each write with `O_APPEND`. It now also reads the segments of a vectored call that is long enough to be split.
The timer, a full chunk, the write budget, reads, flushes and recalls all wait for the last part.

## What remains

Without access to the caller, with asynchronous I/O, or with `O_DSYNC`, there is no hint. A call that ends early would otherwise return
before its bytes are durable. The cost was not measured.

## Changes that sealed the buffer

The release of an `O_TRUNC` descriptor, the flag of a failed save and the write-back of a mapping take no lock of the inode in the kernel. Each sealed the
first part. They cannot wait for the last one: two are not coroutines, and the reply to the first part can wait for that write-back. So
`run_before_incomplete_append` cuts the parts off the buffer, queues the change after the complete appends, and buffers the parts again. If the change has no
range lease, the append loses its own. Truncations and hole punches wait instead, because the bytes of a call that ended early must precede them.

`test_close_of_a_truncating_descriptor_divides_no_record` and `test_write_back_of_a_mapping_divides_no_record` failed before.

Open: a page read waits for the last part while it locks its page, and the size refresh of the first part waits for that page. With a thread that stored
every millisecond, 100 appends took 222 s on the earlier build, and some were divided. Hiding the parts from reads would give zeros if the call ends early.
