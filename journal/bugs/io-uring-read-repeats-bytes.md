# An io_uring read repeated the end of a file

Found by the mount tests on Linux 7.3. The fix of [C1](c1-read-into-mapping.md) caused it, so no release has it.

**Symptom.** A read of 64 KiB from a file with the 5 bytes `first` returned 645 bytes: `first`, 129 times.

**Cause.** That fix turned FUSE_ASYNC_DIO off. The rest is from memory of the kernel's source, and fits the count: `fuse_direct_IO` then returns
a byte count without advancing the position, and io_uring continues a short read 128 times, each time at the same offset.

**Fix.** FUSE_ASYNC_DIO is on again. The flag alone failed five new test cases, because the mount had come to assume that each caller waits:

- The requests of one large append overtook each other while their caller was inspected. The writes of a handle now run in order, and one reader takes requests from `/dev/fuse`.
- An asynchronous overwrite took RWF_APPEND from its thread's next call. The flag now counts only if the file and the bytes match.

From reading, two more changes. The inspection of a caller that keeps running ends after 20 ms of its CPU time, instead of 2 s. The reply to a read that may fill a
mapping locks pages, so a helper thread sends it.

**Rejected.** Keeping the flag off and answering the repeated read with zero bytes: above 1 MiB its request equals that of a program which reads the file again.

**Open.** A libaio read into a shared mapping can be lost again, as in 0.3.0.

**Test.** `test_asynchronous_read_returns_the_saved_bytes`, `test_append_of_several_requests_keeps_its_order`,
`test_asynchronous_write_does_not_take_the_flags_of_the_next_call`.

**Cost.** Concurrent large writes are copied from the kernel one at a time, instead of four. Not measured.
