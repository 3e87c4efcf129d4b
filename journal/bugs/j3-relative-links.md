# A relative link still replaced its own referent

**Found by:** a model that did not write the code.

**Symptom:** `mv` destroyed a file if the link to it passed above the mount point. `cp -r` did so if the link led to the file only
from its new directory.

**Cause:** the check resolved `..` of the root to the root, as the library does, but the kernel leaves the mount there. `cp` resolved
the link only from its source.

**Fix:** at each `..` of a directory that is the root of a local mount or bind mount, the rest of the path also goes to the kernel.
`cp` resolves the link from both directories. The mount table moved to `src/api`, because `fs.mv` needs it too.

**Test:** `api/test_symlink_replacement.py`; 7 of its cases failed before.

**Cost:** on a host with a mount, one path lookup for each `..` of a link that replaces an entry; not measured.
