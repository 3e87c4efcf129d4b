# `ridge top`, and commands without a key

Both designs were chosen by reasoning. Their cost was not measured separately.

| Where load is measured | Outcome |
| --- | --- |
| On the servers | Rejected. Each request would carry a job id, and `top` would ask every server. |
| On the clients, which report to the root group | Chosen. A mount knows the calling process, and the latency is the one that users see. A client can lie. |

A mount reads a process's environment on a helper thread, because that read needs a lock which the process holds during a page fault.

| A job without a key | Outcome |
| --- | --- |
| The mount hands out a user key | Rejected. The key would outlive the job and the user's group memberships. |
| A socket that forwards requests | Rejected. It needs its own authentication, and containers see only the mount. |
| Extended attributes that are not stored | Chosen. The kernel supplies the credentials and resolves the path. |

The first version leaked its thread pool, so that an interrupted command would not wait for blocked calls. A thread then reported to a
destroyed runtime and crashed. The command now exits without unwinding.
