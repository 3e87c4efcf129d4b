# A put with immediate sync returns unprotected

**Found by:** a model that did not write the code.

**Symptom:** with two mirrors and a server killed 6 s before the commit, `cp` exited with 0 at a fault tolerance of 0.

**Cause:** a put stores again only the chunks that are unreadable. Storing all of that server's chunks again [gave ENOSPC](bug-put-repeats-redundant-chunks.md).

**Open.** Its test is `known_issue_unprotected_immediate_put`. Storing those chunks again that have no redundancy left is untried.
