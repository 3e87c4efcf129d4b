# The time of CI

**Problem.** `.ci/run` took 25 to 28 minutes on 32 idle cores, about half of it in clang-tidy. A failure ended the run, and
its name could be far from the end of the log.

## clang-tidy

Version 19 matches every check against the system headers of each translation unit, and then discards those results. No check
took over 12% of the time. CPU seconds on a loaded host:

| File | 19, one cheap check | 19, all checks with profiling (user time) | 22, all checks (user time) |
| --- | --- | --- | --- |
| `src/meta/namespace/rename.cc` | 6.9 | 28.3 | 8.9 |
| A file of `tests/unit/client` | 9.3 | 36.5 | 11.4 |
| `src/cli/bench_command.cc` | 10.0 | 40.1 | 12.2 |

| Option | Result |
| --- | --- |
| clang-tidy 22, which Debian 12 has, and which skips system headers | Chosen. A file with planted mistakes, also in a header and in a test macro, gave the same 25 findings with both versions. Four of its new checks are disabled, and `.clang-tidy` says why |
| Up to 20 files in one translation unit | Rejected. About 40 names in anonymous namespaces clashed, which authors would have to avoid |
| A precompiled header | Not tried. It would have to come from the linter's compiler version |

The linters now run at the lowest priority beside the tests, many of which wait for timeouts.

## Planted bugs

A search ran two batches of ten seeds, and waited for both even if the first seed exposed the bug. It now runs single seeds.

The recorded seeds hid that some bugs were rare: their last searches had taken 400 to over 3,000 seeds, and a test gives up after
3,000. Those now have directed workloads (`--workload`):

| Bug | Workload | Seeds that expose it |
| --- | --- | --- |
| `split-of-mixed-generations` | `stale-mirror` | 10 of 10 |
| `read-from-stale-mirror` | `stale-mirror` | 6 of 10 |
| `open-not-stored` | `silent-open` | 30 of 30 |
| `resync-ignores-fault-tolerance` | `folds` | 2 of 20 |
| `writer-stored-as-reader` | `range-leases` | 8 of 30 |
| `range-leases-lost-in-failover` | `range-leases` | 8 of 20 |
| `seek-returns-old-size` | `seeks` | 4 of 40 |
| `link-lowers-kernel-size` | `links` | 6 of 90 |
| `mailboxes-lost-in-failover` | `owners` | 2 of 30 |
| `owner-watches-lost-in-failover` | `owners` | 3 of 60 |
| `directory-permissions-not-refreshed` | `modes` | 2 of 150 |
| `rename-source-not-validated` | `old-paths` | 2 of 150 |
| `change-omits-assumed-path` | `old-paths` | 1 of 100 |

**Failed attempts.** More seeks beside `fstat`, `link` or `futimens` exposed `seek-returns-old-size` in none of about 500 seeds. It
needs a mount that is stopped for longer than its content lease, and a thread that is idle until the change has returned.
Running only the workload of open files did not expose `open-not-stored` in 150 seeds: the client must be silent across a failover.
