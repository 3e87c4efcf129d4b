# Converting a file that is written continuously

`mirror convert` deletes an old mirror only at a moment when all others are in sync. A file that is saved more often than one
resync takes has no such moment, so the command gave up after eight attempts.

| Option | Outcome |
| --- | --- |
| More attempts | Rejected. No number is enough. |
| Delete once the new mirrors have held any recent generation | Rejected. The old mirror is often the primary, and then the only current copy. |
| Hand the primary's newest layers to the new mirror | Rejected. It changes every stale chunk in one transaction, which has no bound. |
| Answer writers with `kBusy` for one resync pass, and then decide | Chosen. Clients already retry that code. |

The hold is in the leader's memory, lasts at most 2 s, and starts only after an attempt without it has failed. The shard confirms
the blobs before the hold begins. The decision is the same transaction as before, so a hold that is lost costs one attempt.
