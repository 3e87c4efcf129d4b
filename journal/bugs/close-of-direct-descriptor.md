# The close of an io_uring direct descriptor saved nothing

Found by a model-run check of the released programs.

**Symptom.** `IORING_OP_CLOSE` of a slot succeeded, and a crash of the mount then lost the write, without a flag.

**Cause.** Linux only drops its reference. It sends no FLUSH, and does not wait for the RELEASE.

**Fix.** Each write of a handle that may have no descriptor is saved before its reply. A handle gets that way in two cases: io_uring has opened it (on a worker,
or inline with `O_NONBLOCK`), or a descriptor was registered and closed, which sends a FLUSH. Only then is the next write inspected. A write in a system call
has a descriptor, so a FLUSH will follow. For any other, the mount counts the writer's writable descriptors of the file, and saves if it has more writable handles than that.

**Rejected.** Saving every write of io_uring: databases would pay a commit for each write. Inspecting the first write of every handle: that is the burst's path.

**Test.** `test_close_of_a_direct_descriptor_saves_its_writes`, and `test_io_uring_write_to_an_ordinary_descriptor_is_buffered` for the opposite.

**Cost.** A thread that opens files for writing costs one read of /proc/TID/status a second. The first write after a FLUSH, as in a shell's redirection, reads two files of /proc.

**What remains.** Without access to the caller, a registered file whose descriptor was closed counts as ordinary: saving would make each redirection synchronous.
So does a direct descriptor whose process has two duplicates of another description of the file. Their close saves it.
