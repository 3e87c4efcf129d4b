# A libaio fsync gave EACCES in a container

Found by a model-run check of the released programs.

**Symptom.** The mount and its caller ran in one PID namespace other than that of the host.

**Cause.** Linux runs the request on a kernel thread, whose id is 0 there, like that of a caller outside the namespace.

**Fix.** An `fsync` needs no inspection of its caller, and is served for that id.

**Test.** `test_libaio_fsync_in_the_pid_namespace_is_served`.

**Cost.** A process outside the namespace can sync a descriptor that it has received.
