# Blob capabilities

## Problem

A target served a blob to any key that named its id and checksum, and stored any id. Ids are sequential and the
checksum has 32 bits, so neither is a secret. A user key could also store garbage under the ids of a grant that
another writer was about to use, and that writer's put would fail with `kAlreadyExists`.

## Options

None of the rejected options was built; the reasons are from reading the code.

| Option | Verdict |
| --- | --- |
| The target asks the shard | A metadata round trip on every read, and shards have no index from blob to file |
| The target stores an owner with each blob | Changes the segment format, and `chmod` would have to reach every blob |
| Random blob ids | Breaks the grant bitmaps of garbage collection, and an id is not bound to a key |
| A MAC inside `BlobRef` | `BlobRef` is stored, compared and supplied by clients, so each of those places must strip it |
| A list of MACs in `Chunk`, and one MAC for each grant | Chosen. Clients never send a `Chunk`, and the codec omits an empty list, so no stored byte changes and other roles send and compute nothing |

The MAC is one AES block of (key id, blob id) rather than HMAC-SHA-256: a layout page can have over 10,000 blobs and
is built on the shard's only thread, and a fixed one-block message needs nothing more. Reading and storing use different
AES keys, because the first blob of a grant has the same id as the grant.

## No expiry

The first plan had an expiry time in each capability. It was dropped. Blobs are immutable and ids are never reused, so
an old read capability gives only bytes that its holder could have copied when it was issued. A blob that is stored
under a closed grant cannot be committed, and is collected. Expiry would have added a dependency between the clocks of
shards and targets, and a refresh path in every cached layout. What must end a capability is the end of the key, and
binding it to the key id and to the generation of the cluster secret does that.
