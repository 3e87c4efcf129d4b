# A shortage of descriptors or memory hid a caller's groups and capabilities

A model read it from the code.

**Symptom.** If `/proc/TID/status` could not be read, the caller had no supplementary groups for a second. At the mount's own descriptor limit, its capabilities covered no file.

**Cause.** ENFILE and ENOMEM gave the same empty result as a thread that has ended. The id maps and the login uid lacked the handling of EMFILE too.

**Fix.** `read_proc_file` reads all of them, and repeats the read after those three errors.

**Test.** `ProcInspectorDeathTest.WaitsForDescriptors`, with a descriptor limit of zero. It does not cause ENFILE or ENOMEM.

**Cost.** The mount pauses during such a shortage. Failing only the request would need an error path in about 100 uses of the credentials. ENFILE does not apply to a mount of root.
