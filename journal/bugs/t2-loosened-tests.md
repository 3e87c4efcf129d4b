# T2: tests that had been loosened

**Found by:** a model that did not write the code, from the history of the tests.

| Test | How it was loosened | Now |
| --- | --- | --- |
| Appends beside `splice` | 60 writes with truncations replaced 150 appends | Both cases run, and pass |
| A 4+2 stream needs no server task | The stream became 4+1 | The old case fails with 2 server tasks. That is the documented 3 MiB window of a new client, which `StartsOnlyAFewCopiesOfASuddenBurst` requires. A new test runs the same 4+2 stream after the window has grown |
| Planted bug `lost-grant-never-polled` | Removed, because none of 600 seeds caught it | Restored. Runs without a fault end with a client that cancels its first leased request; seed 24 caught it |
| Seed 61633 | The harness slept 200 ms before its readiness check | The sleep is gone. The check also requires each target to answer a probe |

The product did not change.
