# Readers and `O_PATH` confused the detection of a direct descriptor

Found by a model-run check of [that detection](close-of-direct-descriptor.md). No release has it.

**Symptom.** After one FLUSH, each io_uring write to an ordinary descriptor was saved by itself if another process had the file open for reading: 2.8 to 4.0 ms instead of 0.11 to 0.19 ms.
Conversely, an `O_PATH` descriptor hid a direct descriptor, so its close saved nothing.

**Cause.** The mount compared all of the writer's descriptors with all handles of the file. An `O_PATH` descriptor has no handle, and a reader's handle is irrelevant.

**Fix.** Both sides count only those that can write. The mode of a link in /proc/TID/fd tells that.

**Test.** `test_io_uring_write_beside_another_reader_is_buffered`, and the case "open beside O_PATH" of `test_close_of_a_direct_descriptor_saves_its_writes`. Both failed before.

**Cost.** One more `statx` for each of the writer's descriptors on the mount, once after a FLUSH.

**What remains.** Beside another process's writable description, the writes are still saved one by one. /proc does not say which handle a descriptor has, and a process can inherit one.
