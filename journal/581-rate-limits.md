# 581. `ridge limit`

## Problem

A cap must hold for a job on 2,000 clients together. The capped caller must get no error, and must hold nothing that another user waits for.

## Where the caller waits

| Option | Verdict |
| --- | --- |
| On shards and targets | Rejected by reasoning. A delayed put is sent to another target after 0.5 s, a delayed commit holds up a recall, and a delayed request holds shared request memory. Each of thousands of targets would need a share of the rate |
| In the client's transport | Rejected by reasoning. A mount's write-back and recalls send the same requests as its callers, without an owner |
| Before a kernel request's handler, and at the entry of a library call | Chosen. Nothing of the protocol is held there. The cost is that a modified client evades the cap |

The kernel still holds page and inode locks for a waiting request, and a recall's invalidation needs them. Tracking which notification needs which request
would copy the kernel's locking rules. Instead, any call into the kernel's cache that takes 10 ms releases all waits of that mount. The charges remain, so the mean rate holds.
Releasing at the start of each call was rejected, because ordinary writes make such calls.

## How clients share a rate

Dividing the rate by the clients' load reports would lag by their 2 s interval, and miss short commands. So the root group has one bucket for each cap, and
answers a request for tokens with a delay. A client asks for what it owes, and doubles that while it stays busy, up to a tenth of a second's worth. The root group then
gets about ten requests a second from one busy client, and at worst one for each operation of a one-shot command. Without a cap nothing is sent.

The limits are part of the cluster settings, so they reach clients with the map, and backups have them without new code.

## Not measured

The root group's load under a cap on thousands of clients.
