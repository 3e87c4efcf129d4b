# A signal made a Python append land twice

- **Found by** a model-run test. 0.5.0 has the same code.
- **Symptom.** After Ctrl-C in `with fs.open(path, "ab")`, 16 of 40 logs had their last flush twice. Any signal handler that raises an exception had that effect.
- **Cause.** CPython ran the handler as the binding's `write` returned to `RawFile.write`. `io.BufferedWriter` took the exception for a failed write, kept the bytes, and wrote them again at the close.
- **Fix.** `RawFile.write` gets the result by unpacking a `map`. CPython checks for signals after a call, at a function's start and at a backward jump, and none of those follows. The handler runs once the buffer has counted the bytes.
- **Test.** `test_interrupted_flush_appends_its_bytes_once`.
- **Cost.** Three small objects for each unbuffered write.
- **What remains.** A handler can still run inside a tracer or profiler that is written in Python, and inside a compression layer such as `gzip`, as on a local file.
