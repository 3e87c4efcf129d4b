# Targets were full with little live data after repeated power losses

Seen once by a model that did not write the code. No change was made.

Deletions are not durable, so each recovery brings back the deleted blobs of the remaining segments. Garbage collection starts 5 to 15 s later, or at the first
put that does not fit. Three simulated runs overwrote files on four targets of 16 MiB through 40 power losses, 1 to 5 s apart. The targets then stored 10 to 14 MiB
each for 1 MiB of live data, and 1 MiB after 46 s. None of the 27,095 writes failed.
