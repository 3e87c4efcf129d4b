# A refused create gave ESTALE instead of EDQUOT or EIO

Found by a model that did not write the code. `test_every_daemon_of_a_threaded_parent_is_fenced` failed for the same reason.

**Symptom.** With 100 processes that create files in one directory at its quota, and a pause of the shard, about 50 of 300 calls gave ESTALE. No refused create took effect.

**Cause.** FUSE_MKNOD is answered with a [reserved inode id](../261-parallel-creates.md), and FUSE_OPEN returns the create's error. But the kernel's getattr comes first, and asked the shard for the unused id.
Its ESTALE used up the only retry. A retry that waited over 2 s for the directory's lock was no longer recognized, and took another reserved id.

**Fix.** The getattr returns the create's error, so the kernel does not retry.

**Test.** `test_mount_refused_creates.py`.
