# Checks of release 0.6.0

All are model-run, on one overloaded 32-core host. Small fixes followed most of them, so each names its commit.

| Check | Commit | Result |
| --- | --- | --- |
| Black-box test, 1,000 processes, 10 minutes | 06fc88ee | 548,689 requests, no violation |
| An independent recorder and checker: 13 histories, and 3 runs of a checkpoint, its removal and a restore from the trash | Mostly d1f5ac5b | About 485,000 requests and 534 faults. No wrong byte, and no loss of protected data. One find, a create's ESTALE with leases, is fixed |
| The same checker, once more | 06fc88ee | It found [two dead mounts](bugs/two-dead-mounts-fail-writers.md), which is open |
| Simulation seeds | d1f5ac5b; b5393022 | 31,801 with [one failure](bugs/tree-scan-misses-failing-target.md), which is fixed; over 28,000 with none |
| 138 scripts that showed bugs of 0.5.0, three times each | b5393022 | 133 pass. Two show open bugs: the paused upload and the containers' fence. Three cannot set up their failed save, because the write itself now fails. The project's tests of those three pass |
| Splits of 40,000 files beside writers | cc53c1b1 | Passed |
| pjdfstest; fsx, in both lease modes | cc53c1b1 | 8,798 of 8,798; 118,000 operations in 12 configurations without an error |
| The real 0.5.0: upgrade under load, rollback, upgrade, finalization and restore, four times | About cc53c1b1 | Every byte matched. One stall at a quota was found and fixed |
| `make test-deployment` on systemd containers; `make demo`'s script | About 06fc88ee | Passed |
| ASan and UBSan: unit, simulation and integration tests | cc53c1b1 | No invalid access. One process leaked 128 bytes that libfuse had allocated; not diagnosed. See below |

Seven tests cannot work under a sanitizer, and are now skipped there. Four reach the descriptor limit, at which UBSan cannot open the pipe with which it checks a vptr. Two load the library into a C program, which lacks
UBSan's C++ runtime. One bounds the resident memory. One seed needed 138 s of CPU time, so the limit for a seed is higher with ASan.

## Not run

- ThreadSanitizer, and the slow and black-box tests under ASan.
- The mount tests on Linux 6.1 and 6.12, in full. QEMU without KVM was too slow on this host: in half an hour, 21 and 40 tests passed, and the runs were stopped.
  `test_entry_of_a_working_directory_replaces_its_former_parent[leases]` failed on 6.1. Its message was lost with the run, and a repetition could not start its cluster.
- Anything on separate machines. The last such run is in [820](820-where-the-time-goes.md).
