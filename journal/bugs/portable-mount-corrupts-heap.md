# A portable mount corrupted its heap on an overloaded host

Found by a CI run at a load average of 200: both mounts of `test_burst_through_mounts_verifies` died of a general protection fault. 0.5.0 has the same code.

**Symptom.** On glibc 2.28, as in Rocky 8, a mount crashed at a random address. At that load, at least 17 of 24 repeats of the test failed.

**Cause.** Under overload a mount [binds itself to a CPU](../640-cpu-of-a-mounted-burst.md), and gives new threads a default CPU set. Old versions of
`pthread_getattr_default_np` return the library's own pointer to that set (glibc bug 25999). The end of each binding so freed it twice.

**Diagnosis.** The faults were in unrelated functions, and one was a bad result of `operator new`. The list of imported symbols had few that only overload reaches.
Wrong guesses: a symbol of a static library that displaces another, and io_uring.

**Fix.** The attributes start from `pthread_attr_init`.

**Test.** `test_burst_on_an_overloaded_host_verifies` gives the mounts the load of such a host. Its command failed three of three times without the fix. CI had never taken that path on the old library, because its host is idle by then.
