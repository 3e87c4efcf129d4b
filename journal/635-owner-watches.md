# Owner watches

## Problem

The [fix of `fchmod` after another client's `chown`](bugs/stale-kernel-permissions.md) gave open directories content leases without recording the opens. So each change of an owner recalled
every content holder of the shard, and a mount's first `opendir` on a shard made it a holder there: a log write, a poll, a second read and renewals.

## Options

| Option | Verdict |
| --- | --- |
| Stored opens, as for files | Rejected by reasoning: a log write for each `opendir`, and a session on each shard |
| Record the readers, and keep the content leases | It removes only the first cost |
| A timed lease with each read, and a real open once the directory has stayed open | No message at all. But each `chown` after another mount's `ls` would wait for that time, which must be seconds to be safe on a loaded host |
| Record the readers, and notify them through one mailbox for each mount (built) | A watch costs no request |

A watch needs no validity period, because a mount that is stopped cannot change its kernel's owner anyway. So no watch is stored. A new leader does not know the watchers, and sends each change to all
mailboxes until the watches have been renewed.

My first version stored no mailboxes either, and a new leader waited 3 s for unknown mounts. The simulation failed in 5 of 300 seeds, because a leader also changes without a fault.

Every read of a directory by a mount starts a watch, not only that of an `opendir`. The lookup that precedes an `opendir` often answers it, and with leases it sends nothing.

## Measured

100 mounts, 240 shards on five nodes of four threads, with TLS. One run each, at loads of 58 and 105 on 32 cores. Segments are TCP segments with data, also between the metadata nodes.

| Metadata CPU; segments | Content leases | Watches |
| --- | --- | --- |
| Each mount's first listing on each shard | 2.4 ms; 53 | 1.1 ms; 28 |
| The next 6 s, without the idle cluster | 0.75 cores; 16,200 a second | 0.1 cores; 1,300 a second |
| `chown` of a directory, while all mounts have a file of its shard open | 19 ms; 760 | Both within the noise of the idle mounts |
