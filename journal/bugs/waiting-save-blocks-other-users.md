# One user's waiting save blocked the other users of the mount

Found by a model that did not write the code.

**Symptom.** With a server down, a file with `-N 4 --sync immediate` held up another user's unlock and `write` for a minute.

**Cause.** Each unlock saved all files, and all writers waited in one queue for the write buffer.

**Fix.** An unlock saves the files of the lock's users, and the buffer has [a reserve for other users](../800-fences-for-each-user.md).

**Test.** `test_waiting_save_spares_other_users`, `StalledBuffers`.

**Cost.** The buffers of several users can take twice `--write-buffer`.
