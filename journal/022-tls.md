# TLS without certificates

## Problem

Traffic that leaves a host must be encrypted by default, and operators should manage one secret, not a
certificate authority as well.

| Option | Outcome |
| --- | --- |
| Certificates from a cluster authority | Rejected. A second kind of key to issue, expire and revoke. |
| TLS first, with the identity as the name of the pre-shared key | Rejected. A wrong key or cluster would surface as a bare TLS alert, and loopback would need a second handshake anyway. |
| One plain challenge and response, then TLS with a key derived from its transcript | Chosen. Both modes have the same errors. The proofs cover the choice of TLS, so it cannot be stripped. It costs one more round trip for each connection. |

OpenSSL runs over the `Stream` interface through a custom BIO, so the simulation runs the real code. The reader
is replaced at the switch, so that buffered plaintext cannot pass for decrypted input.

## Cost

The runs of journal 021, CPU time for one call:

| Concurrent calls | Attachment | Plain client, server | TLS client, server |
| --- | --- | --- | --- |
| 256 | none | 1.3 to 3.2, 1.1 to 1.3 us | 0.9 to 1.7, 0.7 to 1.2 us |
| 64 | 32 KiB | 7 to 13, 22 to 32 us | 23 to 42, 20 to 42 us |
| 8 | 1 MiB | 320 to 380, 240 to 410 us | 810 to 1110, 1340 to 1710 us |

For batched small calls the cost is below the noise. Bulk data costs about three times the CPU, which is why
loopback does not use TLS. Besides the cipher, each direction copies the data twice more than the plain path. Kernel
TLS would remove those copies and has not been tried.
