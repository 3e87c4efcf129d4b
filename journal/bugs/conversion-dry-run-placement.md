# A dry run accepted a conversion whose parity removal is refused

Found by a model that did not write the code.

**Symptom.** On three servers, `mirror convert -N 3 --dry-run` of a file with `-N 2 --ec 2+1` exited with 0, and the command itself with 3.

**Cause.** The dry run did not check that a data mirror can be placed without its parity.

**Fix.** It applies the shard's `check_placement_without_parity()` to each planned removal.

**Test.** `Conversion.DryRunRefusesAParityRemovalThatCannotBePlaced`.

**Cost.** None.

## With a server down

A dry run also accepted a conversion that would keep only a mirror on a down server. If it adds no mirror, it now asks the shard about its first removal
(`Conversion.DryRunRefusesToKeepOnlyAMirrorOnADownServer`), which reads the remaining mirrors. After an addition, the result depends on whether resync rewrites the
blobs of that server, and on where it finds space. The dry run does not predict that.
