# A closed temporary file kept its quota for 4 to 6 s

Found by a model that did not write the code.

- **Symptom.** After `tempfile.TemporaryFile` was written and closed, the next write in the empty tree gave EDQUOT.
- **Cause.** A shard learns of a close from the second keep-alive after it, and these are 3 s apart.
- **Fix.** When a client closes a file that it changed while that had no name, it sends those keep-alives 50 ms apart. A mutation that gets EDQUOT while such a
  close is unconfirmed waits for it and runs again.
- **Test.** `test_closed_temporary_file_frees_its_quota`.
- **Cost.** A client that closes temporary files continually sends up to 20 keep-alives a second.
- **Remains.** Other clients and `quota get` see the usage for about 0.1 s after the close, or for 6 s if the last client to close the file did not write it (`test_close_of_a_reader_frees_the_quota`).
  With `deferred_creates`, one of three runs still took 6 s. By reading, a recalled lease counts the file as open until the holder's validity ends.
  A lease that its holder's own change releases no longer does.
- **The high usage of journal 380.** It fits this cause: that load wrote and renamed, and the usage was exact 15 s later. Its script is gone, so this is not confirmed.
