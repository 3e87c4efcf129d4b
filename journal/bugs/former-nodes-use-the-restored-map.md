# Former metadata nodes deleted blobs with the restored map

- **Found by** a model-run review of the code.
- **Symptom.** Former nodes whose `meta` had the new addresses freed the blobs of a restored file.
- **Cause.** They found the restored root group, and its map epoch passed [the targets' check](former-nodes-delete-restored-blobs.md). They also took its member lists, which have the same ids.
- **Fix.** A node leads no shard and takes no member list while the map does not have its id at its address.
- **Tests.** `FormerNodes.DeleteNoBlobsAfterTheyGetTheRestoredMap`.
- **Cost.** A node at a new address serves only after its registration. A former node can still register if the restored node with its id is down, and leads if a majority of the former nodes runs then.
