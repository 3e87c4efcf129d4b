# A shortage of both descriptors and threads aborted the mount

A model read it from the code.

**Cause.** At its descriptor limit, the mount reads `/proc/TID/status` on a new thread with an empty descriptor table. Nothing caught the exception if that thread could not start.

**Fix.** `read_proc_file` repeats the attempt, as for [other shortages](shortage-hides-groups.md).

**Test.** `ProcInspectorDeathTest.WaitsForAThreadAtTheDescriptorLimit`.

**Cost.** The mount pauses until a thread can start or a descriptor is free.
