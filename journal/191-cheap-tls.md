# Cheap TLS

## Problem

With TLS, `large` in memory took 25 s instead of 4.4. It opened 65,000 connections, and `rpc_benchmark` showed 8 to 10 ms of CPU for each.
OpenSSL 3.0 also encrypts at a quarter of the processor's speed: 2.1 GB/s against 8.2 for Intel's multi-buffer library, side by side on a busy machine.

## Options

| Option | Outcome |
| --- | --- |
| Kernel TLS | Not measured: the test kernel is built without `CONFIG_TLS`. |
| OpenSSL's handshake, then our own record layer | Rejected by reasoning. It would decrypt straight into the request's buffer, but it is security code of our own. The copies that it saves are of 16 KiB in the cache. All `memmove` is 6% of `large`. |
| **An OpenSSL provider around the multi-buffer library** | Chosen. The protocol stays OpenSSL's. A property test compares the two ciphers. |
| TLS first, with the identity as the name of the pre-shared key | Rejected again (journal 022): a wrong key or cluster would be a bare alert. |
| **The ClientHello in the same write as Hello** | Chosen. One round trip instead of two, with the same error messages. |
| Resumption | Not built. The handshake already uses a pre-shared key, so resumption would save only X25519, and forward secrecy with it. |
| **Connections that stay open for 100 minutes** | Chosen. An idle one holds no buffer. |

Ciphertext passes through one buffer of 128 KiB for each thread, and a small message takes one `recv` instead of two.

## Gain

These changes and journal 192, without write sets or any other. Three alternating runs on a quiet 32-core machine; CPU is that of both ends.

| Measure | 22a004f | After |
| --- | --- | --- |
| CPU for a connection and one call, ms | 8.0 to 9.9 | 0.97 to 1.34 |
| CPU for an empty call, alone, us | 146 to 171 | 114 to 137 |
| CPU for 1 MiB on one connection, ms | 1.8 to 2.6 | 1.9 to 2.8, with the thread switches of journal 192 |
| `large`, protected, s | 24.6, 28.1; the third run failed | 7.3, 7.8, 11.9 |
| Its read-back after all 600 servers restart, s | 28, 37 | 4.1 to 4.5 |
| `small`, protected, s | 13.9, 16.5 | 13.5 to 18.8: no gain |

A wrong guess: that the cipher would be the main gain. It was the handshake, by much more than one round trip explains. Three things changed in it
at once (a library context of its own, X25519 as the only group, one flight less), and they were not measured apart.

## Descriptors and keys (M4)

The pool's bound of 1,024 was the usual `RLIMIT_NOFILE`, and it was exceeded when no connection was idle. The event loops of a process now share a third
of the limit, and a call waits for room. Retiring only idle connections could starve that call, so the least recently used busy one is drained too.
Each sender updates its key after 2^23 records.
