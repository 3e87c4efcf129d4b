# A chain of links, or `fs.mv`, still replaced a file with a link to itself

**Found by:** a model that tested the fix of J3.

**Symptom:** `cp -r` and `mv` destroyed the file if the link was absolute in the store and named through a mount, if a
later link of the chain was absolute in a mount, or if the destination was local. `fs.mv` did so for every link.

**Cause:** an absolute target has two meanings, the store's and the kernel's. The check tried both only for the first
link of a `ridge:` path, and the library had no check.

**Fix:** one function walks the chain in the store, and gives each absolute target to the kernel too. `cp`, `mv` and the
new flag `RIDGE_KEEP_REFERENT`, which `fs.mv` sets, share it. A rename also resolves the link from its new directory,
because one command can move a whole chain. A plain `RIDGE_RENAME` stays `rename(2)`.

**Rejected:** matching each suffix of an absolute target against the store would cover mounts that exist only on other
hosts, but would refuse to replace `/data/f` with a link to `/archive/data/f`. Such a link is dangling on this host, and
replaces the file, as with `mv(1)`. The check is still not atomic with the rename.

**Test:** `api/test_symlink_replacement.py`; 16 of its cases failed before.

**Cost:** one more lookup for each source of `fs.mv`; not measured.
