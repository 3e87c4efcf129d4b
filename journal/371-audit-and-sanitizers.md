# Audit: sanitizers, alerts and fork()

## Results

All runs were on one 32-core host with a load average of 20 to 170.

| Check | Commit | Result |
| --- | --- | --- |
| ASan and UBSan: 21 unit test programs, 200 simulation seeds, both fuzzers | 136afff | No report |
| ASan and UBSan: integration tests | 136afff; 829d78e without the libraries | No report from the product. Two checks are left out, because the runtimes need descriptors and memory |
| TSan: `runtime`, `rpc`, and the mount, API, copy and security tests | 136afff | No report |
| TSan: mount, security and benchmark tests | 829d78e | One report, for the fork mutex below. It needed an annotation |
| All 122 CTest tests under `taskset` with 2 cores | f2e7589 | Passed in 20 min 16 s, without the build |
| Prometheus with the alert rules, without their `for` delays, against a cluster with faults | | 16 of 24 rules fired as expected, and none on a healthy cluster. The other 8 were not provoked |

The host had few idle CPUs, so the TSan runs may not have reached the reply threads.

`test_paused_mount_cannot_write_after_it_lost_its_lock` got an unexpected error number in one of five runs under TSan. The call did
fail. The run did not keep which call it was, and the cause is unknown.

## fork() during a handshake

A Python process forked while its other threads connected with TLS. One child in 125 hung in `CRYPTO_THREAD_write_lock`: a thread of
the parent had held the lock. Data loaders fork in this way.

| Option | Outcome |
| --- | --- |
| A new OpenSSL library context in the child | Not built. HMAC uses the default context, and some locks are global |
| Make `fork()` wait for every OpenSSL call | Not built. All threads would update one counter for each record of 16 KiB |
| Make it wait for setup, handshakes and HMAC | Chosen |

The test hung after 237 forks without the change, and passed 3,900 with it. A key update, once in 128 GiB, and an application's own use
of OpenSSL are not covered.
