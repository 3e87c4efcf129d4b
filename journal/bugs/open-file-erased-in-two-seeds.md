# Two simulation seeds report an erased open file

**Found by:** seeds 40000000 to 40049999 on 8b4a231. Seeds 40038074 and 40045000 fail with "open file erased".

**Observed:** in both, sessions had expired. By the shard's clock, 42.5 s and 14.2 s passed between its records of that client's open, with retentions of 32 s and 12 s.
By the client's clock, which the check uses, 17.5 s and 11.4 s had passed.

**Guess:** the check ignores that the simulated clocks differ, and the retention had ended. That is not confirmed, and there is no directed test.
