# A restored directory passed a quota with its extended attributes

**Found by** a model-run tester. Release 0.5.0 did not charge attributes.

**Symptom.** `trash restore` of a directory with a 60 kB attribute succeeded in a full tree.

**Cause.** The creation of a directory checked only the file count.

**Fix.** It also checks the charged bytes of the attributes.

**Test.** `test_restored_directory_needs_room_for_its_attributes`.

**Moves.** A move into a tree had the same fault. It now reads the directory's charged bytes, with one more request (`test_moved_directory_needs_room_for_its_attributes`).
