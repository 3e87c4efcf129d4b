# `rm` removed the wrong files

**Found by:** a model that did not write the code.

**Symptom:** `rm -r .`, `..` and `ridge:/d/./` removed the tree. A relative path named a file of another directory after
the working directory was renamed elsewhere. A file list kept the first target of a symbolic link. A path in another
cluster's mount was applied to the connected cluster.

**Cause:** local paths were mapped by text: `realpath`, which starts from the kernel's outdated name of the working
directory, and a cache without expiry. The cluster was checked only if the mount's configuration was readable.

**Fix:** the kernel resolves the parent directory, and the mount answers a new query with its cluster id and that
directory's present path. A mount with a user key cannot look up paths; there the kernel's name is used if it still
leads to the same inode, and the path is refused otherwise. Both caches are dropped whenever more of a list arrives.
`rm` and `mv` check the last component as it was written.

**Test:** `test_path_mapping.py`.

**Cost:** one request for each component of each distinct directory in a block of the list; not measured.
