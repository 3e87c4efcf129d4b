# A capped create of a read-only file gave EACCES

Found by a model that did not write the code.

**Symptom.** With overlapping creates, and a cap under which a request waits for over 30 s, `open(O_CREAT | O_WRONLY, 0444)` gave EACCES.

**Cause.** The mount keeps the file of a FUSE_MKNOD open for the caller's FUSE_OPEN, but for only 30 s, because none follows an unknown `mknod`. After that it made an ordinary open, which the mode refuses.
By the code, an outage during the getattr in between, or a pause of the mount, had the same effect.

**Fix.** The timeout counts intervals in which the mount runs and the caller has no request on that inode. Exempting those requests from the cap would have covered only the first cause.

**Test.** `test_capped_create_opens_a_read_only_file`.
