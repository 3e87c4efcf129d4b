# TLS records without OpenSSL, and a segment's identity without a thread

The set-up of the mounted runs is that of [510](510-batching-on-busy-hosts.md). The machine had a load average of 70 to 90.

## TLS records

**Problem.** For a small file through a mount, libssl and libcrypto took 27 µs in the mount, 28 in the metadata nodes and 17 in the storage servers. The cipher itself took 9, 8 and 7.
For each record, OpenSSL 3.0 allocates and frees a buffer, looks up cipher parameters by name, and copies the bytes in and out.

**Choice.** [191](191-cheap-tls.md) rejected a record layer of our own as security code, and guessed that it would only save copies. It wrote a cipher provider of 200 lines instead.
The record layer replaces that provider. OpenSSL still does the handshake, and hands over the two traffic secrets through its key log callback, much as for kernel TLS. Its session is then freed.
A whole record is decrypted straight into the reader's buffer, and the two directions share no lock.

The bytes on the wire are unchanged. Property tests run it against OpenSSL's record layer in both directions, with padding, key updates and any division of the stream.
It accepts only application data and a KeyUpdate that requests none, which is all that any release sends.

**Gain.** Those two libraries fell to 3.5, 2.4 and 6.3 µs in one profile; part of that comes from the fewer messages of 510. The library's bursts at `--scale 0.125` on 8 cores, in three alternating runs,
in µs of CPU for a file. The second build also has fewer metadata requests for paths, which these bursts do not walk.

| Burst | Build | Client | Storage | Protected, s |
| --- | --- | --- | --- | --- |
| `large` | Before | 4809, 5642, 5364 | 8197, 9638, 9115 | 0.97, 1.42, 1.29 |
| `large` | After | 3899, 4117, 3883 | 7003, 7415, 7378 | 0.95, 0.97, 0.99 |
| `small` | Before | 118, 128, 114 | 143, 151, 153 | 2.66, 3.04, 2.80 |
| `small` | After | 109, 105, 110 | 131, 128, 134 | 2.61, 2.59, 2.69 |

A build from before 510 took 2.32, 2.53 and 3.00 s for `small` in the same runs, with 101 to 121 and 128 to 155 µs. So the gain for `small` is within the noise.

Wrong guess: that freeing the sessions would show in the peak memory. With 120 to 330 connections it did not.

## A segment's identity

After each batch, a target checks that its segment file still has its name. The `stat` ran on a helper thread, because it can wait for the disk: two of a batch's five wake-ups.
`openat2` with `RESOLVE_CACHED` cannot wait, so the event loop now tries that first.

| Storage servers, for a small file through a mount | Context switches | CPU, µs | The caller's CPU, µs |
| --- | --- | --- | --- |
| Before | 3.3 to 3.4 | 233, 231, 222 | 239, 226, 227 |
| After | 1.9 | 193, 215, 194 | 226, 232, 211 |
