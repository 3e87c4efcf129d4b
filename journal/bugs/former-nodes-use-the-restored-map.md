# Former metadata nodes acted on the restored map

- **Found by** a model-run review of the code.
- **Symptom.** Former nodes whose `meta` had the new addresses made the restored nodes their voters. Until that ended their term, their deletions were accepted. Three simulated attempts to lose a blob in that time failed.
- **Cause.** They found the restored root group, and its map epoch passed [the targets' check](former-nodes-delete-restored-blobs.md). They also took its member lists, which have the same ids.
- **Fix.** A node leads no shard and takes no member list while the map does not have its id at its address.
- **Tests.** `FormerNodes.DoNotActOnTheRestoredMap`.
- **Cost.** A node at a new address serves only after its registration. A former node can still register if the restored node with its id is down, and leads if a majority of the former nodes runs then.
