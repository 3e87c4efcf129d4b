# The portable build did not link

**Problem.** `make portable` failed with an undefined `sem_clockwait`. Commit 0c7b531c had added that call, which glibc has from 2.30 on. `make test` does not link against glibc 2.28; only `make test-portable` does.

**Fix.** `glibc_additions.c` defines it with `sem_timedwait`, and shares the conversion of the deadline with `pthread_cond_clockwait`. The deadline only ends an idle thread, so a step of the wall clock is harmless.
