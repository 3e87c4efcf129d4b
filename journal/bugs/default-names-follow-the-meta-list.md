# The removal of an entry of `meta` renames the later metadata nodes

Found by a model that did not write the code.

**Symptom.** After `metadata remove meta-1` and the removal of its entry, the packaged service of `meta-3` exits with "meta-2 is already running". If `meta-2` restarts first, both change their names.

**Cause.** Without `name`, a node takes `meta-N` from the index of its host in `meta`, at each start.

**Fix.** Such a node registers under the name that the map has for its address or id. A new node gets an unused name if another listed node has its default name.

**Cost.** None. Until a node has a map, it reports its default name. A node with `name` but no `address` still takes its address by index.

**Test.** `test_default_names_survive_the_removal_of_a_meta_entry`.
