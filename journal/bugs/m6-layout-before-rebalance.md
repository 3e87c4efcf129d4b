# M6: a 4+2 file was unreadable after the loss of two of its listed servers

Found by a long run of the black-box test.

**Symptom.** In one 1,000-process black-box run, a file's layout named 2 of the servers that were wiped 0.3 s later, and its
read failed on 3.

**Cause.** Most likely the checker's layout was old, and this is not B1. With B1 fixed, 16 servers and 1,500 files of 4+2,
`find` ran beside `rebalance`, and four servers were wiped 0.3 s later. 93 files were lost, and the listing of each named at
most two of those servers. When the rebalance ended before the listing, 147 were lost and none was such a file. B1 needs a
commit after the cluster has noticed the wipe, of a blob stored before it, and a move commits within milliseconds. The
original run cannot be replayed, so this is an inference.

**Fix.** The black-box test pauses resync, which stops background rebalancing, and lists the layouts again before it wipes
the servers. The checker is unchanged.

**Test.** `tests/blackbox/test_local_run.py` runs the changed sequence. The 1,000-process run was not repeated.

**Cost.** 7 s for each black-box run.
