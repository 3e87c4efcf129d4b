# The exit of Python dropped the buffer of an open file

Found by a model-run check of 0.5.0.

**Symptom.** A program that ended normally with a file open lost its writes without a message, if anything kept its globals alive into the interpreter's teardown. A local file kept them.

**Cause.** The buffer's finalizer called `RawFile.write` after Python had cleared the module `os`.

**Fix.** The methods that a finalizer calls use only attributes of the object and its class, and no global or builtin.

**Test.** `test_exit_saves_the_buffer_of_an_open_file`, with the file held by four modules that are cleared at different times.
