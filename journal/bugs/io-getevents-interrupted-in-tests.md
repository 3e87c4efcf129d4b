# A test of asynchronous writes failed now and then

**Found by** a run of CI: `test_asynchronous_rwf_noappend_overwrites_at_an_earlier_size[other_mount]` failed with a bare
`AssertionError` at `io_getevents`.

**Cause.** The test's helper. The test before it closes an io_uring. Linux frees the ring in the background, and then
interrupts each thread that used it, without a signal. `io_getevents` is not restarted and returns `EINTR`. Without a
mount, a wait of 0.2 s after the close of a ring returned `EINTR` 10 times of 10, and never without the ring (Linux 7.3).

**Fix.** The helpers in `kernel_reads.py` repeat a wait that returns `EINTR`. They still require the same result.
A loop of the two tests' calls failed at the same assertion within 3 s before the fix, and passed 150 rounds after it.
