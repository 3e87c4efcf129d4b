# Python copies of a pattern omitted the matches below linked directories

**Found by:** a model that did not write the code.

**Symptom:** `put`, `get` and `copy` of `runs/*/out.nc` returned without the file of `runs/3`, a link to a directory.

**Cause:** fsspec's `glob` filters the result of `find`, which enters no link.

**Fix:** copies match one component at a time, and enter each directory that matches. From `**` on they list the whole tree, through
links if `recursive` is set. `rm`, `mv`, `cat` and `glob` still enter no link, so that a removal reaches no further than before.

**Test:** `test_pattern_matches_below_linked_directories`; its nine cases failed before.

**Cost:** the matching directories are listed one after another, not as a batch; not measured. A recursive `**` fails at a cycle of links.
