# The real runtime: reactor, disk threads and cancellation

## Problem

A thousand processes share one host, so a storage process may have four threads and two pages of io_uring
memory. A sync can take a second and must not delay a read. Any coroutine can be destroyed while the kernel
still uses its buffer.

## Sockets

| Option | Outcome |
| --- | --- |
| Asio's `async_read_some` and `async_write` | Rejected by reasoning. Asio reads into the caller's buffer before the handler runs, so a cancellation in between loses bytes. Its sockets are also not close-on-exec. |
| Asio's `async_wait`, then our own `recv` and `sendmsg` | The first version. The kernel holds no pointer across a suspension, so cancellation needs no code. A short read marks the socket as drained, which saves the `recv` that would return EAGAIN. |
| The same on level-triggered epoll, with a descriptor removed only when an event finds no waiter | Chosen. It saves one `epoll_ctl` and one `epoll_wait` for each wake-up. Client and server CPU of an unbatched call, both versions at once on one core: 24.9, 25.2 and 32.1 us with Asio, 22.0, 22.3 and 28.5 us with epoll. Batched calls do not change. |

One unbatched call of the first version, with both threads pinned to one core of a busy 32-core virtual machine (load average over 100),
three alternating runs, CPU time on the client:

| Program | CPU time |
| --- | --- |
| Bare epoll echo of 60 bytes | 11.3, 11.6, 10.6 us |
| The whole RPC stack | 17.5, 16.1, 15.5 us |

So the reactor, framing, encoding and coroutines together add about 5 us. Wrong guess: the first unpinned run
showed 55 us and looked like a defect. The bare echo takes 25 us unpinned on this machine, where waking a thread
on another core is expensive. Batching, not the reactor, is what matters.

The loop re-arms its timer only for an earlier deadline, and runs coroutines that wake each other for up to
200 us before it polls again. It delivers input before timeouts, so that after a pause a reply that is already
there wins over its deadline.

## Disk

| Option | Outcome |
| --- | --- |
| Everything through io_uring, with its workers capped | Rejected by reasoning. A sync always occupies a worker, so with a cap of two or three, a read that needs one waits behind the syncs. |
| Transfers through io_uring, syncs and metadata on two helper threads | Chosen. The two kinds never share a thread. One device takes at most the loop, one kernel worker and two helpers; each further device raises both caps. |

`write_durably` uses `RWF_DSYNC` only for direct files on io_uring. A buffered or thread-based one would
hold the transfer thread during its sync. Submissions were first inline; journal 005 says why they no longer are.

A transfer owns its buffers and its descriptor until its completion arrives, and a helper job owns its captures.
A cancelled caller therefore only stops listening.
