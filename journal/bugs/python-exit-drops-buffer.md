# The exit of Python dropped the buffer of an open file

Found by a model-run check of 0.5.0.

**Symptom.** A program that ended normally with a file open lost its writes without a message, if anything kept its globals alive into the interpreter's teardown. A local file kept them.

**Cause.** The buffer's finalizer called `RawFile.write` after Python had cleared the module `os`.

**Fix.** The methods that a finalizer calls use only attributes of the object and its class, and no global or builtin.

**A second cause,** which a model-run check of that fix found: in a reference cycle, the collector finalizes the lowest layer first, which closed the file below its buffer.
Now only the top layer closes it. The buffer below a compression layer has no finalizer, and the text layer passes each write on at once.
A first version had no buffer there. Another check showed that concurrent gzip appenders then interleaved their members (`test_compressed_appends_of_two_files_stay_whole`).
Closing files in an `atexit` handler was rejected, because later handlers may still write.

**Tests.** `test_file_in_a_reference_cycle_is_saved`; `test_exit_saves_the_buffer_of_an_open_file`, with the file held by four modules that are cleared at different times.
