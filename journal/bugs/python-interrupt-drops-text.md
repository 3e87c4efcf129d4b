# A signal dropped the accepted text of a Python file with `block_size=0`

- **Found by** a model-run test.
- **Symptom.** After Ctrl-C in `with fs.open(path, "a", block_size=0)`, up to 8 KiB that `write` had accepted was missing. A text layer above an unbuffered local file lost nothing in 200 runs. The stored file also lost its text if its object ended in a reference cycle.
- **Cause.** `io.TextIOWrapper` keeps up to 8 KiB, and forgets those bytes before it calls the layer below. `RawFile.write` is Python code, so a signal handler can raise an exception there before anything is written.
- **Fix.** A text mode treats `block_size=0` as the default. The text then waits in an `io.BufferedWriter`, which keeps it after a failed write. Python's own `open` has no unbuffered text mode either.
- **Rejected.** `write_through` directly above `RawFile` would append the text and the newline of one `print` separately, so the lines of two writers could mix.
- **Tests.** `test_interrupted_flush_keeps_accepted_text` and `test_text_file_with_block_size_zero_in_a_reference_cycle_is_saved`.
- **Cost.** Such a writer buffers 1 MiB instead of 8 KiB, and its `buffer` is no longer a `RawFile`.
- **What remains.** By the code, a text layer without `write_through` can still drop its bytes: one that the caller adds, or that of a transaction whose body catches the exception.
