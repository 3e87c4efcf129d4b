# M12: a hung disk blocked its server's start and exit

Found by a review of the journal and the code.

- **Symptom.** The server's other disks served nothing, and SIGTERM did not end it.
- **Cause.** Recovery listed the directory on the event loop. The runtime waited for its helper threads without a bound.
- **Fix.** The listing runs on the directory's threads. 10 s after its loops have stopped, a storage server calls `_exit`.
- **Test.** `test_server_starts_and_exits_beside_a_hung_disk`.
