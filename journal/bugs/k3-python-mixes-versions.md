# Python returned old or mixed bytes, and large transfers were not atomic

**Found by:** a model that did not write the code.

**Symptom:** `read()` and reads with a negative bound returned bytes that were never stored. The default buffer returned
overwritten bytes. An interrupted `put` left a truncated file, and `get` mixed versions.

**Cause:** the size came from one request and the bytes from another. `put_file`, `get_file` and `cp_file` were loops
over an open file.

**Fix:** `read()` asks for more than the size until a read is short. A range is checked against the size that its get
returned. Files have no read buffer unless `block_size` is given. The new requests `RIDGE_UPLOAD` and `RIDGE_COPY` are
puts. `get_file` uses one get up to 128 MiB, checks the generation above that, and touches the destination only
afterwards. Mapping the local file for `put` was rejected, because a truncation would raise SIGBUS.

**Test:** `api/test_fsspec_consistency.py`.

**Cost:** every small `read` or binary `readline` is a call into the library; not measured.
