ridge_add_test(fuse ridge_fuse)
