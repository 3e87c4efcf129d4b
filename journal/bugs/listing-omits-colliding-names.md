# A listing omitted names with one hash

Found by a model-run check, with constructed names.

**Cause.** An offset was a hash. If a buffer ended within a group of names with one hash, the next call skipped the rest of the group.

**Fix.** Each name of a group but the last gets an offset above all hashes, which the open directory maps to that name. Keeping a group in one reply is not enough, because the kernel cuts a reply at the caller's buffer.

**Cost.** An open directory keeps the colliding names that it has listed.

**Test.** `test_listing_has_all_names_with_one_hash`.
