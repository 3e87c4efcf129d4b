# Revoking keys and rotating the cluster secret

## Problem

Keys are derived from the cluster secret, so servers store none. That left nothing to list, and no way to withdraw a
leaked key or secret. The RPC server had a list of revoked ids, but nothing filled it, and it closed a connection only at its
next request.

## Listing

Registering a key in `ridge key create` alone would make that command need a running cluster, and would miss
existing keys. Every client fetches the map first, so the root group registers a key at its first `GetMapRequest`, and
`key create` simply connects once. That also shows at once whether the servers accept the key. Registration does not
raise the map epoch, which would wake every process of the cluster.

## Distributing revocations

A list in `ClusterSettings` was the least code, but the settings are rewritten with every change of the root group and
sent whole to every process. Instead each revocation has the epoch that it raised, and map replies to servers carry only the newer
ones. Two gaps needed their own code:

- The root group serves before its own thread has a map, so it applies the revocations to its RPC server when its term starts.
- The long poll delivers a change after up to 200 ms, and says nothing about who got it. `key revoke` therefore calls every
  server thread with the epoch, and names those that do not answer.

One gap remains, and is in the manual: a metadata node that has not reached the root group since its start. Closing it
needs a local copy of the list, or refusing `metadata override` exactly when it is needed.

## Rotation

A key's identity now has the generation of its secret. Zero is omitted by the codec, so existing keys and secret files
keep their bytes. Trying both secrets instead does not work, because the server proves itself first.

Two steps (switch, then drop) fail during the first rolling restart: a restarted server would present a key that the others do
not know yet. A client-side fallback to the old key would save one restart, at the price of a second handshake path. The
three steps need no protocol change. Distributing the new secret through the cluster was rejected: the reason to rotate is that the
old secret, which protects that channel, may be known.
