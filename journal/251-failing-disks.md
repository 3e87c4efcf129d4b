# Failing disks, and replacing one

## Problem

S6: the disks of a thread shared one ring of 128 slots and its helper threads. Reading the code showed four more ways in
which a hung disk stopped its neighbours: `statvfs` and `close` ran on the event loop, a server opened all targets before it started
any, and waiting puts filled the server's 256 MiB of request memory. Segments were opened for writing even to read them, so a
read-only disk served nothing. Any error but ENOSPC stopped a target until a restart.

## Decisions

- **Queues by directory, not by device.** Finding a path's device is itself a call that can hang. The kernel shares io_uring
  workers between the rings of a thread, so their limit rises by 128 for each further ring. A server with one disk keeps one worker.
- **A put behind 32 MiB waits at most 300 ms**, on servers with several targets only. A server with one has nobody to protect,
  and a refused put is sent twice.
- **Open again instead of resuming.** After a failed sync, the writer cannot know what is durable, and recovery already solves
  that. It costs a few seconds without reads. The interval doubles, so a dying disk does not flap between drained and writable.
- **EMFILE is retried in the file system layer**, for up to 30 s, so the metadata log is covered too. EINTR, EAGAIN and ENOMEM repeat the whole transfer.
- **Formatting needs a command.** Taking any empty directory automatically would be simpler for the operator, but between
  `umount` and `mount` the directory is on the root file system.
- **`repair wait` ignores a draining target that is down.** Its blobs are replaced whether or not it returns. That was the hang in the
  retirement procedure.
- **The resolver (S7)** has its own threads and one query for each name. A fixed cache lifetime would delay a changed address, so
  every connection asks again, and uses the previous answer after 50 ms.

## Not covered

The directory listing and `fstat` of a recovery still run on the event loop, right after an `open` on that disk has
succeeded. A process cannot exit while a disk hangs, because it waits for the kernel to release its buffers.
