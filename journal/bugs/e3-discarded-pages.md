# Pages kept discarded bytes

Found by a model that did not write the code. After `fsync` gave EDQUOT, a mapping and `sendfile` still returned the
unsaved bytes.

**Cause.** Nothing told the kernel that the buffers were discarded.

**Fix.** A discard drops the pages and refreshes the size. A failing `write`, `fsync` or `close` waits for that.

**Test.** `test_failed_save_removes_its_bytes_from_the_pages`.

**Cost.** In a metadata outage the error comes up to 5 s later.
