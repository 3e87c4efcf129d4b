# The tests on two cores, and tests that pass by their seed

## Problem

`taskset -c 30,31 make test` did not finish. CMake chose the pytest workers from the machine's 32 cores, so twelve
clusters shared two.

## Workers

They now follow the CPU affinity at run time. Single runs, while other jobs also used those cores (load average 80 to 135
on the 32):

| Workers | Integration suite |
| --- | --- |
| One for each core | 367 s, 255 tests |
| Two more (chosen), because many tests wait for a timeout | 220 s, 269 tests; 287 s on a later tree |

The other large cost was a planted bug that few seeds reached: 103 s on one tree, and not found in 3,000 seeds on the
next. A planted bug needs a fault that reaches it often. With one, it takes 8 s, and all of `make test` passed on
7743604 in 534 s.

## Seeds

No test failed from the load. The unit tests that failed were deterministic: a protocol change shifts the random numbers
of seed 1, and exposes an assumption about placement. To find such tests earlier, the unit test programs were run with
`RIDGE_SEED` from 2 to 25. One of 312 runs failed, and it was a defect of the product: the path check of a user key read
an inode's names without waiting for a prepared link, and returned EACCES after the link had returned.
