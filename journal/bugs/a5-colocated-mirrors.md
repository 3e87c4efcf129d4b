# A5: a resync during an outage lowered the fault tolerance for ever

Found by a model that did not write the code.

**Symptom.** A file with `-N 2 --ec 2+1` was resynced while three of eight servers were up. It kept a tolerance of 1 instead of 3.

**Cause.** The placement rule lets units of different mirrors share a domain if they hold different bytes or parity. Such a chunk
counted as finished, so nothing moved it later.

**Fix.** `find_colocated_blobs()` lists such units, as far as an unused, usable domain with space exists. The chunk is queued until
they have moved, and each replacement must take an unused domain.

**Test.** `Redundancy.MirrorsAreSeparatedAfterAnOutage`.

**Cost.** The blobs move once more. Not measured. The first version counted such a file as [unprotected](unprotected-after-the-waits.md).
