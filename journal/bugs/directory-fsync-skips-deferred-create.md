# A directory's fsync skipped deferred creates

Found by a model that did not write the code. The name was missing after the mount was killed.

**Cause.** The mount had no `fsyncdir`, which the kernel takes for success.

**Fix.** It sends the directory's deferred creates and waits for them. A failed create is still reported by the file's
descriptor.

**Test.** `test_fsync_of_the_directory_sends_the_create`.

**Cost.** One request for each such call.
