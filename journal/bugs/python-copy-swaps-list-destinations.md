# Python's `copy` of two lists stored contents under the wrong names

**Found by:** a model that did not write the code.

**Symptom:** with fsspec 2022.11, a copy of `step0` to `step11` succeeded, and 10 of the 12 destinations had another file's contents.

**Cause:** the inherited `copy` sorts the sources but not the destinations. `put` and `get` avoided that only for lists, not tuples.

**Fix:** all three run fsspec's pairing through `PairVisitor`, which keeps the order and refuses sequences of different lengths.
Reading the other inherited methods showed three more mistakes, also fixed: two lists with `recursive=True` copied no descendants,
a `pathlib.Path` was taken for a list, and `mv` of a string to a list iterated over the string's characters.

**Test:** `test_unsorted_sequences_are_paired_by_index`, `test_recursive_copy_of_two_lists_includes_descendants`,
`test_path_object_is_copied_like_a_string` and `test_move_pairs_a_pattern_with_a_list`; all failed before.

**Cost:** two lists with `recursive=True` need one `stat` for each source; not measured.
