# The black-box fault test

## Problem

The simulation runs the protocol code, but not the kernel, FUSE, io_uring, RocksDB's files or the real defaults of
the front ends, and it shares its assumptions with the code. This test was written from the documents alone.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Checking reads | A search such as Knossos or Porcupine; zones of uniquely written values | Zones. They are exact for unique values and take n log n, and one hot file has thousands of overlapping operations. A test compares them with exhaustive search on 1,500 random histories |
| Removals, holes and truncation | They all write the same value, which makes the problem NP-complete | A sound, incomplete check for reads of zeros. One erasure without a reply excuses zeros for ever, so only a quarter of the keys are erased |
| Library binding | The Python package; the C API through ctypes | ctypes. It has hole punching and the read timeout, and needs no fsspec on other hosts |
| Which losses are legal | Ask for the layout after each write; derive it from waits | Waits. A layout is out of date at the next write to a hot file. A write is exposed from its start until an immediate acknowledgement or the end of a later `resync wait`. The second audit is exact: it uses each file's reported servers and `fault_tolerance` |
| Client faults | By the injector; by the pool on each host | The pool, so that they also happen on separate machines |

The checker was twice too lenient, and reading the accepted errors showed it:

- It accepted errors for 10 s after each fault. Rounds of the short run are 2 s apart, so several servers always
  counted as down. Faults are now recorded until `repair wait` returns, and the margin is 1 s.
- It accepted any error while all nodes restarted. That hid the first two bugs below. An error must now come after the
  documented timeout.

## Found

| Finding | Cause | State |
| --- | --- | --- |
| A read through a mount failed with `EIO` after 4 s while its servers restarted | The mount kept the client's default `unavailable_timeout` of 3 s; only the C API set 30 s | Fixed in 8c2b18b, with a regression test |
| With `--sync immediate`, `fsync` failed after 0.1 s while a server restarted | `resync_file` returned its first error | Fixed in 76f2269, with a regression test |
| A partition between the clients and one metadata node, for 75 s: 192 failed requests, and writes fell from about 170 a second to almost none | The node's peers still reached it, so it kept its leaderships. Followers do not forward requests | Open, and stated in docs/promises.md. Forwarding needs delegated authentication; a transfer of leadership at a client's request lets one badly connected client move it back and forth |
| After `rm` of a lost file, `lost list` showed an entry with an empty path for up to 15 s, and `resync wait` exited with 3 | An unlinked file exists for 9 s after its last close, or until the session of a killed client expires | As designed. The audit waits for the list to empty |

No run returned a stale or wrong byte, lost a protected file or made a wrong mirror decision.

## Runs

The single host was a 32-core virtual machine with a load average of 100 to 600 from other work. Runs with 1,000
processes were confined to 8 cores.

| Commit | Set-up | Requests | Result |
| --- | --- | --- | --- |
| 413204e | 1,000 processes, 200 s | 158,052 | Passed; 20 early errors once the checker looked for them (the first two findings) |
| 413204e | 25 machines (5 metadata, 16 storage, 4 with 64 clients), 10 minutes | 224,621 | 199 violations: 7 early errors, and 192 from the partition of the third finding |
| 001de27 | 21 machines (12 storage), 7 minutes, without that partition | 173,763 | Passed |
| f60d7f7 | 1,000 processes; stopped after 19 minutes, without an audit, to free the cores | 584,432 | 63 early errors (it predates the fixes), and 3 reports caused by the interruption |
| 001de27, 3b8a6ce | 10 storage servers and hot keys, four seeds, 200 to 400 s each | 335,006 | Passed |
| 329f49f | 1,000 processes, 30 minutes; 162 faults of nodes and 749 of clients | 927,474 | **Failed** with 5 violations, all timeouts of a first connection; see below. Contents, losses, mirrors, convergence and `fsck` had none |

The five connections began in the first 3 s of that run, before any fault of a node, and failed after 39 to 47 s. The run on f60d7f7 was
then restarting its 605 nodes on the same 8 cores, with a load average of 500 to 600. Starvation is the likely cause, but that is not
proven, and the run was not repeated.

Both runs on separate machines had: power loss of single nodes, and twice of all servers (once with slow disks); partitions of two
metadata nodes with a storage server and with clients; a one-way partition; disks limited to 20 operations a second; packet loss; and a storage server and a metadata node destroyed under load. Two more servers were destroyed between the audits.
In the first, the clocks of three servers also jumped by an hour.
As a control, the second history was checked again without its storage faults: the checker then reported 86 violations.

The short run failed once through a bug of its own: the round that kills all nodes discarded its metadata fault, so one kind was never injected.

## Later runs on separate machines

25 machines: 5 metadata nodes, 16 storage servers, and 4 hosts with 54 clients, 12 of them mounts. Each fault is recorded until the end of the
first `ridge repair wait` that began after it was undone. Slow disks, packet loss and faults of metadata nodes excuse no error.

| Commit | Load | Requests | Result |
| --- | --- | --- | --- |
| 8314d18 | 5 minutes: single power losses, partitions and slow disks; one audit | 70,063 | Passed |
| d63012f | 10 minutes: all faults of docs/testing.md; 148 kills and 128 pauses of clients | 230,437 | Passed |
| 10a7807 | 7.5 minutes, other seeds: the same, but one power loss of all servers, and no storage server cut off from clients only | 175,312 | Passed |

Each had the partition of the third finding for 70 s, now without a violation. After a power loss of all servers, `repair wait` returned
within 5 s of their start. On d63012f the first audit found no lost file. After two servers were destroyed at once, the second found 12, all beyond their reported
`fault_tolerance`. On 10a7807 the audits found 1 and 9. The checker accepted the first as a write that was not yet protected when its server was destroyed.
As a control, that history was checked again without its storage faults, which gave 41 violations.

## Later runs on one host

1,000 processes for 30 minutes, after the changes of [112](112-connecting-under-starvation.md). The two runs overlapped for 20
minutes, beside simulations and builds, with a load average of up to 227 on 32 cores.

| Commit | Requests | Kills of all nodes | Faults of clients | Violations |
| --- | --- | --- | --- | --- |
| 5499585 | 1,274,019 | 18 | 876 | None |
| a9a3b9a | 1,292,826 | 16 | 872 | None |
