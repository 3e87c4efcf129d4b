# `cp -r` and `mv` replaced a file with a link to itself

**Found by:** a model that did not write the code.

**Symptom:** copying or moving a symbolic link onto its own target destroyed the contents. `cp ridge:/f MOUNT/f`
replaced the inode.

**Cause:** `cp` compared only the link's own inode, and only within one endpoint. `mv` compared nothing.

**Fix:** both follow the source, also through a mount, and refuse if it leads to the inode that would be replaced. As in
`mv(1)`, the check precedes the rename and is not atomic with it.

**Test:** `test_path_mapping.py`.

**Cost:** one more lookup for each source of `mv`; not measured.
