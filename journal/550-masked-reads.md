# Masked reads, and a `chmod` beside unsynced writes

[Journal 436](436-earlier-contents.md) left two ways to a file's earlier bytes. Each had a test that was expected to fail.

## Overwritten bytes in a blob that also holds present ones

**Decision.** For a `user` key that does not own the file, the shard finds each layer's present bytes with `group_by_sources`, the reader's own rule.
A layer with only such bytes gets capabilities. Any other layer gets a token: its blobs, checksums and visible ranges, encrypted for that key.
The target opens the token and sends zeros for the other bytes. If the unit's target is down, another target of the stripe rebuilds it.
The rule does not depend on the file's history, so it also covers a move out of a private directory and modes that were widened before the upgrade.

| Option | Why not |
| --- | --- |
| Rewrite the chunks in the `chmod` | `chmod` would take time in proportion to the file, and fail on a full cluster or beside a dead server |
| Refuse reads outside the visible ranges | One request for each range instead of each unit, and one rebuild for each range |
| Read through the shard | A netCDF file with a rewritten header would send its first 8 MiB through a metadata node |
| The target asks the shard for the chunk | A busy writer could outdate every read |

The checksum of a blob reveals up to 4 hidden bytes, so the layout has the token's checksum instead. That also solves a problem of the client's cache:
after `lost restore` hidden bytes are visible again, and the cached zeros must not be used. AES-SIV gives equal tokens for equal masks, so the cache
still works across opens. With a random nonce it would not.

Owners, `mount` keys and layers without hidden bytes cost what they did. The cost of a masked read was not measured.

## Unsynced writes of another client

The shard cannot tell whether a mapped store was made before a `chmod`, and one writer's stores may arrive in any number of commits. So if another session
has the file open when it gains readers, `disclosed_generation` becomes infinite: from then on a split or restore of contents that may have been overwritten gives only
the owner's permissions.

| Option | Why not |
| --- | --- |
| Count only the contents at the `chmod` as earlier | The state after the first of two commits still has the bytes that the second overwrites |
| Earlier contents never get wider permissions | `rsync` and `mkstemp` create with mode 0600, so most restores would lock the analysts out |
| `chmod` recalls the stores of all mounts | A paused client would delay it, and library clients have no recall for writes |

Until those writes are synced, the new readers still read the bytes before them, as every other client does.
