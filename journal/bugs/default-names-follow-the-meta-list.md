# The removal of an entry of `meta` renames the later metadata nodes

Found by a model that did not write the code. It is open.

**Symptom.** After `metadata remove meta-1` and the removal of its entry, the packaged service of `meta-3` exits with "meta-2 is already running". If `meta-2` restarts first, both change their names.

**Cause.** Without `name`, a node takes `meta-N` from the index of its host in `meta`, at each start.

**Possible fix.** Such a node registers under the name that the map has for its address or id.

**Test.** `test_default_names_survive_the_removal_of_a_meta_entry`.
