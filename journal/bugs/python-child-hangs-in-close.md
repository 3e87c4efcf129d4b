# A forked child hung in `close` of an inherited Python writer

- **Found by** a model-run test.
- **Symptom.** While a thread wrote to a file with `block_size=0`, 36 of 40 forked children hung in its `close`, instead of getting ENOTCONN. With an unbuffered local file, none of 40 hung.
- **Cause.** `SharedFile::close` waited for a mutex that the parent's thread held at the time of the fork.
- **Fix.** In a child, `SharedFile` skips the mutex and keeps the GIL. The library refuses each such call without waiting.
- **Test.** `test_forked_child_closes_a_file_that_a_thread_was_writing`.
- **Cost.** One `getpid` for each call on a Python file.
- **What remains.** A buffered writer can hang on CPython's own lock, as a buffered local file does.
