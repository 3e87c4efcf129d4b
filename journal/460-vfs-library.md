# The mount's logic became a library

**Problem.** The mount had 26 of the 43 known issues of 0.4.0, and the simulation could not link it: its handlers called libfuse, `/proc` and
thread pools directly. The next work on it adds caches, which is where stale reads come from.

**Decision.** `src/vfs` has the handlers and all state. It uses four interfaces, which `src/fuse` and the simulation implement.

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| How a handler replies | A handle and one `KernelChannel`: a virtual call, and no allocation | An object for each request allocates. Returning the reply does not work, because many handlers act on whether the kernel got it |
| What `KernelCache` offers | The helper threads' system calls and the two notifications | "Refresh this inode" would leave the secret names, markers and retries in `src/fuse`, out of the simulation's reach |
| What `CallerInspector` answers | Questions, such as whether the call repeats its lookup | System call numbers and registers would tie the model to one architecture |
| The page watchdog | An interface of its own | It runs while the mount does not, and shares no state with `KernelCache` |

Supplementary groups now come from the inspector instead of `fuse_req_getgroups`, which reads the same line of `/proc`.

**Check.** Of the 493 mount tests that are not slow, two failed. One ran with SIGINT ignored, and passed in the foreground. The other expected data
in a file that an earlier commit leaves as a hole. Speed was not measured, because the machine had a load of about 90 on 32 cores.
