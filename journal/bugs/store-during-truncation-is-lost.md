# A store during a running truncation is lost after another client's extension

Found by a model-run test of the first attempt at [killed truncations](killed-truncation-keeps-stores.md).

**Symptom.** A truncation on mount A is committed, and waits for a paused reader. Mount B extends the file again. A process on A stores into a cached page beyond the truncated size. `msync` succeeds, and the file has zeros there.

**Cause.** The reply had the size of the commit, up to 3 s earlier. B's recall had not reached A, because its round waited for the same reader.
`fuse_do_setattr` holds all write-backs until the reply, sets the size, and releases them. `fuse_send_writepage` then ends those beyond the size without a request or an error.

**Fix.** When a truncation enters the writer's queue, the mount starts dropping the removed pages, and does not wait for that. A later store then needs a page read, which waits for the commit.
If that read finds the extension, the reply has the new size. Otherwise the store gets SIGBUS. A dirty page stays locked until the reply, with the same result.

**Test.** `test_store_follows_a_truncation_and_another_clients_extension[never-None]` and `[never-1]` fail without the fix.

**Cost.** Up to two notifications for a truncation that removes cached pages of a file that was opened with `O_RDWR`. At a dirty page, each blocks a helper thread until the reply.

**What remains.** See [900](../900-stores-beside-a-truncation.md).
