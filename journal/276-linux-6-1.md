# The mount on Linux 6.1 (M3)

## Two faults

Both causes are from the source of 6.1. I did not run 22a004f on that kernel.

| Fault | Cause | Change |
| --- | --- | --- |
| Truncations from two mounts blocked each other for 2.6 s | The refresh opened and closed the file. `fuse_flush` takes the inode's lock, which the truncation holds while it waits for the other mount | That open has `FOPEN_NOFLUSH`, and happens only if pages are cached |
| A denied `stat` broke the owner's `getcwd` | `fuse_dentry_revalidate` detaches the name after any error but ENOMEM and EINTR | The mount looks up a working directory's ancestor again when it denies its lookup |

The second leaves a moment in which `getcwd` fails. Granting the lookup and denying the thread's next request would close
it, but `O_PATH` and a mount below the directory send no next request. `default_permissions` closes it, at one more request
for each path component.

## Runs

`scripts/test-on-kernel` boots Debian's 6.1.0-61 in QEMU without KVM. The host's load was 30 to 150.

| Tests | Result |
| --- | --- |
| `test_mount_kernel_copies.py` and `test_mount_users.py` | 36 of 37 passed, those for both faults among them |
| 81 others | 28 passed and 1 was skipped before I stopped the run |
| Limits, programs and leases | Not run |

An earlier run of all files, at 65cb8d6, had 5 failures in 47 tests and was stopped before it named them. One test used a
shared mapping, which 6.1 lacks, and no longer does there.

`test_kernel_size_follows_saves_during_local_writes` failed: the kernel had the old size when the first save returned. Alone,
at a load of 30, it passed. The cause is **not confirmed**. A stream of local writes makes the kernel discard the refresh's
reply, and a repeated refresh holds each write for only 100 ms. If one attempt takes longer than that, the refresh starves
until the lease expires.

[343](343-linux-6-1-in-full.md) confirms this, and has the complete run.
