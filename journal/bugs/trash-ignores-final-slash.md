# `trash list LINK/` was empty

Found by a model-run check of symbolic links.

**Cause.** `walk_trash` dropped a final `/` or `/.`, and followed a link only if a name came after it.

**Fix.** It also follows a link before such an ending. No cost.

**Test.** `test_final_slash_follows_a_link`.
