# Receipts: checking what a writer commits

## Problem

A shard took the writer's word for everything but the ownership of blob ids ([231](231-writer-resync.md)). Reading the commit
path gave this list. None returned wrong bytes except the forged CRC, but each left a file that was reported as safer than it was.

| A faulty or lying writer could | Now |
| --- | --- |
| Commit wrong parity | The fingerprints must satisfy the Reed-Solomon relation |
| Commit a different copy that is cut into other units, so that no checksums were compared | The fingerprints of the concatenations must be equal |
| Commit a different copy with the same CRC32C, so that reads differ by mirror | The same, for `user` keys |
| Name a blob that it never stored, or give a wrong target, size, checksum or unit set id | The receipt covers these values |
| Put other bytes with the same CRC32C under a used id, which the target took for a retry | The target compares the bytes. Otherwise it would attest bytes that it does not have |
| Renew its claim for ever, because only the client applied the limit of 20 s | The shard applies it |

## Options

| Option | Verdict |
| --- | --- |
| A server reads the stripe and encodes it again | It is server resync: 2.16 network bytes for a byte instead of 1.26 |
| The same for a sample, or during scrub | The file is reported as protected until then |
| The shard asks the targets | A request for each blob, from the busiest thread, and a round trip in each commit |
| CRC32C of the parity from those of the data | Impossible: it is linear over GF(2), not over GF(256) |
| XOR of all 8-byte words | Linear over GF(256) and nearly free, but blind to swapped blocks and to two equal errors, and forgeable |
| Secret random matrices over GF(256) | As strong as the next, but the result depends on how a copy is cut |
| **The blob as a polynomial, evaluated at a secret point of GF(2^48)** | Chosen. It is linear over GF(256), and units concatenate. This is the evaluation form of homomorphic fingerprinting |

231 had rejected a secret fingerprint, because it leaks to a client that chooses the inputs. It does not if the target encrypts it for the
shard. That needs no protocol of our own: the receipt is one AES-GCM message from OpenSSL. Its nonce is not the blob id, because a client can store one id on two targets.

The field has 48 bits because ISA-L computes up to six outputs in one pass. Horner's rule runs over blocks of 4 KiB, as one `ec_encode_data` with 70 inputs.

A wrong background result is dropped and the commit succeeds. Wrong redundancy that the commit requires gives `kConflict`, after which
clients already stored the chunk again, so one flipped bit in a client costs a retry.

## Cost

One core of a busy machine, data in the cache, the best of seven rounds:

| Step | µs |
| --- | --- |
| Fingerprint of 100 bytes; 8 KiB; 32 KiB | 2.1; 2.5; 4.6 |
| Fingerprint of a unit of `large` (470 KB); its CRC32C | 42; 11 |
| Opening a receipt | 0.44 |

That would be 0.42 ms for a large file, or 2% of its CPU time. A profile of `large` on the busy machine showed 4.7%. For a small file with two mirrors it would be 9 µs, or 2%. There the CRCs already find
faults, and a `mount` key gains nothing by forgery, so those receipts have no fingerprint. A commit grows by 38 bytes for each blob. Nothing new is stored.

## Checks

The `FaultyWriter` tests cover each row of the first table. The test of 231 that required wrong parity to be accepted now requires that the servers replace it.
The simulation has the fault `faulty-writer`, and catches the planted bugs `unverified-writer-parity` and `unverified-writer-copies`. In 150 seeds with that fault, the shards rejected 2,350 chunks.

`user` keys still leave background resync to the servers. Their parity could now be trusted, but the later request checks no permissions.
