# policy set omitted new and moved directories

Found by a model-run check of 0.5.0.

**Symptom.** `policy set --trash` and `policy set -r` exited with 0, but some directories kept the old setting. Their files were then deleted for good.

**Causes.** A `mkdir` copied its parent's settings when it was planned, and committed after the command had changed and listed that parent. And the client's walk missed a directory that moved from
its unvisited part to its visited part.

**Fix.** The transaction that commits a create compares the parent's inheritable attributes with those of the plan, and plans again if they differ. That also covers the group and the default ACL.
After its walk, the command reads the shards' logs of moves, and changes the trees that it has missed. It repeats that until no missed directory is listed, or two rounds in a row have changed nothing.
If a log is incomplete, it walks the whole tree again. After eight rounds it reports a failure.

**What stays.** The rule of two rounds is needed because jobs keep renaming new directories. A directory could still be missed if it is moved in each of the rounds, below directories that already had the setting.
The log is searched by age, with a margin of two, so a shard's clock that runs more than twice as fast as the client's can hide a move.

**Tests.** `test_policy_walks.py`, and the planted bugs `mkdir-inherits-before-commit` and `setting-omits-moved-directories`.
