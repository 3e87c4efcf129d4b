# A closed temporary file kept its quota for 4 to 6 s

Found by a model that did not write the code.

- **Symptom.** After `tempfile.TemporaryFile` was written and closed, the next write in the empty tree gave EDQUOT.
- **Cause.** A shard learns of a close from the second keep-alive after it, and these are 3 s apart.
- **Fix.** When a client closes a file that any reply has shown without a name, it sends those keep-alives 50 ms apart. A mutation that gets EDQUOT while such a
  close is unconfirmed waits for it and runs again. A reading mount gets such a reply when it refreshes the size after the writer's save.
- **Test.** `test_closed_temporary_file_frees_its_quota`, which passed 40 runs with leases. `test_close_of_a_reader_frees_the_quota` failed 8 of 8 runs while only the replies to changes counted, and then passed 60.
- **Cost.** A client that closes temporary or replaced files continually sends up to 20 keep-alives a second.
- **Remains.** Other clients and `quota get` see the usage for about 0.1 s after the close, or for 6 s if a client closed the file before it saw the removal.
  A lease that another client's change recalls counts the file as open until the holder's validity ends (`test_close_frees_the_quota_of_a_leased_file`, expected to fail).
- **Rejected.** Counting it only until the recall made that case pass. But the holder can open the file until the recall arrives, and the shard could then erase an open file.
- **The high usage of journal 380** has [this cause](m10-unexplained-errors.md).
