# inotify showed the names in a private directory

Found by a model that did not write the code. Any user of a shared mount could watch a 0700 directory.

**Cause.** `inotify_add_watch` sends no request, and `fuse_permission` allows it without `default_permissions`.

**Fix.** `allow_other` implies `default_permissions`. The kernel then trusts the attributes of lookups, so the cache of
directory attributes is gone; that also fixes the EPERM after `chown` of S7. `chdir` no longer sends FUSE_ACCESS, which
broke `getcwd` after a remote rename. My first remedy inspected the caller at each directory's getattr, and a `stat` of
four components took 1.1 to 2.8 ms instead of 0.08 ms at a load of 70. Now the kernel may move any directory's node, and
only `parallel_renames` inspects.

**Test.** `test_private_directory_cannot_be_watched`.

**Cost.** Each directory of a path needs a request to a metadata node, because the mount does not lease the attributes of
directories. In two runs at a load of 13, a `stat` of four new components took
0.6 to 0.7 ms instead of 0.06 to 0.2 ms. Writing a small file took 4.6 to 7.8 ms instead of 3.0 to 3.9 ms.
