# ESTALE in create races (W6)

## Problem

After journal 261 a create reaches the mount as MKNOD, which has no flags. For `openat2`, io_uring and callers that it may not
inspect, the mount cannot tell whether an existing name is an error. It answers ESTALE, and the kernel decides after another
lookup. The kernel repeats a call once, so a second race in the same call reached the program. Four threads on two mounts that
create and unlink one name 50 times each show it on 2142576. 22a004f had no MKNOD path, and so not this fault.

| Option | Verdict |
| --- | --- |
| Read `struct open_how` from the caller's memory | Not for io_uring or other PID namespaces, and the read can fault into this mount |
| Answer the repeated lookup with the file that MKNOD met | Covers only one order. The retry may also have been spent on an OPEN of a file that was unlinked |
| Infer the flags from that failed OPEN | The repeated call sends one or two lookups, so it looks like the thread's next call. Two `O_EXCL` creates could succeed |
| ECHILD, which `do_filp_open` also repeats | A third attempt, not a bound |
| The repeated lookup reserves an absent name on the shard | Chosen. That lookup already kept a file alive, and now both of its results stay true until the next request |

A reservation is in the leader's memory, needs write permission, and ends with the create or after 1 s. Only a call that may create
takes one. So ESTALE now needs two races and also a failover, or a mount that stalls for a second between two requests.

## Siblings

- A symbolic link that appeared between the repeated lookup and CREATE gave ESTALE to any caller. The reservation covers it.
- `/proc/TID/syscall` of an io_uring worker shows the registers of the thread that started it, which may have been in an `openat`
  with other flags. This is from reading `copy_thread`, and was not reproduced. Such a thread has no stack pointer, and now counts as unknown.
- All threads of another PID namespace have the id 0, and one could clear the retry state of another.
